package io.relaymem.storage.snapshot;

import io.relaymem.consensus.log.LeaderHistory;
import io.relaymem.consensus.port.SnapshotDescriptor;
import io.relaymem.consensus.port.SnapshotMetadata;
import io.relaymem.storage.Buffers;
import io.relaymem.storage.DataDirectory;
import io.relaymem.storage.compat.MetadataConverter;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Lists the part files of a snapshot. Replacing the manifest file is what makes a snapshot the latest. */
public final class SnapshotManifest {
    /** Starts the payload, before the leader history. */
    public static final long FORMAT_TAG = -2;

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

    SnapshotContent.PartFiles getPartFiles(DataDirectory directory) {
        return id -> directory.openRequiredFile(PartFile.getFileName(parts.stream()
                .filter(part -> part.summary().id() == id)
                .findFirst()
                .orElseThrow()
                .fileNumber()));
    }

    /** Returns {@code maxBytes} bytes of the transfer stream, fewer at its end, or null if {@code offset} is outside. */
    byte @Nullable [] readChunk(ReadAheadReader reader, long offset, int maxBytes) throws IOException {
        if (offset < 0 || offset >= descriptor.byteCount()) {
            return null;
        }
        byte[] chunk = new byte[(int) Math.min(maxBytes, descriptor.byteCount() - offset)];
        for (ByteBuffer output = ByteBuffer.wrap(chunk); output.hasRemaining(); ) {
            Buffers.transferBytes(readFrom(reader, offset + output.position()), output, maxBytes);
        }
        return chunk;
    }

    ByteBuffer encode() {
        int partBytes = parts.stream().mapToInt(PartFile::getEncodedSize).sum();
        LeaderHistory history = descriptor.metadata().history();
        ByteBuffer output = Buffers.allocate(
                Long.BYTES + history.getEncodedSize() + descriptor.metadata().getEncodedSize() + partBytes);
        history.encode(output.putLong(FORMAT_TAG));
        descriptor.metadata().encode(output);
        parts.forEach(part -> part.encode(output));
        return output.flip();
    }

    private static SnapshotManifest decode(ByteBuffer payload) {
        ByteBuffer input = MetadataConverter.convertSnapshotManifest(payload);
        LeaderHistory history = LeaderHistory.decode(input.position(input.position() + Long.BYTES));
        SnapshotMetadata metadata = SnapshotMetadata.decode(input).withHistory(history);
        List<PartFile> parts = new ArrayList<>();
        while (input.hasRemaining()) {
            parts.add(PartFile.decode(input));
        }
        return new SnapshotManifest(metadata, parts);
    }

    /** Returns the stream from {@code offset} to the end of the header or block that contains it. */
    private ByteBuffer readFrom(ReadAheadReader reader, long offset) throws IOException {
        if (offset < streamHeader.length) {
            return ByteBuffer.wrap(streamHeader).position((int) offset);
        }
        long partOffset = offset - streamHeader.length;
        int partIndex = 0;
        while (partOffset >= parts.get(partIndex).summary().byteCount()) {
            partOffset -= parts.get(partIndex++).summary().byteCount();
        }
        PartFile part = parts.get(partIndex);
        return reader.readBlock(part, (int) (partOffset / part.blockBytes()))
                .position((int) (partOffset % part.blockBytes()));
    }
}
