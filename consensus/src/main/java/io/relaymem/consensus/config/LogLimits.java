package io.relaymem.consensus.config;

/**
 * Size limits of the logs, of replication and of snapshots.
 *
 * @param chunkBytes the allocation unit of the in-memory log
 * @param batchBytes the size of the entries or snapshot bytes in one message; one larger entry is sent alone
 * @param inFlightBytes the unacknowledged entries that a leader sends to one follower
 * @param unappliedBytes the unapplied entries above which a leader refuses writes
 * @param applyBatchCount the entries applied in one poll
 * @param snapshotMinBytes the log growth that starts a snapshot once {@code snapshotIntervalNanos} has passed
 * @param snapshotMaxBytes the log growth that starts a snapshot at once; also the most that is retained, below the
 *     snapshot, for a lagging peer
 */
public record LogLimits(
        int chunkBytes,
        int batchBytes,
        long inFlightBytes,
        long unappliedBytes,
        int applyBatchCount,
        long snapshotMinBytes,
        long snapshotMaxBytes,
        long snapshotIntervalNanos) {
    public static final LogLimits DEFAULT =
            new LogLimits(256 << 10, 256 << 10, 2 << 20, 32 << 20, 512, 16 << 20, 512 << 20, 30_000_000_000L);

    /** Returns these limits with another snapshot trigger. */
    public LogLimits withSnapshotTrigger(long minBytes, long intervalNanos) {
        return new LogLimits(
                chunkBytes,
                batchBytes,
                inFlightBytes,
                unappliedBytes,
                applyBatchCount,
                minBytes,
                Math.max(minBytes, snapshotMaxBytes),
                intervalNanos);
    }
}
