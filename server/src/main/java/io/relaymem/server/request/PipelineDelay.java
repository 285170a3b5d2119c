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

    /** Applies while other connections have open requests, because an overloaded node lets any stream grow to 64. */
    private static final int CONTENDED_BULK_REQUEST_COUNT = 256;

    private int requestCount = 1;
    private int maxRequestCount;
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
        maxRequestCount = Math.max(maxRequestCount, requestCount);
    }

    void removeRequest() {
        requestCount--;
    }

    void recordServedRequest(long nowNanos, boolean isContended) {
        if (maxRequestCount >= (isContended ? CONTENDED_BULK_REQUEST_COUNT : BULK_REQUEST_COUNT)) {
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
