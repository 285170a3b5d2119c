package io.relaymem.server.request;

import java.util.concurrent.TimeUnit;

/**
 * Chooses the timeout of one loop's new requests, so that their replies reach the client within 2 s. A request spends
 * several iterations in the socket and in buffers before its timeout starts. That matters when iterations take
 * hundreds of milliseconds, as in a JVM that has just started, so the timeout shrinks after slow iterations.
 */
final class RequestTimeout {
    /** Leaves 350 ms for the network and for scheduling. */
    private static final long MAX_TIMEOUT_NANOS = TimeUnit.MILLISECONDS.toNanos(1_650);

    private static final long MIN_TIMEOUT_NANOS = TimeUnit.MILLISECONDS.toNanos(900);
    private static final long WINDOW_NANOS = TimeUnit.SECONDS.toNanos(2);

    /** One each to accept the connection, read the request, parse it, and send the reply. */
    private static final int UNTIMED_ITERATION_COUNT = 4;

    private boolean iterationRunning;
    private long iterationStartNanos;
    private long slowestIterationNanos;
    private long slowestIterationEndNanos;

    /** Records that the loop is working. The first call after {@link #endIteration} starts an iteration. */
    void recordActivity(long nowNanos) {
        if (!iterationRunning) {
            iterationRunning = true;
            iterationStartNanos = nowNanos;
        }
        long elapsedNanos = nowNanos - iterationStartNanos;
        if (elapsedNanos >= slowestIterationNanos || nowNanos - slowestIterationEndNanos > WINDOW_NANOS) {
            slowestIterationNanos = elapsedNanos;
            slowestIterationEndNanos = nowNanos;
        }
    }

    /** Excludes the time until the next activity, during which the loop may block. */
    void endIteration() {
        iterationRunning = false;
    }

    long getTimeoutNanos() {
        return Math.max(MIN_TIMEOUT_NANOS, MAX_TIMEOUT_NANOS - UNTIMED_ITERATION_COUNT * slowestIterationNanos);
    }
}
