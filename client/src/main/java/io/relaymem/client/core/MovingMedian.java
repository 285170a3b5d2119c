package io.relaymem.client.core;

/** Moves by a fixed ratio towards each sample. It converges to the median, which outliers do not move. */
final class MovingMedian {
    private final int stepDivisor;
    private long value;

    /** With an {@code initialValue} of 0, the estimate starts at the first sample. */
    MovingMedian(long initialValue, int stepDivisor) {
        this.stepDivisor = stepDivisor;
        value = initialValue;
    }

    void addSample(long sample) {
        value = value == 0 ? sample : value + Long.signum(sample - value) * (1 + value / stepDivisor);
    }

    long getValue() {
        return value;
    }
}
