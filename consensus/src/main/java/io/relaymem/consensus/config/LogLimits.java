package io.relaymem.consensus.config;

import io.relaymem.api.cluster.SnapshotLimits;

/**
 * Size limits of the logs, of replication and of snapshots.
 *
 * @param chunkBytes the allocation unit of the in-memory log
 * @param batchBytes the size of the entries or snapshot bytes in one message; one larger entry is sent alone
 * @param inFlightBytes the unacknowledged entries that a leader sends to one follower, and the unwritten ones of a fetch
 * @param unappliedBytes the unapplied or unwritten entries above which a leader refuses writes
 * @param applyBatchCount the entries applied in one poll
 */
public record LogLimits(
        int chunkBytes,
        int batchBytes,
        long inFlightBytes,
        long unappliedBytes,
        int applyBatchCount,
        SnapshotLimits snapshots) {
    public static final LogLimits DEFAULT =
            new LogLimits(256 << 10, 256 << 10, 2 << 20, 32 << 20, 512, SnapshotLimits.DEFAULT);

    public LogLimits withSnapshots(SnapshotLimits value) {
        return new LogLimits(chunkBytes, batchBytes, inFlightBytes, unappliedBytes, applyBatchCount, value);
    }
}
