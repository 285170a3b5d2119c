package io.relaymem.engine.vector;

import static io.relaymem.engine.vector.VectorBlock.CODE_BITS;
import static io.relaymem.engine.vector.VectorBlock.CODE_OFFSET;
import static io.relaymem.engine.vector.VectorBlock.GROUP_SIZE;

/**
 * A query's {@link Projection}, with the residual rounded to integer weights and arranged for both passes of a search.
 * One thread reuses an instance.
 *
 * <p>The first pass does not mask the four codes of a 16-bit value w. Code j equals {@code (w >> 4j) - 16 * (w >> (4j +
 * 4))}, so it multiplies {@code w >> 4j} by {@code weight[j] - 16 * weight[j - 1]}, which is exact modulo 2^16.
 */
public final class QueryWeights {
    /** The share of a decoded vector's norm that its error bound reserves for the rounding of the weights. */
    static final double ROUNDING_ALLOWANCE = 0.002;

    /** Rounding adds at most 2, and a group's code values have a norm of at most 32, so their product fits 16 bits. */
    private static final double MAX_GROUP_NORM = 1020;

    /** Keeps the unit a normal float32 if the residual is zero or nearly so. */
    private static final float MIN_SQUARED_NORM = 0x1p-60f;

    private static final int CODES_PER_SHORT = Short.SIZE / CODE_BITS;

    static final int COARSE_WEIGHTS_PER_GROUP = 2 * CODES_PER_SHORT + 1;
    static final int FINE_WEIGHTS_PER_GROUP = CODES_PER_SHORT + 1;

    /** For each group: for each of two rows and four shifts, the multipliers of a word's halves; then the initial sums. */
    private final int[] coarseWeights;

    /** For each group: for each shift, four weights in descending 16-bit positions; then the initial sum. */
    private final long[] fineWeights;

    private final int[] laneSums = new int[VectorBlock.LANE_COUNT];
    private final VectorMath math = new VectorMath();
    private final Projection projection;
    private final int groupCount;
    private final int[] weights;
    private float coefficient;
    private float unit;
    private float errorFactor;

    QueryWeights(int dimension) {
        projection = new Projection(dimension);
        groupCount = VectorBlock.getGroupCount(dimension);
        weights = new int[groupCount * GROUP_SIZE];
        coarseWeights = new int[groupCount * COARSE_WEIGHTS_PER_GROUP];
        fineWeights = new long[groupCount * FINE_WEIGHTS_PER_GROUP];
    }

    void setVector(float[] vector, long axisAddress) {
        projection.projectVector(vector, axisAddress);
        float[] residual = projection.getResidual();
        unit = (float) (findMaxGroupNorm(residual) / MAX_GROUP_NORM);
        double roundingError = math.roundValues(residual, 1 / unit, weights) * unit;
        double norm = projection.getResidualNorm();
        coefficient = projection.getCoefficient();
        errorFactor = Math.nextUp(
                (float) Math.max(norm, (roundingError + Projection.FLOAT_ERROR * norm) / ROUNDING_ALLOWANCE));
        for (int group = 0; group < groupCount; group++) {
            arrangeCoarseWeights(group * GROUP_SIZE, group * COARSE_WEIGHTS_PER_GROUP);
            arrangeFineWeights(group * GROUP_SIZE, group * FINE_WEIGHTS_PER_GROUP);
        }
    }

    /** Returns this thread's accumulators for the first pass. */
    int[] getLaneSums() {
        return laneSums;
    }

    int getGroupCount() {
        return groupCount;
    }

    int getCoarseWeight(long index) {
        return UncheckedArrays.getInt(coarseWeights, index);
    }

    long getFineWeight(long index) {
        return UncheckedArrays.getLong(fineWeights, index);
    }

    float getCoefficient() {
        return coefficient;
    }

    /** Returns the value of a weight of 1. */
    float getUnit() {
        return unit;
    }

    /** Returns at least the residual's norm, and at least its rounding error over {@link #ROUNDING_ALLOWANCE}. */
    float getErrorFactor() {
        return errorFactor;
    }

    private static double findMaxGroupNorm(float[] residual) {
        float maxSquares = MIN_SQUARED_NORM;
        for (int first = 0; first < residual.length; first += GROUP_SIZE) {
            float squares = 0;
            for (int i = 0; i < GROUP_SIZE; i++) {
                squares += residual[first + i] * residual[first + i];
            }
            maxSquares = Math.max(maxSquares, squares);
        }
        return Math.sqrt(maxSquares);
    }

    private void arrangeCoarseWeights(int first, int offset) {
        int lowSum = 0;
        int highSum = 0;
        for (int row = 0; row < 2; row++) {
            int previousLow = 0;
            int previousHigh = 0;
            for (int j = 0; j < CODES_PER_SHORT; j++) {
                int low = weights[first + 2 * row * CODES_PER_SHORT + j];
                int high = weights[first + (2 * row + 1) * CODES_PER_SHORT + j];
                coarseWeights[offset + row * CODES_PER_SHORT + j] =
                        packHalves(low - (previousLow << CODE_BITS), high - (previousHigh << CODE_BITS));
                previousLow = low;
                previousHigh = high;
                lowSum += low;
                highSum += high;
            }
        }
        coarseWeights[offset + 2 * CODES_PER_SHORT] =
                packHalves(0x8000 - CODE_OFFSET * lowSum, 0x8000 - CODE_OFFSET * highSum);
    }

    private void arrangeFineWeights(int first, int offset) {
        long sum = 0;
        for (int j = 0; j < CODES_PER_SHORT; j++) {
            long packed = 0;
            for (int i = 0; i < GROUP_SIZE; i += CODES_PER_SHORT) {
                packed = (packed << Short.SIZE) + weights[first + i + j];
            }
            fineWeights[offset + j] = packed;
            sum += packed;
        }
        // The constant makes the shift that extracts the highest 16 bits round to nearest.
        fineWeights[offset + CODES_PER_SHORT] = (1L << 47) - CODE_OFFSET * 0x0001_0001_0001_0001L * sum;
    }

    private static int packHalves(int low, int high) {
        return (low & 0xFFFF) | (high << Short.SIZE);
    }
}
