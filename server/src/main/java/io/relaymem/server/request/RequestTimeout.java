package io.relaymem.server.request;

import java.util.concurrent.TimeUnit;

/**
 * Chooses the timeout of one loop's new requests, so that their replies reach the client within 2 s. A request spends
 * several iterations in sockets and buffers before and after its timeout. That matters when iterations take hundreds of
 * milliseconds, as in a new JVM or on saturated CPUs, so the timeout shrinks after slow iterations. An iteration begins
 * when the loop should have woken up. See journal/answer-bound.md.
 */
final class RequestTimeout {
    /** Covers the replica's 1 s wait for a leader and a commit, and leaves 600 ms for the network and for scheduling. */
    static final long MAX_TIMEOUT_NANOS = TimeUnit.MILLISECONDS.toNanos(1_400);

    private static final long MIN_TIMEOUT_NANOS = TimeUnit.MILLISECONDS.toNanos(900);
    private static final long WINDOW_NANOS = TimeUnit.SECONDS.toNanos(2);

    /** A few longer iterations and {@link #MIN_TIMEOUT_NANOS} together exceed 2 s. */
    private static final long STALL_NANOS = TimeUnit.MILLISECONDS.toNanos(250);

    /** The timeout of a request that may have waited in its socket through a stall. */
    static final long BACKLOG_TIMEOUT_NANOS = TimeUnit.MILLISECONDS.toNanos(600);

    /** One each to accept the connection, read the request, parse it, and send the reply. */
    private static final int UNTIMED_ITERATION_COUNT = 4;

    private long iterationStartNanos;
    private long slowestIterationNanos;
    private long slowestIterationEndNanos;
    private int remainingBacklogIterations;
    private boolean isStopping;
    private long stopDeadlineNanos;

    RequestTimeout(long nowNanos) {
        // The loop may be started much later.
        endIteration(nowNanos, Long.MAX_VALUE);
    }

    /** Records that the loop is working. */
    void recordActivity(long nowNanos) {
        if (nowNanos - iterationStartNanos < 0) {
            iterationStartNanos = nowNanos;
        }
        long elapsedNanos = nowNanos - iterationStartNanos;
        if (elapsedNanos >= slowestIterationNanos || nowNanos - slowestIterationEndNanos > WINDOW_NANOS) {
            slowestIterationNanos = elapsedNanos;
            slowestIterationEndNanos = nowNanos;
        }
        if (elapsedNanos > STALL_NANOS) {
            remainingBacklogIterations = UNTIMED_ITERATION_COUNT;
        }
    }

    /** The next iteration begins with the next activity, or after {@code waitNanos} if that is earlier. */
    void endIteration(long nowNanos, long waitNanos) {
        // The limit keeps differences of times from overflowing.
        iterationStartNanos = nowNanos + Math.min(waitNanos, Long.MAX_VALUE / 2);
        remainingBacklogIterations = Math.max(0, remainingBacklogIterations - 1);
    }

    long getIterationStartNanos() {
        return iterationStartNanos;
    }

    /** Only the first call has an effect. */
    void beginStop(long nowNanos) {
        if (!isStopping) {
            isStopping = true;
            stopDeadlineNanos = nowNanos + MAX_TIMEOUT_NANOS;
        }
    }

    /** Returns {@code deadlineNanos}, or the earlier time by which a stopping node must have answered. */
    long limitDeadline(long deadlineNanos) {
        return isStopping && deadlineNanos - stopDeadlineNanos > 0 ? stopDeadlineNanos : deadlineNanos;
    }

    /** Returns whether the requests that are read now may have waited in their sockets through a stall. */
    boolean followsStall() {
        return remainingBacklogIterations > 0;
    }

    long getTimeoutNanos() {
        if (remainingBacklogIterations > 0) {
            return BACKLOG_TIMEOUT_NANOS;
        }
        return Math.max(MIN_TIMEOUT_NANOS, MAX_TIMEOUT_NANOS - UNTIMED_ITERATION_COUNT * slowestIterationNanos);
    }
}
