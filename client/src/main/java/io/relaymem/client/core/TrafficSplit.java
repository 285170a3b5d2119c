package io.relaymem.client.core;

import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.TimeUnit;

/**
 * Divides recalls between a default and an alternative by their latencies. Each recall on the less used side is compared
 * with the other side's current median, and doubles or halves the odds. So no decision rests on an old measurement, and
 * many clients that decide at once move gradually. See journal/sparse-clients.md.
 */
final class TrafficSplit {
    /** The odds of the alternative are 2 to the power of the exponent. The less used side stays below the p99. */
    private static final int MIN_EXPONENT = -7;

    private static final int OFF = MIN_EXPONENT - 1;
    private static final int FIRST_EXPONENT = -4;
    private static final int MEDIAN_STEP_DIVISOR = 16;

    /** All clients may increase at once. The medians must show the effect before the next increase. */
    private static final int MIN_SAMPLES_PER_INCREASE = 16;

    private final int maxExponent;
    private final double maxLatencyRatio;
    private final long minGainNanos;

    /** The number of recalls between the end of a trial and the next. */
    private final int trialInterval;

    private final MovingMedian defaultLatency = new MovingMedian(0, MEDIAN_STEP_DIVISOR);
    private MovingMedian alternativeLatency = new MovingMedian(0, MEDIAN_STEP_DIVISOR);
    private int exponent = OFF;
    private int offSampleCount;
    private int samplesSinceIncrease;

    private TrafficSplit(int maxExponent, double maxLatencyRatio, long minGainNanos, int trialInterval) {
        this.trialInterval = trialInterval;
        offSampleCount = trialInterval;
        this.maxExponent = maxExponent;
        this.maxLatencyRatio = maxLatencyRatio;
        this.minGainNanos = minGainNanos;
    }

    /** Probes triple the packets, which can slow both paths. So they must be faster by a quarter. */
    static TrafficSplit forProbes() {
        return new TrafficSplit(8, 0.75, 0, 64);
    }

    /** Other nodes take up to four fifths of the recalls of the preferred ones. */
    static TrafficSplit forOtherNodes() {
        return new TrafficSplit(2, 0.9, TimeUnit.MICROSECONDS.toNanos(200), 256);
    }

    boolean isOn() {
        return exponent != OFF;
    }

    boolean drawAlternative() {
        return isOn() && ThreadLocalRandom.current().nextDouble(1 + Math.scalb(1.0, -exponent)) < 1;
    }

    /** Returns the median of the more used side, or 0 before the first sample. */
    long getLatencyNanos() {
        return (exponent > 0 ? alternativeLatency : defaultLatency).getValue();
    }

    /** Starts trying the alternative if it {@code mayGain}, and otherwise stops once it has lost. */
    void updateTrial(boolean mayGain) {
        if (mayGain && !isOn() && offSampleCount >= trialInterval) {
            exponent = FIRST_EXPONENT;
            alternativeLatency = new MovingMedian(0, MEDIAN_STEP_DIVISOR);
        } else if (!mayGain && exponent == MIN_EXPONENT) {
            reduceShare();
        }
    }

    /** Halves the odds of the alternative, whatever its latency. */
    void reduceShare() {
        if (isOn()) {
            exponent--;
            offSampleCount = 0;
        }
    }

    void recordLatency(boolean isAlternative, long latencyNanos) {
        (isAlternative ? alternativeLatency : defaultLatency).addSample(latencyNanos);
        samplesSinceIncrease = Math.min(samplesSinceIncrease + 1, MIN_SAMPLES_PER_INCREASE);
        if (!isOn()) {
            offSampleCount = Math.min(offSampleCount + 1, trialInterval);
        } else if (isAlternative && exponent <= 0) {
            compareLatencies(latencyNanos, defaultLatency.getValue());
        } else if (!isAlternative && exponent > 0) {
            compareLatencies(alternativeLatency.getValue(), latencyNanos);
        }
    }

    private void compareLatencies(long alternativeNanos, long defaultNanos) {
        boolean isFaster = alternativeNanos + minGainNanos < maxLatencyRatio * defaultNanos;
        if (!isFaster) {
            exponent = Math.max(exponent - 1, MIN_EXPONENT);
        } else if (samplesSinceIncrease == MIN_SAMPLES_PER_INCREASE) {
            samplesSinceIncrease = 0;
            exponent = Math.min(exponent + 1, maxExponent);
        }
    }
}
