package io.relaymem.client.core;

import java.util.concurrent.TimeUnit;

/**
 * Spaces out the sends of a client with a high rate. Each packet costs a system call on both sides and often wakes a
 * node, which together is more than serving ten requests. See journal/client-cpu.md.
 */
final class FlushPacer {
    private static final long FLUSH_INTERVAL_NANOS = TimeUnit.MICROSECONDS.toNanos(450);
    private static final long RATE_WINDOW_NANOS = TimeUnit.MILLISECONDS.toNanos(4);

    /** 32,000 requests per second. At a lower rate, a wait would collect few more. */
    private static final int MIN_WINDOW_REQUEST_COUNT = 128;

    /** The peak of the pending requests halves in about 0.2 s. */
    private static final double PEAK_DECAY_FACTOR = 0.986;

    /** Fewer concurrent requests cannot fill the batches. */
    private static final int MIN_PEAK_COUNT = 64;

    /** Waiting for larger batches saved little CPU, and raised the latency of busy nodes. */
    private static final int MAX_BATCH_SIZE = 24;

    private long windowStartNanos;
    private int windowRequestCount;
    private boolean rateHigh;
    private long lastFlushNanos;
    private int batchSize;
    private double peakPendingCount;

    FlushPacer(long nowNanos) {
        windowStartNanos = nowNanos;
        lastFlushNanos = nowNanos;
    }

    /** {@code pendingCount} includes the new request. */
    void recordRequest(int pendingCount, long nowNanos) {
        long windowNanos = nowNanos - windowStartNanos;
        if (windowNanos >= RATE_WINDOW_NANOS) {
            rateHigh = windowRequestCount * RATE_WINDOW_NANOS / windowNanos >= MIN_WINDOW_REQUEST_COUNT;
            windowStartNanos = nowNanos;
            windowRequestCount = 0;
            peakPendingCount = rateHigh ? peakPendingCount * PEAK_DECAY_FACTOR : 0;
        }
        windowRequestCount++;
        batchSize++;
        if (pendingCount > peakPendingCount) {
            peakPendingCount = pendingCount;
        }
    }

    /** Returns whether the queued requests, which {@code pendingCount} includes, should wait for more. */
    boolean defersFlush(int pendingCount, long nowNanos) {
        return expectsMoreRequests(pendingCount, nowNanos)
                && nowNanos - lastFlushNanos < FLUSH_INTERVAL_NANOS
                && batchSize < MAX_BATCH_SIZE;
    }

    /** Near the peak, none may come: a fixed number of callers who each wait for their answer would only be slowed. */
    boolean expectsMoreRequests(int pendingCount, long nowNanos) {
        return isActive()
                && pendingCount < 0.75 * peakPendingCount
                && nowNanos - windowStartNanos < 2 * RATE_WINDOW_NANOS;
    }

    /** Returns whether the client has enough requests to fill batches. */
    private boolean isActive() {
        return rateHigh && peakPendingCount >= MIN_PEAK_COUNT;
    }

    void recordFlush(long nowNanos) {
        if (batchSize > 0) {
            lastFlushNanos = nowNanos;
            batchSize = 0;
        }
    }
}
