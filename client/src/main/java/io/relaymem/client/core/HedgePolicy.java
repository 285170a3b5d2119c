package io.relaymem.client.core;

import java.util.concurrent.TimeUnit;

/** Decides when a slow recall is also sent to a second node, and when a probe has timed out. */
final class HedgePolicy {
    private static final long MIN_DELAY_NANOS = TimeUnit.MILLISECONDS.toNanos(2);
    private static final long MAX_DELAY_NANOS = TimeUnit.MILLISECONDS.toNanos(500);
    private static final long MIN_SILENCE_NANOS = TimeUnit.MILLISECONDS.toNanos(100);
    private static final long MIN_SLOW_SCAN_NANOS = TimeUnit.MILLISECONDS.toNanos(10);
    private static final int MEDIAN_MULTIPLE = 3;
    private static final int MIN_SAMPLE_COUNT = 1_024;
    private static final int STEP_DIVISOR = 256;
    private static final int MIN_STEP_DIVISOR = 6;
    private static final long MEDIAN_TIME_CONSTANT_NANOS = TimeUnit.MILLISECONDS.toNanos(400);
    private static final long RESERVE_TIME_CONSTANT_NANOS = TimeUnit.SECONDS.toNanos(5);
    private static final int MIN_RESERVE = 8;

    private final TokenBucket budget = new TokenBucket(0.05, 512);
    private final MovingMedian latency = new MovingMedian(MIN_DELAY_NANOS, STEP_DIVISOR);
    private final MovingMedian writeLatency = new MovingMedian(MIN_DELAY_NANOS, MIN_STEP_DIVISOR);
    private long roundTripNanos;
    private long sampleCount;
    private long lastSampleNanos;

    /** The round trip is known before the median has converged. One above that median was measured during a delay. */
    void setRoundTrip(long roundTripNanos) {
        this.roundTripNanos =
                sampleCount < MIN_SAMPLE_COUNT ? roundTripNanos : Math.min(roundTripNanos, latency.getValue());
    }

    /**
     * With few samples, the median and the reserve of hedges follow the time instead of their count. Otherwise clients with a
     * low rate would repeat most requests for a minute after their network has become congested, and keep it congested.
     */
    void recordLatency(long latencyNanos, long nowNanos) {
        long gapNanos = sampleCount == 0 ? 0 : nowNanos - lastSampleNanos;
        lastSampleNanos = nowNanos;
        if (gapNanos > 0) {
            latency.addSample(latencyNanos, Math.max(MIN_STEP_DIVISOR, MEDIAN_TIME_CONSTANT_NANOS / gapNanos));
            budget.decayTokens((double) gapNanos / RESERVE_TIME_CONSTANT_NANOS, MIN_RESERVE);
        } else {
            latency.addSample(latencyNanos);
        }
        sampleCount++;
        budget.recordRequest();
    }

    void recordWriteLatency(long latencyNanos) {
        writeLatency.addSample(latencyNanos);
    }

    long getDelayNanos() {
        return Math.max(
                Math.max(MEDIAN_MULTIPLE * roundTripNanos, 2 * latency.getValue()),
                Math.clamp(MEDIAN_MULTIPLE * latency.getValue(), MIN_DELAY_NANOS, MAX_DELAY_NANOS));
    }

    /**
     * Returns the time without a reply after which a node is silent. It has no upper limit, because the repeats and liveness
     * checks that it causes have no budget, and would keep a congested network congested.
     */
    long getMaxSilenceNanos() {
        return Math.max(MIN_SILENCE_NANOS, 2 * Math.max(getDelayNanos(), MEDIAN_MULTIPLE * latency.getValue()));
    }

    /** The same for a node that holds only writes. A saturated leader answers those in batches, a commit apart. */
    long getMaxWriteSilenceNanos() {
        return Math.max(getMaxSilenceNanos(), MEDIAN_MULTIPLE * writeLatency.getValue());
    }

    /** Returns the latency above which a scan counts as slow. A recall through the barrier takes two round trips. */
    long getSlowScanNanos() {
        return Math.max(Math.max(MIN_SLOW_SCAN_NANOS, 4 * roundTripNanos), MEDIAN_MULTIPLE * latency.getValue());
    }

    boolean tryAcquireToken() {
        return budget.tryAcquireToken();
    }
}
