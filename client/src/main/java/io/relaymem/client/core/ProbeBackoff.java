package io.relaymem.client.core;

import java.util.concurrent.TimeUnit;

/**
 * Suspends probes while many results keep failing their confirmation. Queueing causes such failures, and each repeated recall
 * adds to it; the barrier executes a recall only once. See journal/probes-at-high-rates.md.
 */
final class ProbeBackoff {
    static final int WINDOW_SIZE = 2_048;

    /** A node's garbage collection or a short backlog also fails some windows, but ends before a suspension could help. */
    static final long MIN_FAILURE_NANOS = TimeUnit.MILLISECONDS.toNanos(200);

    /** The suspension doubles while the failures last. */
    static final long MIN_SUSPENSION_NANOS = TimeUnit.MILLISECONDS.toNanos(128);

    static final long MAX_SUSPENSION_NANOS = 32 * MIN_SUSPENSION_NANOS;

    private static final int MAX_FAILURE_PERCENT = 15;

    /** Whether each window since {@link #firstFailureNanos} has exceeded the limit. */
    private boolean failing;

    private long firstFailureNanos;
    private int resultCount;
    private int failureCount;
    private long suspensionEndNanos;
    private long nextSuspensionNanos = MIN_SUSPENSION_NANOS;

    ProbeBackoff(long nowNanos) {
        suspensionEndNanos = nowNanos;
    }

    void recordResult(boolean confirmed, long nowNanos) {
        if (isSuspended(nowNanos)) {
            return;
        }
        failureCount += confirmed ? 0 : 1;
        if (++resultCount < WINDOW_SIZE) {
            return;
        }
        if (100 * failureCount <= MAX_FAILURE_PERCENT * WINDOW_SIZE) {
            failing = false;
            nextSuspensionNanos = Math.max(MIN_SUSPENSION_NANOS, nextSuspensionNanos - nextSuspensionNanos / 8);
        } else if (!failing) {
            failing = true;
            firstFailureNanos = nowNanos;
        } else if (nowNanos - firstFailureNanos >= MIN_FAILURE_NANOS) {
            failing = false;
            suspensionEndNanos = nowNanos + nextSuspensionNanos;
            nextSuspensionNanos = Math.min(MAX_SUSPENSION_NANOS, 2 * nextSuspensionNanos);
        }
        resultCount = 0;
        failureCount = 0;
    }

    /** The failures so far came from the writes that the previous leader left undecided. */
    void recordNewLeader(long nowNanos) {
        failing = false;
        suspensionEndNanos = nowNanos;
    }

    boolean isSuspended(long nowNanos) {
        return nowNanos - suspensionEndNanos < 0;
    }
}
