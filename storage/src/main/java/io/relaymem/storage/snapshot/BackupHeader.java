package io.relaymem.storage.snapshot;

import io.relaymem.consensus.port.SnapshotDescriptor;
import io.relaymem.consensus.port.SnapshotMetadata;
import io.relaymem.storage.Buffers;
import io.relaymem.storage.MetadataCodec;
import io.relaymem.storage.StorageException;
import io.relaymem.storage.file.CorruptionException;
import java.nio.ByteBuffer;
import java.util.UUID;

/**
 * The start of a backup file: magic, format version, these fields and a CRC-32C. The snapshot's stream follows.
 *
 * @param clusterId the cluster that the backup was taken from; it and the next two fields are that node's settings
 */
public record BackupHeader(UUID clusterId, int dimension, long maxMemoryBytes, SnapshotDescriptor snapshot) {
    static final int BYTES = 3 * Integer.BYTES + 6 * Long.BYTES + SnapshotMetadata.ENCODED_BYTES;

    /** "RMEMBACK" in ASCII. */
    private static final long MAGIC = 0x4b4341424d454d52L;

    private static final int CHECKSUM_OFFSET = BYTES - Integer.BYTES;

    static BackupHeader decode(ByteBuffer input) throws CorruptionException {
        if (input.remaining() < BYTES || input.getLong() != MAGIC) {
            throw new CorruptionException("it does not start with a backup header");
        }
        MetadataCodec.requireSupportedVersion(input.getInt(), "the backup");
        if (input.getInt(CHECKSUM_OFFSET) != Buffers.computeChecksum(input, CHECKSUM_OFFSET)) {
            throw new CorruptionException("its header has a wrong checksum");
        }
        return new BackupHeader(
                new UUID(input.getLong(), input.getLong()),
                input.getInt(),
                input.getLong(),
                new SnapshotDescriptor(input.getLong(), input.getLong(), SnapshotMetadata.decode(input)));
    }

    /** Throws {@link StorageException} unless a node with {@code configuredDimension} can load this backup. */
    public void requireDimension(int configuredDimension) {
        if (configuredDimension != dimension) {
            throw new StorageException(
                    "dimension is " + configuredDimension + ", but the backup has dimension " + dimension);
        }
    }

    ByteBuffer encode() {
        ByteBuffer output = Buffers.allocate(BYTES).putLong(MAGIC).putInt(MetadataCodec.FORMAT_VERSION);
        output.putLong(clusterId.getMostSignificantBits()).putLong(clusterId.getLeastSignificantBits());
        output.putInt(dimension).putLong(maxMemoryBytes).putLong(snapshot.id()).putLong(snapshot.byteCount());
        snapshot.metadata().encode(output);
        return output.putInt(Buffers.computeChecksum(output, CHECKSUM_OFFSET)).flip();
    }
}
