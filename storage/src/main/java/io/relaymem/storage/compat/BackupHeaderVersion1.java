package io.relaymem.storage.compat;

import io.relaymem.consensus.port.SnapshotDescriptor;
import io.relaymem.consensus.port.SnapshotMetadata;
import io.relaymem.storage.Buffers;
import io.relaymem.storage.file.CorruptionException;
import io.relaymem.storage.snapshot.BackupHeader;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.UUID;

/**
 * The backup header of release 0.1.0, which has no size, no revoked tokens and no owner. It is still written for a node of
 * that release, because restoring the backup with that release is the only way back from a failed upgrade.
 */
public final class BackupHeaderVersion1 {
    public static final int FORMAT_VERSION = 1;

    /** No header of a later version is shorter. */
    public static final int BYTES = 126;

    private static final int CHECKSUM_OFFSET = BYTES - Integer.BYTES;
    private static final int METADATA_BYTES = 66;

    private BackupHeaderVersion1() {}

    /** Decodes the fields that follow the format version, and leaves the position of {@code input} after the header. */
    public static BackupHeader decode(ByteBuffer input) throws CorruptionException {
        if (input.getInt(CHECKSUM_OFFSET) != Buffers.computeChecksum(input, CHECKSUM_OFFSET)) {
            throw new CorruptionException("its header has a wrong checksum");
        }
        BackupHeader header = new BackupHeader(
                new UUID(input.getLong(), input.getLong()),
                input.getInt(),
                input.getLong(),
                new SnapshotDescriptor(input.getLong(), input.getLong(), SnapshotMetadata.decode(input)),
                null,
                List.of());
        input.position(BYTES);
        return header;
    }

    public static boolean canEncode(BackupHeader header) {
        return header.owner() == null
                && header.revokedTokens().isEmpty()
                && header.snapshot().metadata().getEncodedSize() == METADATA_BYTES;
    }

    public static ByteBuffer encode(BackupHeader header) {
        ByteBuffer output = Buffers.allocate(BYTES).putLong(BackupHeader.MAGIC).putInt(FORMAT_VERSION);
        header.encodeSource(output);
        return output.putInt(Buffers.computeChecksum(output, CHECKSUM_OFFSET)).flip();
    }
}
