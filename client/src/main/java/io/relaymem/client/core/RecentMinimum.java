package io.relaymem.client.core;

import java.util.concurrent.TimeUnit;

/** The lowest latency of the last 30 to 60 s with samples. It excludes queueing. */
final class RecentMinimum {
    private static final long WINDOW_NANOS = TimeUnit.SECONDS.toNanos(30);

    private long windowStartNanos;
    private long minNanos = Long.MAX_VALUE;
    private long previousMinNanos = Long.MAX_VALUE;

    RecentMinimum(long nowNanos) {
        windowStartNanos = nowNanos;
    }

    void addSample(long latencyNanos, long nowNanos) {
        if (nowNanos - windowStartNanos > WINDOW_NANOS) {
            windowStartNanos = nowNanos;
            previousMinNanos = minNanos;
            minNanos = Long.MAX_VALUE;
        }
        minNanos = Math.min(minNanos, latencyNanos);
    }

    /** Returns {@link Long#MAX_VALUE} before the first sample. */
    long getNanos() {
        return Math.min(minNanos, previousMinNanos);
    }
}
