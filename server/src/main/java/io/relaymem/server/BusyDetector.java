package io.relaymem.server;

import java.util.concurrent.TimeUnit;
import java.util.function.LongSupplier;

/**
 * Decides whether the node serves so many requests that larger batches save more time than they cost. It uses the rate and not
 * the CPU load, because clients that each await a reply can fill the CPUs at a low rate. See journal/tail-at-high-rates.md.
 */
final class BusyDetector {
    static final long WINDOW_NANOS = TimeUnit.MILLISECONDS.toNanos(250);

    private static final double BUSY_REQUESTS_PER_SECOND = 90_000;
    private static final double IDLE_REQUESTS_PER_SECOND = 70_000;

    private final LongSupplier requestCounter;
    private long windowStartNanos;
    private long windowStartCount;
    private boolean isBusy;

    /** {@code requestCounter} returns the number of requests that all loops have served. */
    BusyDetector(LongSupplier requestCounter, long nowNanos) {
        this.requestCounter = requestCounter;
        windowStartNanos = nowNanos;
    }

    /** Returns the decision of the last window that has ended by {@code nowNanos}. */
    boolean isBusy(long nowNanos) {
        long elapsedNanos = nowNanos - windowStartNanos;
        if (elapsedNanos >= WINDOW_NANOS) {
            long requestCount = requestCounter.getAsLong();
            double requestsPerSecond = (requestCount - windowStartCount) * 1e9 / elapsedNanos;
            isBusy = requestsPerSecond >= (isBusy ? IDLE_REQUESTS_PER_SECOND : BUSY_REQUESTS_PER_SECOND);
            windowStartNanos = nowNanos;
            windowStartCount = requestCount;
        }
        return isBusy;
    }
}
