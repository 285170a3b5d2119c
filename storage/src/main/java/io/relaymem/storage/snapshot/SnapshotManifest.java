package io.relaymem.storage.snapshot;

import io.relaymem.consensus.port.SnapshotDescriptor;
import io.relaymem.consensus.port.SnapshotMetadata;
import io.relaymem.storage.Buffers;
import io.relaymem.storage.DataDirectory;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Lists the part files of a snapshot. Replacing the manifest file is what makes a snapshot the latest. */
public final class SnapshotManifest {
    private final List<PartFile> parts;
    private final byte[] streamHeader;
    private final SnapshotDescriptor descriptor;

    SnapshotManifest(SnapshotMetadata metadata, List<PartFile> parts) {
        this.parts = List.copyOf(parts);
        this.streamHeader = StreamHeader.encode(parts);
        long partBytes =
                parts.stream().mapToLong(part -> part.summary().byteCount()).sum();
        long id = StreamHeader.computeSnapshotId(metadata, ByteBuffer.wrap(streamHeader));
        this.descriptor = new SnapshotDescriptor(id, streamHeader.length + partBytes, metadata);
    }

    /** Returns the manifest in {@code directory}, or null if there is none. */
    public static @Nullable SnapshotManifest readLatest(DataDirectory directory) throws IOException {
        return directory.listDataFiles().contains(DataDirectory.SNAPSHOT_MANIFEST)
                ? directory.readManifest(DataDirectory.SNAPSHOT_MANIFEST, SnapshotManifest::decode)
                : null;
    }

    public SnapshotDescriptor getDescriptor() {
        return descriptor;
    }

    List<PartFile> getParts() {
        return parts;
    }

    /** Returns 1 to {@code maxBytes} bytes of the transfer stream, or null if {@code offset} is outside it. */
    byte @Nullable [] readChunk(BlockReader reader, long offset, int maxBytes) throws IOException {
        if (offset < 0) {
            return null;
        }
        if (offset < streamHeader.length) {
            return copyChunk(ByteBuffer.wrap(streamHeader), (int) offset, maxBytes);
        }
        long partOffset = offset - streamHeader.length;
        for (PartFile part : parts) {
            if (partOffset < part.summary().byteCount()) {
                ByteBuffer block = reader.readBlock(part, (int) (partOffset / part.blockBytes()));
                return copyChunk(block, (int) (partOffset % part.blockBytes()), maxBytes);
            }
            partOffset -= part.summary().byteCount();
        }
        return null;
    }

    ByteBuffer encode() {
        int partBytes = parts.stream().mapToInt(PartFile::getEncodedSize).sum();
        ByteBuffer output = Buffers.allocate(SnapshotMetadata.ENCODED_BYTES + partBytes);
        descriptor.metadata().encode(output);
        parts.forEach(part -> part.encode(output));
        return output.flip();
    }

    private static SnapshotManifest decode(ByteBuffer input) {
        SnapshotMetadata metadata = SnapshotMetadata.decode(input);
        List<PartFile> parts = new ArrayList<>();
        while (input.hasRemaining()) {
            parts.add(PartFile.decode(input));
        }
        return new SnapshotManifest(metadata, parts);
    }

    private static byte[] copyChunk(ByteBuffer source, int offset, int maxBytes) {
        byte[] chunk = new byte[Math.min(maxBytes, source.limit() - offset)];
        source.get(offset, chunk);
        return chunk;
    }
}
