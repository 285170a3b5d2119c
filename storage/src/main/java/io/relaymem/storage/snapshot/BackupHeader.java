package io.relaymem.storage.snapshot;

import io.relaymem.consensus.port.SnapshotDescriptor;
import io.relaymem.consensus.port.SnapshotMetadata;
import io.relaymem.consensus.view.NodeVersions;
import io.relaymem.storage.Buffers;
import io.relaymem.storage.StorageException;
import io.relaymem.storage.compat.BackupHeaderVersion1;
import io.relaymem.storage.file.CorruptionException;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.UUID;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * The start of a backup file: magic, format version, the header's size, these fields and a CRC-32C. The snapshot's stream
 * follows.
 *
 * @param clusterId the cluster that the backup was taken from; it and the next two fields are that node's settings
 * @param owner null if the node was of release 0.1.0
 * @param revokedTokens the fingerprints of the tokens that the node knew as revoked
 */
public record BackupHeader(
        UUID clusterId,
        int dimension,
        long maxMemoryBytes,
        SnapshotDescriptor snapshot,
        @Nullable BackupOwner owner,
        List<Long> revokedTokens) {
    /** Holds the longest possible lists of slot ranges and revoked tokens. */
    static final int MAX_BYTES = 640 << 10;

    /** "RMEMBACK" in ASCII. */
    public static final long MAGIC = 0x4b4341424d454d52L;

    /** Version 2 and later have one layout. The version is the cluster version plus 1, so that an earlier release refuses it. */
    private static final int FORMAT_VERSION = NodeVersions.NEWEST_VERSION + 1;

    private static final int MIN_BYTES = BackupHeaderVersion1.BYTES;
    private static final int SIZE_OFFSET = Long.BYTES + Integer.BYTES;

    public BackupHeader {
        revokedTokens = List.copyOf(revokedTokens);
    }

    /** Decodes the header at the start of {@code input}, and leaves its position after the header. */
    static BackupHeader decode(ByteBuffer input) throws CorruptionException {
        if (input.remaining() < MIN_BYTES || input.getLong() != MAGIC) {
            throw new CorruptionException("it does not start with a backup header");
        }
        int version = input.getInt();
        if (version < 1 || version > FORMAT_VERSION) {
            throw new StorageException(
                    "the backup has format version %d, but this release reads versions 1 to %d; run the release that wrote it"
                            .formatted(version, FORMAT_VERSION));
        }
        if (version == BackupHeaderVersion1.FORMAT_VERSION) {
            return BackupHeaderVersion1.decode(input);
        }
        int byteCount = input.getInt();
        int checksumOffset = byteCount - Integer.BYTES;
        if (byteCount < MIN_BYTES
                || byteCount > input.limit()
                || input.getInt(checksumOffset) != Buffers.computeChecksum(input, checksumOffset)) {
            throw new CorruptionException("its header has a wrong checksum");
        }
        List<Long> revokedTokens = decodeRevokedTokens(input);
        BackupHeader header = new BackupHeader(
                new UUID(input.getLong(), input.getLong()),
                input.getInt(),
                input.getLong(),
                new SnapshotDescriptor(input.getLong(), input.getLong(), SnapshotMetadata.decode(input)),
                input.position() == checksumOffset
                        ? null
                        : BackupOwner.decode(input.duplicate().limit(checksumOffset)),
                revokedTokens);
        input.position(byteCount);
        return header;
    }

    /** Throws {@link StorageException} unless a node with {@code configuredDimension} can load this backup. */
    public void requireDimension(int configuredDimension) {
        if (configuredDimension != dimension) {
            throw new StorageException(
                    "dimension is " + configuredDimension + ", but the backup has dimension " + dimension);
        }
    }

    ByteBuffer encode() {
        if (BackupHeaderVersion1.canEncode(this)) {
            return BackupHeaderVersion1.encode(this);
        }
        ByteBuffer output = Buffers.allocate(MAX_BYTES)
                .putLong(MAGIC)
                .putInt(snapshot.metadata().clusterVersion() + 1)
                .putInt(0)
                .putInt(revokedTokens.size());
        revokedTokens.forEach(output::putLong);
        encodeSource(output);
        if (owner != null) {
            output.put(owner.encode());
        }
        output.putInt(SIZE_OFFSET, output.position() + Integer.BYTES);
        return output.putInt(Buffers.computeChecksum(output, output.position())).flip();
    }

    /** Writes the fields from {@code clusterId} to {@code snapshot}, which all format versions have. */
    public void encodeSource(ByteBuffer output) {
        output.putLong(clusterId.getMostSignificantBits()).putLong(clusterId.getLeastSignificantBits());
        output.putInt(dimension).putLong(maxMemoryBytes).putLong(snapshot.id()).putLong(snapshot.byteCount());
        snapshot.metadata().encode(output);
    }

    private static List<Long> decodeRevokedTokens(ByteBuffer input) throws CorruptionException {
        int tokenCount = input.getInt();
        if (tokenCount < 0 || tokenCount > input.remaining() / Long.BYTES) {
            throw new CorruptionException("its header has an invalid count of revoked tokens: " + tokenCount);
        }
        return IntStream.range(0, tokenCount).mapToObj(_ -> input.getLong()).toList();
    }
}
