package io.relaymem.client.core;

import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.TimeUnit;

/**
 * Divides recalls between a default and an alternative by their latencies. Each recall on the less used side is compared
 * with the other side's current median, and can double or halve the odds. So no decision rests on an old measurement, and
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

    /** Until the first decrease, the odds grow by this exponent, and after fewer samples. */
    private static final int FAST_START_STEP = 2;

    private static final int FAST_START_SAMPLES_PER_INCREASE = 4;

    /** A trial starts fast only this many recalls after the last, so that repeated trials do not overshoot each time. */
    private static final int FAST_START_INTERVAL = 1_024;

    private final int maxExponent;
    private final double maxLatencyRatio;
    private final long minGainNanos;

    /** The number of recalls between the end of a trial and the next. */
    private final int trialInterval;

    private final MovingMedian defaultLatency = new MovingMedian(0, MEDIAN_STEP_DIVISOR);
    private MovingMedian alternativeLatency = new MovingMedian(0, MEDIAN_STEP_DIVISOR);
    private int exponent = OFF;
    private int offSampleCount = FAST_START_INTERVAL;
    private boolean fastStart;
    private boolean wasSlower;

    /** The less used side's expected number of recalls so far, minus its actual one. */
    private double credit;

    private double creditThreshold = ThreadLocalRandom.current().nextDouble();
    private int samplesSinceIncrease;

    private TrafficSplit(int maxExponent, double maxLatencyRatio, long minGainNanos, int trialInterval) {
        this.trialInterval = trialInterval;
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

    /** The less used side gets one random recall of each period, so that a trial never waits long for its next sample. */
    boolean drawAlternative() {
        if (!isOn()) {
            return false;
        }
        credit += 1.0 / (1 + (1 << Math.abs(exponent)));
        boolean takesLessUsedSide = credit >= creditThreshold;
        if (takesLessUsedSide) {
            credit--;
            creditThreshold = ThreadLocalRandom.current().nextDouble();
        }
        return takesLessUsedSide == (exponent <= 0);
    }

    /** Returns the median of the more used side, or 0 before the first sample. */
    long getLatencyNanos() {
        return (exponent > 0 ? alternativeLatency : defaultLatency).getValue();
    }

    /** Starts trying the alternative if it {@code mayGain}, and otherwise stops once it has lost. */
    void updateTrial(boolean mayGain) {
        if (mayGain && !isOn() && offSampleCount >= trialInterval) {
            fastStart = offSampleCount == FAST_START_INTERVAL;
            exponent = fastStart ? FIRST_EXPONENT + 1 : FIRST_EXPONENT;
            alternativeLatency = new MovingMedian(0, MEDIAN_STEP_DIVISOR);
        } else if (!mayGain && exponent == MIN_EXPONENT) {
            reduceShare();
        }
    }

    /** Halves the odds of the alternative, whatever its latency. */
    void reduceShare() {
        if (isOn()) {
            exponent--;
            fastStart = false;
            offSampleCount = 0;
        }
    }

    void recordLatency(boolean isAlternative, long latencyNanos) {
        (isAlternative ? alternativeLatency : defaultLatency).addSample(latencyNanos);
        samplesSinceIncrease = Math.min(samplesSinceIncrease + 1, MIN_SAMPLES_PER_INCREASE);
        if (!isOn()) {
            offSampleCount = Math.min(offSampleCount + 1, FAST_START_INTERVAL);
        } else if (isAlternative && exponent <= 0) {
            compareLatencies(latencyNanos, defaultLatency.getValue());
        } else if (!isAlternative && exponent > 0) {
            compareLatencies(alternativeLatency.getValue(), latencyNanos);
        }
    }

    private void compareLatencies(long alternativeNanos, long defaultNanos) {
        boolean isSlower = alternativeNanos + minGainNanos >= maxLatencyRatio * defaultNanos;
        // Where comparisons are more frequent than increases, a decrease for each slow recall would outweigh those.
        if (isSlower && (wasSlower || 1 << Math.abs(exponent) >= MIN_SAMPLES_PER_INCREASE)) {
            exponent = Math.max(exponent - 1, MIN_EXPONENT);
            fastStart = false;
        } else if (!isSlower
                && samplesSinceIncrease >= (fastStart ? FAST_START_SAMPLES_PER_INCREASE : MIN_SAMPLES_PER_INCREASE)) {
            samplesSinceIncrease = 0;
            exponent = Math.min(exponent + (fastStart ? FAST_START_STEP : 1), maxExponent);
        }
        wasSlower = isSlower;
    }
}
