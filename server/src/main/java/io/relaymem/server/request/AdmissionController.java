package io.relaymem.server.request;

import java.util.concurrent.TimeUnit;

/**
 * Refuses requests of one class, writes or recalls, on one loop while they have a standing queue.
 *
 * <p>Shedding starts only when every request of a whole interval was delayed, so the burst after a handoff or an
 * election does not start it. While it lasts, the requests in flight are limited to those that the loop finishes in the
 * target delay (Little's law). Above that limit, only connections and namespaces below their fair share are admitted.
 */
final class AdmissionController {
    private static final long TRIGGER_DELAY_NANOS = TimeUnit.MILLISECONDS.toNanos(100);
    private static final long TRIGGER_INTERVAL_NANOS = TimeUnit.MILLISECONDS.toNanos(500);
    private static final long TARGET_DELAY_NANOS = TimeUnit.MILLISECONDS.toNanos(50);
    private static final long RATE_WINDOW_NANOS = TimeUnit.MILLISECONDS.toNanos(100);

    /** Two full connections, so that a bulk load gets backpressure instead of refusals. */
    static final int MIN_IN_FLIGHT_LIMIT = 2 * ClientSession.MAX_OPEN_REPLIES;

    /** Applies from a timeout until requests are served again, so that retries cannot lengthen the queue as fast as it drains. */
    private static final int TIMEOUT_IN_FLIGHT_LIMIT = 256;

    private static final int NAMESPACE_BUCKET_COUNT = 4_096;

    private final int[] inFlightByBucket = new int[NAMESPACE_BUCKET_COUNT];
    private int activeBucketCount;
    private int inFlightCount;
    private long inFlightLimit = MIN_IN_FLIGHT_LIMIT;
    private long windowStartNanos;
    private long windowServedCount;
    private boolean delayed;
    private long delayedSinceNanos;
    private long sheddingEndNanos;

    AdmissionController(long nowNanos) {
        windowStartNanos = nowNanos;
        sheddingEndNanos = nowNanos;
    }

    /**
     * Returns whether to accept a request.
     *
     * @param connectionInFlightCount the unfinished requests of the request's connection
     * @param activeConnectionCount the connections that have unfinished requests
     */
    boolean admitRequest(long namespaceHash, int connectionInFlightCount, int activeConnectionCount, long nowNanos) {
        if (!isOverLimit(nowNanos)) {
            return true;
        }
        boolean isWithinFairShare = (long) connectionInFlightCount * activeConnectionCount < inFlightLimit
                && (long) inFlightByBucket[getBucket(namespaceHash)] * activeBucketCount < inFlightLimit;
        if (!isWithinFairShare) {
            sheddingEndNanos = nowNanos + TRIGGER_INTERVAL_NANOS;
        }
        return isWithinFairShare;
    }

    boolean isOverLimit(long nowNanos) {
        return inFlightCount >= inFlightLimit && nowNanos - sheddingEndNanos < 0;
    }

    boolean isEmpty() {
        return inFlightCount == 0 && activeBucketCount == 0;
    }

    void addRequest(long namespaceHash) {
        inFlightCount++;
        if (inFlightByBucket[getBucket(namespaceHash)]++ == 0) {
            activeBucketCount++;
        }
    }

    void removeRequest(long namespaceHash) {
        inFlightCount--;
        if (--inFlightByBucket[getBucket(namespaceHash)] == 0) {
            activeBucketCount--;
        }
    }

    /** Records that a request was served after {@code delayNanos} in a queue. */
    void recordDelay(long delayNanos, long nowNanos) {
        windowServedCount++;
        long windowNanos = nowNanos - windowStartNanos;
        if (windowNanos >= RATE_WINDOW_NANOS) {
            inFlightLimit = Math.max(MIN_IN_FLIGHT_LIMIT, windowServedCount * TARGET_DELAY_NANOS / windowNanos);
            windowStartNanos = nowNanos;
            windowServedCount = 0;
        }
        updateShedding(delayNanos, nowNanos);
    }

    /** Records that a request is no longer in flight after {@code delayNanos}, but still queued. See journal/bulk-loads.md. */
    void recordTimeout(long delayNanos, long nowNanos) {
        inFlightLimit = TIMEOUT_IN_FLIGHT_LIMIT;
        updateShedding(delayNanos, nowNanos);
    }

    private void updateShedding(long delayNanos, long nowNanos) {
        if (delayNanos < TRIGGER_DELAY_NANOS) {
            delayed = false;
        } else if (!delayed) {
            delayed = true;
            delayedSinceNanos = nowNanos;
        } else if (nowNanos - delayedSinceNanos >= TRIGGER_INTERVAL_NANOS) {
            sheddingEndNanos = nowNanos + TRIGGER_INTERVAL_NANOS;
        }
    }

    private static int getBucket(long namespaceHash) {
        return (int) namespaceHash & (NAMESPACE_BUCKET_COUNT - 1);
    }
}
