package io.relaymem.client.core;

import java.util.concurrent.TimeUnit;

/**
 * Spaces out the sends of a client with a high rate. Each packet costs a system call on both sides and often wakes a
 * node, which together is more than serving ten requests. See journal/client-cpu.md.
 */
final class FlushPacer {
    private static final long RATE_WINDOW_NANOS = TimeUnit.MILLISECONDS.toNanos(4);

    /** 32,000 requests per second. At a lower rate, a wait would collect few more. */
    private static final int MIN_WINDOW_REQUEST_COUNT = 128;

    /** With fewer, the callers may be waiting for answers before they submit more. */
    private static final int MIN_IN_FLIGHT_COUNT = 32;

    /** A larger batch gains little, and occupies a node's loop for longer. */
    private static final int MAX_BATCH_SIZE = 256;

    private long windowStartNanos;
    private int windowRequestCount;
    private boolean rateHigh;
    private long lastFlushNanos;
    private int batchSize;

    FlushPacer(long nowNanos) {
        windowStartNanos = nowNanos;
        lastFlushNanos = nowNanos;
    }

    void recordRequest(long nowNanos) {
        long windowNanos = nowNanos - windowStartNanos;
        if (windowNanos >= RATE_WINDOW_NANOS) {
            rateHigh = windowRequestCount * RATE_WINDOW_NANOS / windowNanos >= MIN_WINDOW_REQUEST_COUNT;
            windowStartNanos = nowNanos;
            windowRequestCount = 0;
        }
        windowRequestCount++;
        batchSize++;
    }

    /** Returns whether the queued requests should wait for more. {@code pendingCount} includes them. */
    boolean defersFlush(int pendingCount, long nowNanos) {
        return rateHigh
                && nowNanos - lastFlushNanos < TimeUnit.MICROSECONDS.toNanos(Variants.FLUSH_MICROS)
                && batchSize < MAX_BATCH_SIZE
                && pendingCount - batchSize >= MIN_IN_FLIGHT_COUNT;
    }

    void recordFlush(long nowNanos) {
        if (batchSize > 0) {
            lastFlushNanos = nowNanos;
            batchSize = 0;
        }
    }
}
