package io.relaymem.server.request;

import java.util.concurrent.TimeUnit;

/**
 * Sums the time for which one connection's requests on a namespace have waited for that client's own earlier requests. It
 * does not count towards their timeouts, so a pipeline of any length gets backpressure instead of errors. A wait for a
 * slow or refused request does count, so a pipeline still fails quickly on an overloaded node or without a leader.
 */
final class PipelineDelay {
    private static final long MAX_STEP_NANOS = TimeUnit.MILLISECONDS.toNanos(100);

    /** A pipeline that never has this many unanswered requests keeps its timeouts, and thus the 2 s bound. */
    private static final int BULK_REQUEST_COUNT = 64;

    private int requestCount = 1;
    private boolean isBulk;
    private long totalNanos;
    private long stepStartNanos;

    PipelineDelay(long nowNanos) {
        stepStartNanos = nowNanos;
    }

    long getTotalNanos() {
        return totalNanos;
    }

    void addRequest() {
        requestCount++;
        isBulk |= requestCount >= BULK_REQUEST_COUNT;
    }

    void removeRequest() {
        requestCount--;
    }

    void recordServedRequest(long nowNanos) {
        if (isBulk) {
            totalNanos += Math.min(nowNanos - stepStartNanos, MAX_STEP_NANOS);
        }
        stepStartNanos = nowNanos;
    }

    /** Records that the first request waited {@code durationNanos} for the client to read earlier replies. */
    void recordSuspension(long durationNanos, long nowNanos) {
        totalNanos += durationNanos;
        stepStartNanos = nowNanos;
    }
}
