package io.relaymem.consensus.write;

/**
 * Lets the nodes work on one batch of writes at a time, so that batches grow with the load. The next batch waits for the
 * previous one's commit, but no longer than the service time: the part of a commit that is not spent on the network.
 * One instance serves one epoch of one log.
 */
final class BatchPacer {
    private static final long NO_INDEX = 0;

    private long lastIndex = NO_INDEX;
    private long lastBatchNanos;

    /** The last index of the batch whose commit is being timed. */
    private long timedIndex = NO_INDEX;

    private long timedBatchNanos;
    private long serviceNanos;

    void onBatchAppended(long endIndex, long nowNanos) {
        lastIndex = endIndex;
        lastBatchNanos = nowNanos;
        if (timedIndex == NO_INDEX) {
            timedIndex = endIndex;
            timedBatchNanos = nowNanos;
        }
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

    /** Returns the nanoseconds until the next batch is due, unless the previous one commits earlier. */
    long getDelayNanos(long nowNanos) {
        return lastIndex == NO_INDEX ? 0 : Math.max(0, lastBatchNanos + serviceNanos - nowNanos);
    }
}
