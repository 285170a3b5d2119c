package io.relaymem.client.core;

import java.util.concurrent.TimeUnit;

/**
 * Suspends probes while many results fail their confirmation. Queueing causes such failures, and each repeated recall adds
 * to it; the barrier executes a recall only once. After a suspension on a fast network, only a sample is
 * probed until few of its results fail, so a busy cluster stays on the barrier instead of alternating.
 * See journal/hot-namespaces.md.
 */
final class ProbeBackoff {
    static final int WINDOW_SIZE = 2_048;

    /** The first suspension is short, because a brief stall also fails a window. It doubles while the failures last. */
    static final long MIN_SUSPENSION_NANOS = TimeUnit.MILLISECONDS.toNanos(64);

    static final long MAX_SUSPENSION_NANOS = 32 * MIN_SUSPENSION_NANOS;

    private static final int MAX_FAILURE_PERCENT = 6;

    /** Lower than the limit, because probing all recalls adds load, and so failures. */
    private static final int MAX_SAMPLE_FAILURE_PERCENT = 2;

    static final int SAMPLE_PERIOD = 16;

    /** On a slow network, the barrier's second round trip costs more than a few repeats. */
    private static final int MAX_SLOW_NETWORK_FAILURE_PERCENT = 15;

    /** An election also fails many results, but ends sooner. On a slow network, the barrier would then double the latency. */
    private static final long MIN_SLOW_NETWORK_FAILURE_NANOS = TimeUnit.MILLISECONDS.toNanos(400);

    /** The end of the last window that was within the limit. */
    private long lastSuccessNanos;

    private boolean sampling;
    private int roundCount;
    private int resultCount;
    private int failureCount;
    private long windowStartNanos;
    private long suspensionEndNanos;
    private long nextSuspensionNanos = MIN_SUSPENSION_NANOS;

    ProbeBackoff(long nowNanos) {
        suspensionEndNanos = nowNanos;
        lastSuccessNanos = nowNanos;
        windowStartNanos = nowNanos;
    }

    void recordResult(boolean confirmed, boolean isNetworkSlow, long nowNanos) {
        if (isSuspended(nowNanos)) {
            return;
        }
        failureCount += confirmed ? 0 : 1;
        if (++resultCount == WINDOW_SIZE) {
            int maxPercent = isNetworkSlow ? MAX_SLOW_NETWORK_FAILURE_PERCENT : MAX_FAILURE_PERCENT;
            if (100 * failureCount <= maxPercent * WINDOW_SIZE) {
                sampling &= !isNetworkSlow && 100 * failureCount > MAX_SAMPLE_FAILURE_PERCENT * WINDOW_SIZE;
                lastSuccessNanos = nowNanos;
                nextSuspensionNanos = Math.max(MIN_SUSPENSION_NANOS, nextSuspensionNanos - nextSuspensionNanos / 8);
            } else if (!isNetworkSlow || windowStartNanos - lastSuccessNanos >= MIN_SLOW_NETWORK_FAILURE_NANOS) {
                sampling = !isNetworkSlow;
                suspensionEndNanos = nowNanos + nextSuspensionNanos;
                nextSuspensionNanos = Math.min(MAX_SUSPENSION_NANOS, 2 * nextSuspensionNanos);
            }
            windowStartNanos = nowNanos;
            resultCount = 0;
            failureCount = 0;
        }
    }

    /** Returns whether the next batch of recalls may be probed. */
    boolean admitsRound(long nowNanos) {
        return !isSuspended(nowNanos) && (!sampling || ++roundCount % SAMPLE_PERIOD == 0);
    }

    boolean isSuspended(long nowNanos) {
        return nowNanos - suspensionEndNanos < 0;
    }
}
