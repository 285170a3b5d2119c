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

    /** A probed recall waits for no barrier round, so the pauses pay at a lower rate of those. */
    private static final int EXTRA_PROBED_RECALL_WEIGHT = 2;

    private final LongSupplier requestCounter;
    private final LongSupplier probedRecallCounter;
    private long windowStartNanos;
    private long windowStartCount;
    private boolean isBusy;

    /** {@code requestCounter} returns the number of requests that all loops have served, including those of {@code probedRecallCounter}. */
    BusyDetector(LongSupplier requestCounter, LongSupplier probedRecallCounter, long nowNanos) {
        this.requestCounter = requestCounter;
        this.probedRecallCounter = probedRecallCounter;
        windowStartNanos = nowNanos;
    }

    /** Returns the decision of the last window that has ended by {@code nowNanos}. */
    boolean isBusy(long nowNanos) {
        long elapsedNanos = nowNanos - windowStartNanos;
        if (elapsedNanos >= WINDOW_NANOS) {
            long requestCount =
                    requestCounter.getAsLong() + EXTRA_PROBED_RECALL_WEIGHT * probedRecallCounter.getAsLong();
            double requestsPerSecond = (requestCount - windowStartCount) * 1e9 / elapsedNanos;
            isBusy = requestsPerSecond >= (isBusy ? IDLE_REQUESTS_PER_SECOND : BUSY_REQUESTS_PER_SECOND);
            windowStartNanos = nowNanos;
            windowStartCount = requestCount;
        }
        return isBusy;
    }
}
