package io.relaymem.storage.snapshot;

import com.dynatrace.hash4j.hashing.Hashing;
import io.relaymem.consensus.port.SnapshotMetadata;
import io.relaymem.storage.MetadataCodec;
import io.relaymem.storage.file.CorruptionException;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.List;

/**
 * The start of a snapshot's transfer stream: format version, part count and the summary of each part. The bytes of the
 * parts follow in order. The stream has nothing local to a node, so a receiver can serve it under the same id.
 */
final class StreamHeader {
    /** The size of the version and the part count. */
    static final int PREFIX_BYTES = 2 * Integer.BYTES;

    private static final int MAX_PART_COUNT = 1 << 16;

    private StreamHeader() {}

    static byte[] encode(List<PartFile> parts) {
        byte[] header = new byte[PREFIX_BYTES + parts.size() * PartSummary.ENCODED_BYTES];
        ByteBuffer output = ByteBuffer.wrap(header).order(ByteOrder.LITTLE_ENDIAN);
        output.putInt(MetadataCodec.FORMAT_VERSION).putInt(parts.size());
        parts.forEach(part -> part.summary().encode(output));
        return header;
    }

    /** Returns the size of the header that starts with {@code prefix}. */
    static int decodeSize(ByteBuffer prefix) throws CorruptionException {
        int version = prefix.getInt(0);
        int partCount = prefix.getInt(Integer.BYTES);
        if (version != MetadataCodec.FORMAT_VERSION || partCount < 0 || partCount > MAX_PART_COUNT) {
            throw new CorruptionException(
                    "unsupported snapshot stream: version=" + version + ", partCount=" + partCount);
        }
        return PREFIX_BYTES + partCount * PartSummary.ENCODED_BYTES;
    }

    /** Returns the snapshot id, which covers the metadata and, through the remainder of {@code header}, all parts. */
    static long computeSnapshotId(SnapshotMetadata metadata, ByteBuffer header) {
        byte[] input = new byte[header.remaining() + metadata.getEncodedSize()];
        metadata.encode(ByteBuffer.wrap(input).order(ByteOrder.LITTLE_ENDIAN).put(header));
        return Hashing.komihash5_0().hashBytesToLong(input);
    }
}
