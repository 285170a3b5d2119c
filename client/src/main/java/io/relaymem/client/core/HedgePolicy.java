package io.relaymem.client.core;

import java.util.concurrent.TimeUnit;

/** Decides when a slow recall is also sent to a second node. */
final class HedgePolicy {
    private static final long MIN_DELAY_NANOS = TimeUnit.MILLISECONDS.toNanos(2);
    private static final long MAX_DELAY_NANOS = TimeUnit.MILLISECONDS.toNanos(500);
    private static final int MEDIAN_MULTIPLE = 3;
    private static final int STEP_DIVISOR = 256;

    private final Budget budget = new Budget(0.05, 512);
    private long medianNanos = MIN_DELAY_NANOS;

    /** Moves the estimate by a fixed ratio towards each sample. It converges to the median, which outliers do not move. */
    void recordLatency(long latencyNanos) {
        medianNanos += Long.signum(latencyNanos - medianNanos) * (1 + medianNanos / STEP_DIVISOR);
        budget.recordRequest();
    }

    long getDelayNanos() {
        return Math.clamp(MEDIAN_MULTIPLE * medianNanos, MIN_DELAY_NANOS, MAX_DELAY_NANOS);
    }

    boolean tryAcquireToken() {
        return budget.tryAcquireToken();
    }
}
