package io.relaymem.consensus.numbering;

import java.nio.ByteBuffer;
import java.util.HexFormat;

/**
 * The state from which a cluster's history starts. Log positions identify entries only among nodes of one origin.
 *
 * @param backupIndex the client index of the restored backup; not positive in the two constants
 * @param backupId the id of the backup's snapshot, a hash of its content
 */
public record HistoryOrigin(long backupIndex, long backupId) {
    /** The origin of a cluster that was initialized without a backup. */
    public static final HistoryOrigin EMPTY = new HistoryOrigin(0, 0);

    /** What a node reports that has lost its disk, until it receives the history. */
    public static final HistoryOrigin UNKNOWN = new HistoryOrigin(-1, 0);

    public static final int MAX_ENCODED_BYTES = 1 + 2 * Long.BYTES;

    public boolean isBackup() {
        return backupIndex > 0;
    }

    public boolean conflictsWith(HistoryOrigin other) {
        return !equals(other) && !equals(UNKNOWN) && !other.equals(UNKNOWN);
    }

    public String formatBackupId() {
        return HexFormat.of().toHexDigits(backupId);
    }

    /** Returns the predicate of a sentence about a node of this origin. */
    public String describeInitialization() {
        return isBackup()
                ? "was restored from the backup " + formatBackupId() + " of index " + backupIndex
                : "was initialized without a backup";
    }

    /** Writes the sign of {@code backupIndex} in one byte, and both fields only for a backup. */
    public void encode(ByteBuffer output) {
        output.put((byte) Long.signum(backupIndex));
        if (isBackup()) {
            output.putLong(backupIndex).putLong(backupId);
        }
    }

    public static HistoryOrigin decode(ByteBuffer input) {
        byte sign = input.get();
        if (sign > 0) {
            return new HistoryOrigin(input.getLong(), input.getLong());
        }
        return sign == 0 ? EMPTY : UNKNOWN;
    }
}
