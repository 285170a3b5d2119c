package io.relaymem.engine.vector;

import static io.relaymem.engine.vector.VectorBlock.FLOATS;

import jdk.incubator.vector.FloatVector;
import jdk.incubator.vector.VectorOperators;

/** Selects candidates by the upper bounds of their scores. Each {@code length} is a multiple of the block size. */
public final class UpperBounds {
    /** A threshold that every lane reaches unless it is excluded. */
    public static final float MIN_THRESHOLD = -1.5f;

    private static final float MAX_THRESHOLD = 1.5f;
    private static final int GROUPS_PER_CANDIDATE = 8;
    private static final int MAX_BISECTION_STEPS = 20;

    private UpperBounds() {}

    /**
     * Returns a threshold that slightly more than {@code count} bounds reach, or {@code minThreshold} if few enough
     * reach that. Bisection with SIMD counting has none of the mispredicted branches of a selection heap.
     */
    public static float findThreshold(float[] bounds, int length, float minThreshold, int count, float[] maxima) {
        // Few of the best bounds share a group, so the groups' maxima give nearly the same threshold.
        int groupCount = Math.min(
                length, Math.ceilDiv(count * GROUPS_PER_CANDIDATE, VectorBlock.LANE_COUNT) * VectorBlock.LANE_COUNT);
        for (int group = 0; group < groupCount; group += FLOATS.length()) {
            computeMaxima(bounds, length, group, groupCount, maxima);
        }
        return bisectThreshold(maxima, groupCount, minThreshold, count);
    }

    private static void computeMaxima(float[] bounds, int length, int firstGroup, int groupCount, float[] maxima) {
        FloatVector.fromArray(FLOATS, bounds, firstGroup).intoArray(maxima, firstGroup);
        // The maximum passes through the array: without type speculation, a vector carried between iterations is boxed.
        for (int offset = firstGroup + groupCount; offset < length; offset += groupCount) {
            FloatVector.fromArray(FLOATS, bounds, offset)
                    .max(FloatVector.fromArray(FLOATS, maxima, firstGroup))
                    .intoArray(maxima, firstGroup);
        }
    }

    private static float bisectThreshold(float[] bounds, int length, float minThreshold, int count) {
        float low = minThreshold;
        float high = MAX_THRESHOLD;
        int countAtLow = countAtLeast(bounds, length, low);
        for (int step = 0; step < MAX_BISECTION_STEPS && countAtLow > count + count / 4 + 1; step++) {
            float middle = (low + high) / 2;
            int countAtMiddle = countAtLeast(bounds, length, middle);
            if (countAtMiddle >= count) {
                low = middle;
                countAtLow = countAtMiddle;
            } else {
                high = middle;
            }
        }
        return low;
    }

    /** Writes the indexes of the bounds that reach {@code threshold}, excludes those bounds, and returns their count. */
    public static int extractAtLeast(float[] bounds, int length, float threshold, int[] indexes) {
        int count = 0;
        for (int offset = 0; offset < length; offset += FLOATS.length()) {
            long lanes = FloatVector.fromArray(FLOATS, bounds, offset)
                    .compare(VectorOperators.GE, threshold)
                    .toLong();
            for (; lanes != 0; lanes &= lanes - 1) {
                int index = offset + Long.numberOfTrailingZeros(lanes);
                bounds[index] = VectorBlock.EXCLUDED;
                indexes[count++] = index;
            }
        }
        return count;
    }

    private static int countAtLeast(float[] bounds, int length, float threshold) {
        int count = 0;
        for (int offset = 0; offset < length; offset += FLOATS.length()) {
            count += FloatVector.fromArray(FLOATS, bounds, offset)
                    .compare(VectorOperators.GE, threshold)
                    .trueCount();
        }
        return count;
    }
}
