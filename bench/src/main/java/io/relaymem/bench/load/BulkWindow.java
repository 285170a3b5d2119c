package io.relaymem.bench.load;

import java.util.concurrent.TimeUnit;

/**
 * Limits the requests of a {@link BulkStage} in flight. It starts small and follows the latency, because the windows of many
 * generators can together hold more than a slow cluster serves within the clients' timeout. See journal/bulk-loads.md.
 */
final class BulkWindow {
    static final int MIN_SIZE = 16;
    static final int MAX_SIZE = 1_024;

    /** Half of the time after which a node gives up on a write. */
    private static final long MAX_LATENCY_NANOS = TimeUnit.MILLISECONDS.toNanos(700);

    private static final long STALL_TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(30);

    /** The size grows by an eighth in each round trip. */
    private static final double INCREMENT = 0.125;

    private double size = 4 * MIN_SIZE;
    private long lastDecreaseNanos;
    private long lastSuccessNanos;

    BulkWindow(long nowNanos) {
        lastDecreaseNanos = nowNanos;
        lastSuccessNanos = nowNanos;
    }

    int getSize() {
        return (int) size;
    }

    void recordSuccess(long sentNanos, long nowNanos) {
        lastSuccessNanos = nowNanos;
        if (nowNanos - sentNanos > MAX_LATENCY_NANOS) {
            decreaseSize(sentNanos, nowNanos);
        } else {
            size = Math.min(MAX_SIZE, size + INCREMENT);
        }
    }

    /** Has no effect if the request was sent before the last decrease. */
    void decreaseSize(long sentNanos, long nowNanos) {
        if (sentNanos - lastDecreaseNanos >= 0) {
            lastDecreaseNanos = nowNanos;
            size = Math.max(MIN_SIZE, size / 2);
        }
    }

    boolean isStalled(long nowNanos) {
        return nowNanos - lastSuccessNanos >= STALL_TIMEOUT_NANOS;
    }
}
