package io.relaymem.consensus.time;

import java.util.Arrays;
import java.util.List;

/** The bounds, both inclusive, within which a clock is known to be. */
record TimeInterval(long minMs, long maxMs) {
    static TimeInterval of(long exactMs) {
        return new TimeInterval(exactMs, exactMs);
    }

    /** Returns the bounds of the median of {@code clocks}. If their count is even, {@code tieBreakMs} counts too. */
    static TimeInterval computeMedian(List<TimeInterval> clocks, long tieBreakMs) {
        long[] minima = new long[clocks.size() | 1];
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

    long getMidpointMs() {
        return minMs + (maxMs - minMs) / 2;
    }
}
