package io.relaymem.engine.store;

import static io.relaymem.engine.store.ResultLayout.MS_PER_SECOND;

import io.relaymem.engine.format.StableHash;
import it.unimi.dsi.fastutil.ints.Int2ObjectMap;
import it.unimi.dsi.fastutil.ints.Int2ObjectOpenHashMap;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.nio.ByteBuffer;
import java.util.function.LongConsumer;

/**
 * For each hash slot, a bounded number of time intervals that cover the times of its evicted UUIDv7 request ids. An
 * interval is its first and its last second, as unsigned 32-bit halves of a long. A slot's intervals are sorted and disjoint.
 */
public final class EvictedIntervals {
    private static final int MAX_INTERVALS_PER_SLOT = 8;

    /** In the year 2106. */
    private static final long MAX_TIME_MS = 0xFFFF_FFFEL * MS_PER_SECOND;

    private final Int2ObjectMap<LongArrayList> intervalsBySlot = new Int2ObjectOpenHashMap<>(0);
    private long digest;

    /** The end of the latest interval of any slot. It saves a new request id the cache misses of a lookup. */
    private long latestSecond = -1;

    /** Returns false for a request id without a time, or with one out of range. Such an id needs a fingerprint. */
    static boolean canRepresent(long timeMs) {
        return timeMs >= 0 && timeMs <= MAX_TIME_MS;
    }

    boolean containsTime(int slot, long timeMs) {
        long second = timeMs / MS_PER_SECOND;
        LongArrayList intervals = second > latestSecond ? null : intervalsBySlot.get(slot);
        if (intervals == null) {
            return false;
        }
        int index = findFloorIndex(intervals, second);
        return index >= 0 && second <= getLastSecond(intervals.getLong(index));
    }

    /** Covers {@code timeMs}, and closes any gap of up to {@code maxGapMs} next to it. */
    void addTime(int slot, long timeMs, long maxGapMs, long wallClockMs) {
        LongArrayList intervals = intervalsBySlot.computeIfAbsent(slot, _ -> new LongArrayList(2));
        long second = timeMs / MS_PER_SECOND;
        int index = findFloorIndex(intervals, second) + 1;
        if (index > 0 && second <= getLastSecond(intervals.getLong(index - 1))) {
            return;
        }
        insertInterval(slot, intervals, index, toInterval(second, second));
        if (index + 1 < intervals.size() && getGapMs(intervals, index + 1) <= maxGapMs) {
            mergeWithPrevious(slot, intervals, index + 1);
        }
        if (index > 0 && getGapMs(intervals, index) <= maxGapMs) {
            mergeWithPrevious(slot, intervals, index);
        }
        if (intervals.size() > MAX_INTERVALS_PER_SLOT) {
            mergeWithPrevious(slot, intervals, selectGapToClose(intervals, wallClockMs));
        }
    }

    /** Covers an interval from {@link #visitIntervals} of another cluster. */
    void addInterval(int slot, long interval, long wallClockMs) {
        addTime(slot, getFirstSecond(interval) * MS_PER_SECOND, 0, wallClockMs);
        addTime(slot, getLastSecond(interval) * MS_PER_SECOND, 0, wallClockMs);
        LongArrayList intervals = intervalsBySlot.get(slot);
        int firstIndex = findFloorIndex(intervals, getFirstSecond(interval));
        for (int index = findFloorIndex(intervals, getLastSecond(interval)); index > firstIndex; index--) {
            mergeWithPrevious(slot, intervals, index);
        }
    }

    void visitIntervals(int slot, LongConsumer visitor) {
        LongArrayList intervals = intervalsBySlot.get(slot);
        if (intervals != null) {
            intervals.forEach(visitor);
        }
    }

    public long getLatestSecond() {
        return latestSecond;
    }

    long getDigest() {
        return digest;
    }

    int getMaxEncodedBytes() {
        return Character.BYTES + intervalsBySlot.size() * (Character.BYTES + 1 + MAX_INTERVALS_PER_SLOT * Long.BYTES);
    }

    void encode(ByteBuffer output) {
        output.putChar((char) intervalsBySlot.size());
        for (Int2ObjectMap.Entry<LongArrayList> entry : intervalsBySlot.int2ObjectEntrySet()) {
            LongArrayList intervals = entry.getValue();
            output.putChar((char) entry.getIntKey()).put((byte) intervals.size());
            for (int index = 0; index < intervals.size(); index++) {
                output.putLong(intervals.getLong(index));
            }
        }
    }

    void restore(ByteBuffer input) {
        for (int slotCount = input.getChar(); slotCount > 0; slotCount--) {
            int slot = input.getChar();
            int intervalCount = input.get();
            LongArrayList intervals = new LongArrayList(intervalCount);
            for (int index = 0; index < intervalCount; index++) {
                insertInterval(slot, intervals, index, input.getLong());
            }
            intervalsBySlot.put(slot, intervals);
        }
    }

    /**
     * Returns the index of the interval after the gap that is shortest in relation to its age. If the wall clock is
     * ahead, the true time lies in a recent gap, which must stay open even if older gaps are longer.
     */
    private static int selectGapToClose(LongArrayList intervals, long wallClockMs) {
        int selectedIndex = 1;
        double minRatio = Double.MAX_VALUE;
        for (int index = 1; index < intervals.size(); index++) {
            long ageMs = wallClockMs - getFirstSecond(intervals.getLong(index)) * MS_PER_SECOND;
            double ratio = (double) getGapMs(intervals, index) / Math.max(1, ageMs);
            if (ratio < minRatio) {
                minRatio = ratio;
                selectedIndex = index;
            }
        }
        return selectedIndex;
    }

    private void mergeWithPrevious(int slot, LongArrayList intervals, int index) {
        long later = intervals.removeLong(index);
        long earlier = intervals.removeLong(index - 1);
        digest -= hashInterval(slot, earlier) + hashInterval(slot, later);
        insertInterval(slot, intervals, index - 1, toInterval(getFirstSecond(earlier), getLastSecond(later)));
    }

    private void insertInterval(int slot, LongArrayList intervals, int index, long interval) {
        intervals.add(index, interval);
        digest += hashInterval(slot, interval);
        latestSecond = Math.max(latestSecond, getLastSecond(interval));
    }

    /** Returns the index of the last interval that starts at or before {@code second}, or -1. */
    private static int findFloorIndex(LongArrayList intervals, long second) {
        int index = intervals.size() - 1;
        while (index >= 0 && getFirstSecond(intervals.getLong(index)) > second) {
            index--;
        }
        return index;
    }

    /** Returns the length of the gap before the interval at {@code index}. */
    private static long getGapMs(LongArrayList intervals, int index) {
        return (getFirstSecond(intervals.getLong(index)) - getLastSecond(intervals.getLong(index - 1)) - 1)
                * MS_PER_SECOND;
    }

    private static long hashInterval(int slot, long interval) {
        return StableHash.HASHER.hashLongLongToLong(slot, interval);
    }

    private static long toInterval(long firstSecond, long lastSecond) {
        return (firstSecond << Integer.SIZE) | lastSecond;
    }

    private static long getFirstSecond(long interval) {
        return interval >>> Integer.SIZE;
    }

    private static long getLastSecond(long interval) {
        return Integer.toUnsignedLong((int) interval);
    }
}
