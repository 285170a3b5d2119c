package io.relaymem.verification.model;

import it.unimi.dsi.fastutil.longs.LongArrayList;
import it.unimi.dsi.fastutil.longs.LongArrays;
import java.util.Arrays;

/** The highest value observed before a given time. */
public final class RunningMaximum {
    private final LongArrayList times = new LongArrayList();
    private final LongArrayList maxima = new LongArrayList();

    /** Takes parallel arrays of observations in any order, and sorts them in place. */
    public RunningMaximum(long[] observationTimes, long[] values) {
        LongArrays.radixSort(observationTimes, values);
        long maximum = 0;
        for (int i = 0; i < values.length; i++) {
            boolean lastAtThisTime = i + 1 == values.length || observationTimes[i + 1] != observationTimes[i];
            if (lastAtThisTime && values[i] > maximum) {
                maximum = values[i];
                times.add(observationTimes[i]);
                maxima.add(maximum);
            }
        }
    }

    /** Returns the highest value observed strictly before {@code time}, or 0. */
    public long getMaximumBefore(long time) {
        int position = Arrays.binarySearch(times.elements(), 0, times.size(), time);
        int earlierCount = position >= 0 ? position : -position - 1;
        return earlierCount == 0 ? 0 : maxima.getLong(earlierCount - 1);
    }
}
