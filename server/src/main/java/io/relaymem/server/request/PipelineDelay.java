package io.relaymem.server.request;

import java.util.concurrent.TimeUnit;

/**
 * Sums the time for which one connection's requests on a namespace have waited for that client's own earlier requests. It
 * does not count towards their timeouts, so a pipeline of any length gets backpressure instead of errors. A wait for a
 * slow or refused request does count, so a pipeline still fails quickly on an overloaded node or without a leader.
 */
final class PipelineDelay {
    private static final long MAX_STEP_NANOS = TimeUnit.MILLISECONDS.toNanos(100);

    private long totalNanos;
    private long stepStartNanos;

    PipelineDelay(long nowNanos) {
        stepStartNanos = nowNanos;
    }

    long getTotalNanos() {
        return totalNanos;
    }

    void recordServedRequest(long nowNanos) {
        totalNanos += Math.min(nowNanos - stepStartNanos, MAX_STEP_NANOS);
        stepStartNanos = nowNanos;
    }

    /** Records that the first request waited {@code durationNanos} for the client to read earlier replies. */
    void recordSuspension(long durationNanos, long nowNanos) {
        totalNanos += durationNanos;
        stepStartNanos = nowNanos;
    }
}
