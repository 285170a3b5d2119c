package io.relaymem.bench.measure;

import java.util.BitSet;
import java.util.concurrent.TimeUnit;

/** The times at which requests succeeded, to a tenth of a millisecond. */
final class SuccessTimeline {
    private static final int TICKS_PER_SECOND = 10_000;
    private static final long TICK_NANOS = TimeUnit.SECONDS.toNanos(1) / TICKS_PER_SECOND;

    private final int tickCount;
    private final BitSet successTicks;

    SuccessTimeline(int durationSeconds) {
        tickCount = durationSeconds * TICKS_PER_SECOND;
        successTicks = new BitSet(tickCount);
    }

    /** Ignores a success after the end of the run. */
    void recordSuccess(long finishedNanos) {
        long tick = finishedNanos / TICK_NANOS;
        if (tick < tickCount) {
            successTicks.set((int) tick);
        }
    }

    void addTimeline(SuccessTimeline other) {
        successTicks.or(other.successTicks);
    }

    /** Returns the whole length of the longest time without a success that overlaps the interval. */
    double findLongestGapMs(int fromSecond, int toSecond) {
        int longestTicks = 0;
        int gapStart = successTicks.nextClearBit(successTicks.previousSetBit(fromSecond * TICKS_PER_SECOND) + 1);
        while (gapStart < toSecond * TICKS_PER_SECOND) {
            int nextSuccess = successTicks.nextSetBit(gapStart);
            int gapEnd = nextSuccess < 0 ? tickCount : nextSuccess;
            longestTicks = Math.max(longestTicks, gapEnd - gapStart);
            gapStart = successTicks.nextClearBit(gapEnd);
        }
        return longestTicks * 1e3 / TICKS_PER_SECOND;
    }
}
