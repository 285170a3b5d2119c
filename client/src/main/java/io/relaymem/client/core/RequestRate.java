package io.relaymem.client.core;

import java.util.concurrent.TimeUnit;

/** Tells whether a client sends one cluster so many requests that they can share packets and connections. */
final class RequestRate {
    private static final int WINDOW_SIZE = 128;

    /** A window that is shorter starts a high rate: about 1,000 requests per second. */
    private static final long HIGH_WINDOW_NANOS = TimeUnit.MILLISECONDS.toNanos(128);

    private static final long LOW_WINDOW_NANOS = TimeUnit.MILLISECONDS.toNanos(400);

    private long windowStartNanos;
    private int requestCount;
    private boolean high;

    void recordRequest(long nowNanos) {
        if (requestCount++ == 0) {
            high &= nowNanos - windowStartNanos <= LOW_WINDOW_NANOS;
            windowStartNanos = nowNanos;
        } else if (nowNanos - windowStartNanos > LOW_WINDOW_NANOS) {
            high = false;
            requestCount = 0;
        } else if (requestCount == WINDOW_SIZE) {
            high |= nowNanos - windowStartNanos < HIGH_WINDOW_NANOS;
            requestCount = 0;
        }
    }

    boolean isHigh() {
        return high;
    }
}
