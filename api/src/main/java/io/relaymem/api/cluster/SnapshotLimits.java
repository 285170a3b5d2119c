package io.relaymem.api.cluster;

/**
 * When snapshots are taken, and how much log a node holds in memory.
 *
 * @param minBytes the log growth that starts a snapshot at this node's scheduled time
 * @param maxBytes the log growth that starts a snapshot at once; also the most that is retained, below the snapshot,
 *     for a lagging peer
 * @param intervalMs the period in which each node has one scheduled time; with 0, a snapshot is always due
 * @param maxLogBytes the committed entries, not yet covered by a snapshot, at which writes are refused
 * @param compactionIntervalMs the period in which each node erases forgotten data from its files; 0 for never
 */
public record SnapshotLimits(
        long minBytes, long maxBytes, long intervalMs, long maxLogBytes, long compactionIntervalMs) {
    public static final SnapshotLimits DEFAULT = new SnapshotLimits(16 << 20, 512 << 20, 10_000, 1 << 30, 86_400_000);

    public SnapshotLimits {
        if (minBytes > maxBytes || maxBytes > maxLogBytes) {
            throw new IllegalArgumentException("expected minBytes <= maxBytes <= maxLogBytes, got %d, %d and %d"
                    .formatted(minBytes, maxBytes, maxLogBytes));
        }
    }

    /** Returns these limits with other values for the configurable ones. */
    public SnapshotLimits withSchedule(long newMinBytes, long newIntervalMs, long newCompactionIntervalMs) {
        return new SnapshotLimits(newMinBytes, maxBytes, newIntervalMs, maxLogBytes, newCompactionIntervalMs);
    }
}
