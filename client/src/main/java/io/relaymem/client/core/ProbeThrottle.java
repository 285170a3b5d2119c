package io.relaymem.client.core;

import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.TimeUnit;

/**
 * Lowers the share of probed recalls while the latency is mostly queueing. Probes can then save little, and unless recalls
 * share them, their packets lengthen the queues. See journal/low-rate-probe-share.md.
 */
final class ProbeThrottle {
    private static final long UPDATE_INTERVAL_NANOS = TimeUnit.MILLISECONDS.toNanos(100);
    private static final int MAX_MEDIAN_TO_MINIMUM_RATIO = 2;
    private static final long MARGIN_NANOS = TimeUnit.MILLISECONDS.toNanos(4);
    private static final int MEDIAN_STEP_DIVISOR = 16;

    /** All clients may increase at once, so the full share takes 5 s. */
    private static final double SHARE_INCREMENT = 0.02;

    private final MovingMedian median = new MovingMedian(0, MEDIAN_STEP_DIVISOR);
    private final RecentMinimum minimum;
    private long lastUpdateNanos;
    private double share = 1;

    ProbeThrottle(long nowNanos) {
        minimum = new RecentMinimum(nowNanos);
        lastUpdateNanos = nowNanos;
    }

    /** Records a linearizable recall on any path. */
    void recordLatency(long latencyNanos, long nowNanos) {
        median.addSample(latencyNanos);
        minimum.addSample(latencyNanos, nowNanos);
        if (nowNanos - lastUpdateNanos >= UPDATE_INTERVAL_NANOS) {
            lastUpdateNanos = nowNanos;
            boolean isQueueing = median.getValue() > MAX_MEDIAN_TO_MINIMUM_RATIO * minimum.getNanos() + MARGIN_NANOS;
            share = isQueueing ? share / 2 : Math.min(1, share + SHARE_INCREMENT);
        }
    }

    boolean drawProbes() {
        return ThreadLocalRandom.current().nextDouble() < share;
    }
}
