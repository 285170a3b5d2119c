package io.relaymem.consensus.write;

/**
 * Lets the nodes work on one batch of writes at a time, so that batches grow with the load. The next batch waits for the
 * previous one's commit, but no longer than the service time: the part of a commit that is not spent on the network.
 * One instance serves one epoch of one log.
 */
final class BatchPacer {
    private static final long NO_INDEX = 0;

    /** A batch of this many writes gains little from growing, so it does not wait. */
    private static final int FULL_BATCH_COUNT = 128;

    private static final int BUSY_FULL_BATCH_COUNT = 512;
    private static final long BUSY_PAUSE_NANOS_PER_WRITE = 40_000;
    private static final long MAX_BUSY_PAUSE_NANOS = 2_500_000;

    private long lastIndex = NO_INDEX;
    private long lastBatchNanos;

    /** The last index of the batch whose commit is being timed. */
    private long timedIndex = NO_INDEX;

    private long timedBatchNanos;
    private long serviceNanos;
    private long busyPauseNanos;

    void onBatchAppended(long endIndex, long nowNanos) {
        lastIndex = endIndex;
        lastBatchNanos = nowNanos;
        if (timedIndex == NO_INDEX) {
            timedIndex = endIndex;
            timedBatchNanos = nowNanos;
        }
    }

    void recordBatchSize(int writeCount) {
        busyPauseNanos = Math.min(MAX_BUSY_PAUSE_NANOS, BUSY_PAUSE_NANOS_PER_WRITE * writeCount);
    }

    /** Must be called whenever {@code commitIndex} may have advanced. */
    void observeCommit(long commitIndex, long roundTripNanos, long nowNanos) {
        if (timedIndex != NO_INDEX && commitIndex >= timedIndex) {
            serviceNanos = nowNanos - timedBatchNanos - roundTripNanos;
            timedIndex = NO_INDEX;
        }
        if (commitIndex >= lastIndex) {
            lastIndex = NO_INDEX;
        }
    }

    /** Returns the nanoseconds until {@code waitingCount} writes are due. A busy node also pauses in proportion to the last batch. */
    long getDelayNanos(int waitingCount, boolean isBusy, long nowNanos) {
        if (waitingCount >= (isBusy ? BUSY_FULL_BATCH_COUNT : FULL_BATCH_COUNT)) {
            return 0;
        }
        long pauseNanos = isBusy && busyPauseNanos > 0 ? lastBatchNanos + busyPauseNanos - nowNanos : 0;
        return Math.max(pauseNanos, getDelayNanos(nowNanos));
    }

    /** Returns the nanoseconds until the next batch is due, unless the previous one commits earlier. */
    long getDelayNanos(long nowNanos) {
        return lastIndex == NO_INDEX ? 0 : Math.max(0, lastBatchNanos + serviceNanos - nowNanos);
    }
}
