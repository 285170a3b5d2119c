package io.relaymem.engine.vector;

import java.util.Arrays;
import jdk.incubator.vector.FloatVector;
import jdk.incubator.vector.VectorOperators;

/** A reusable list of upper bounds of scores, from which candidates are selected by SIMD comparisons. */
public final class UpperBounds {
    /** A threshold that every bound reaches unless it is {@link VectorBlock#EXCLUDED}. */
    public static final float MIN_THRESHOLD = -1.5f;

    /** The number of elements that {@link #collectAtLeast} may overwrite after its result. */
    public static final int INDEX_PADDING = 4;

    private static final float MAX_THRESHOLD = 1.5f;
    private static final int MAX_BISECTION_STEPS = 25;

    /** The bounds, followed by excluded ones up to a multiple of 64. */
    private final float[] values;

    private int size;

    /** {@code capacity} is a multiple of 64. */
    public UpperBounds(int capacity) {
        values = new float[capacity];
    }

    public float[] getValues() {
        return values;
    }

    public int getSize() {
        return size;
    }

    /** Declares that the first {@code count} elements of {@link #getValues} are filled. */
    public void setSize(int count) {
        size = count;
        Arrays.fill(values, count, Math.ceilDiv(count, Long.SIZE) * Long.SIZE, VectorBlock.EXCLUDED);
    }

    /** Makes each of the bounds at least {@code minValue}. */
    public void raiseValues(float minValue) {
        float[] bounds = values;
        int count = Math.min(size, bounds.length);
        for (int i = 0; i < count; i++) {
            bounds[i] = Math.max(bounds[i], minValue);
        }
    }

    /**
     * Returns a threshold that at least {@code minCount} and normally at most {@code maxCount} bounds reach, or {@code
     * minThreshold} if few enough reach that. Bisection has none of the mispredicted branches of a selection heap.
     */
    public float findThreshold(float minThreshold, int minCount, int maxCount) {
        float low = minThreshold;
        float high = MAX_THRESHOLD;
        float probe = low;
        for (int step = 0; step < MAX_BISECTION_STEPS; step++) {
            int count = countAtLeast(probe);
            if (count > maxCount) {
                low = probe;
            } else if (count >= minCount || step == 0) {
                return probe;
            } else {
                high = probe;
            }
            probe = (low + high) / 2;
        }
        return low;
    }

    /** Writes the indexes of the bounds that reach {@code threshold}, and returns their count. */
    public int collectAtLeast(float threshold, int[] indexes) {
        int count = 0;
        for (int offset = 0; offset < size; offset += Long.SIZE) {
            long mask = compareValues(offset, threshold);
            int position = count;
            count += Long.bitCount(mask);
            // Nearly every mask takes one iteration, so the exit is predictable.
            do {
                for (int i = 0; i < INDEX_PADDING; i++) {
                    indexes[position++] = offset + Long.numberOfTrailingZeros(mask);
                    mask &= mask - 1;
                }
            } while (mask != 0);
        }
        return count;
    }

    private int countAtLeast(float threshold) {
        int count = 0;
        for (int offset = 0; offset < size; offset += Long.SIZE) {
            count += Long.bitCount(compareValues(offset, threshold));
        }
        return count;
    }

    /** Returns one bit for each of 64 values, which is set if the value reaches {@code threshold}. */
    private long compareValues(int offset, float threshold) {
        long mask = 0;
        for (int i = 0; i < Long.SIZE; i += Species.FLOATS.length()) {
            long lanes = FloatVector.fromArray(Species.FLOATS, values, offset + i)
                    .compare(VectorOperators.GE, threshold)
                    .toLong();
            mask |= lanes << i;
        }
        return mask;
    }
}
