package io.relaymem.client.core;

import java.util.concurrent.TimeUnit;

/** Tells whether a client sends one cluster so many requests that they can share packets and connections. */
final class RequestRate {
    private static final int WINDOW_SIZE = 128;

    /** A window that is shorter starts a high rate: about 1,000 requests per second. */
    private static final long HIGH_WINDOW_NANOS = TimeUnit.MILLISECONDS.toNanos(128);

    private static final long LOW_WINDOW_NANOS = TimeUnit.MILLISECONDS.toNanos(400);

    /** This many consecutive windows of under 12 ms make a rate very high: about 10,000 requests per second. */
    private static final int VERY_HIGH_WINDOW_COUNT = 8;

    private static final long VERY_HIGH_WINDOW_NANOS = TimeUnit.MILLISECONDS.toNanos(12);
    private static final long VERY_HIGH_DURATION_NANOS = TimeUnit.SECONDS.toNanos(5);

    private int shortWindowCount;
    private boolean veryHigh;
    private long lastVeryHighNanos;
    private long windowStartNanos;
    private int requestCount;
    private boolean high;

    void recordRequest(long nowNanos) {
        if (requestCount++ == 0) {
            high &= nowNanos - windowStartNanos <= LOW_WINDOW_NANOS;
            windowStartNanos = nowNanos;
        } else if (nowNanos - windowStartNanos > LOW_WINDOW_NANOS) {
            high = false;
            shortWindowCount = 0;
            requestCount = 0;
        } else if (requestCount == WINDOW_SIZE) {
            high |= nowNanos - windowStartNanos < HIGH_WINDOW_NANOS;
            shortWindowCount = nowNanos - windowStartNanos < VERY_HIGH_WINDOW_NANOS ? shortWindowCount + 1 : 0;
            if (shortWindowCount == VERY_HIGH_WINDOW_COUNT) {
                shortWindowCount = 0;
                veryHigh = true;
                lastVeryHighNanos = nowNanos;
            }
            requestCount = 0;
        }
    }

    /** Returns whether the client has recently been so busy that its own delays distort the round trips that it measures. */
    boolean isVeryHigh(long nowNanos) {
        return veryHigh && nowNanos - lastVeryHighNanos < VERY_HIGH_DURATION_NANOS;
    }

    boolean isHigh() {
        return high;
    }
}
