package io.relaymem.client.core;

import java.util.concurrent.TimeUnit;

/**
 * Suspends probes while many results fail their confirmation. Queueing on the nodes causes such failures, and each repeated
 * recall adds to the queueing; the barrier executes a recall only once. See journal/probing-clients.md.
 */
final class ProbeBackoff {
    static final int WINDOW_SIZE = 2_048;
    static final long SUSPENSION_NANOS = TimeUnit.MILLISECONDS.toNanos(500);

    private static final int MAX_FAILURE_PERCENT = 3;

    /** On a slow network, the barrier's second round trip costs more than a few repeats. */
    private static final int MAX_SLOW_NETWORK_FAILURE_PERCENT = 15;

    private int resultCount;
    private int failureCount;
    private long suspensionEndNanos;

    ProbeBackoff(long nowNanos) {
        suspensionEndNanos = nowNanos;
    }

    void recordResult(boolean confirmed, boolean isNetworkSlow, long nowNanos) {
        if (isSuspended(nowNanos)) {
            return;
        }
        failureCount += confirmed ? 0 : 1;
        if (++resultCount == WINDOW_SIZE) {
            int maxPercent = isNetworkSlow ? MAX_SLOW_NETWORK_FAILURE_PERCENT : MAX_FAILURE_PERCENT;
            if (100 * failureCount > maxPercent * WINDOW_SIZE) {
                suspensionEndNanos = nowNanos + SUSPENSION_NANOS;
            }
            resultCount = 0;
            failureCount = 0;
        }
    }

    boolean isSuspended(long nowNanos) {
        return nowNanos - suspensionEndNanos < 0;
    }
}
