package io.relaymem.client.core;

/** Moves by a fixed ratio towards each sample. It converges to the median, which outliers do not move. */
final class MovingMedian {
    private final int maxStepDivisor;
    private int stepDivisor = 2;
    private long value;

    /** With an {@code initialValue} of 0, the estimate starts at the first sample. */
    MovingMedian(long initialValue, int maxStepDivisor) {
        this.maxStepDivisor = maxStepDivisor;
        value = initialValue;
    }

    void addSample(long sample) {
        addSample(sample, stepDivisor);
    }

    /** Moves by at least the value divided by {@code maxDivisor}. */
    void addSample(long sample, long maxDivisor) {
        long step = 1 + value / Math.min(stepDivisor, maxDivisor);
        value = value == 0 ? sample : value + Long.signum(sample - value) * step;
        // The first steps are large, because a client with a low rate has few samples.
        stepDivisor = Math.min(stepDivisor + 1, maxStepDivisor);
    }

    long getValue() {
        return value;
    }
}
