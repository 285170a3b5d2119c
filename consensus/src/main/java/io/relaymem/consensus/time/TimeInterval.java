package io.relaymem.consensus.time;

import java.util.Arrays;
import java.util.List;

/** The bounds, both inclusive, within which a clock is known to be. */
record TimeInterval(long minMs, long maxMs) {
    static TimeInterval of(long exactMs) {
        return new TimeInterval(exactMs, exactMs);
    }

    /** Returns the bounds of the median of {@code clocks}, padded with {@code tieBreakMs} to an odd count of at least {@code minCount}. */
    static TimeInterval computeMedian(List<TimeInterval> clocks, int minCount, long tieBreakMs) {
        long[] minima = new long[minCount | 1];
        long[] maxima = new long[minima.length];
        for (int i = 0; i < minima.length; i++) {
            minima[i] = i < clocks.size() ? clocks.get(i).minMs : tieBreakMs;
            maxima[i] = i < clocks.size() ? clocks.get(i).maxMs : tieBreakMs;
        }
        Arrays.sort(minima);
        Arrays.sort(maxima);
        return new TimeInterval(minima[minima.length / 2], maxima[maxima.length / 2]);
    }

    long clampTime(long timeMs) {
        return Math.clamp(timeMs, minMs, maxMs);
    }

    /** Returns the bounds of the earlier of this clock and {@code other}. */
    TimeInterval computeMinimum(TimeInterval other) {
        return new TimeInterval(Math.min(minMs, other.minMs), Math.min(maxMs, other.maxMs));
    }

    long getMidpointMs() {
        return minMs + (maxMs - minMs) / 2;
    }
}
