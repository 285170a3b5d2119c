package io.relaymem.engine.vector;

import static io.relaymem.engine.vector.VectorBlock.CODE_BITS;
import static io.relaymem.engine.vector.VectorBlock.CODE_OFFSET;
import static io.relaymem.engine.vector.VectorBlock.GROUP_SIZE;

import java.util.Arrays;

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

    /** Exceeds the relative error of the float32 operations on the residuals' product and its error bound. */
    private static final double FLOAT_ERROR = 1e-5;

    /** Keeps the unit a normal float32 if the residual is zero or nearly so. */
    private static final double MIN_SQUARED_NORM = 0x1p-60;

    private static final int CODES_PER_SHORT = Short.SIZE / CODE_BITS;

    /** The weights of 16 components. */
    static final class Group {
        /** For each of two rows and four shifts, the multipliers of a word's halves; then the initial sums. */
        final int[] coarseWeights = new int[2 * CODES_PER_SHORT + 1];

        /** For each shift, four weights in descending 16-bit positions; then the initial sum. */
        final long[] fineWeights = new long[CODES_PER_SHORT + 1];
    }

    private final Projection projection;
    private final Group[] groups;
    private final int[] weights;
    private float coefficient;
    private float unit;
    private float errorFactor;

    QueryWeights(int dimension) {
        projection = new Projection(dimension);
        groups = new Group[VectorBlock.getGroupCount(dimension)];
        weights = new int[groups.length * GROUP_SIZE];
        Arrays.setAll(groups, _ -> new Group());
    }

    void setVector(float[] vector, long axisAddress) {
        projection.projectVector(vector, axisAddress);
        double[] residual = projection.getResidual();
        double exactUnit = findMaxGroupNorm(residual) / MAX_GROUP_NORM;
        double roundingError = exactUnit * roundWeights(residual, 1 / exactUnit);
        double norm = projection.getResidualNorm();
        coefficient = (float) projection.getCoefficient();
        unit = (float) exactUnit;
        errorFactor = Math.nextUp((float) Math.max(norm, (roundingError + FLOAT_ERROR * norm) / ROUNDING_ALLOWANCE));
        for (int group = 0; group < groups.length; group++) {
            arrangeCoarseWeights(group * GROUP_SIZE, groups[group].coarseWeights);
            arrangeFineWeights(group * GROUP_SIZE, groups[group].fineWeights);
        }
    }

    Group[] getGroups() {
        return groups;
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

    private static double findMaxGroupNorm(double[] residual) {
        double maxSquares = MIN_SQUARED_NORM;
        for (int first = 0; first < residual.length; first += GROUP_SIZE) {
            double squares = 0;
            for (int i = 0; i < GROUP_SIZE; i++) {
                squares += residual[first + i] * residual[first + i];
            }
            maxSquares = Math.max(maxSquares, squares);
        }
        return Math.sqrt(maxSquares);
    }

    /** Returns the norm of the rounding error. */
    private double roundWeights(double[] residual, double multiplier) {
        double squaredError = 0;
        for (int i = 0; i < residual.length; i++) {
            double exact = residual[i] * multiplier;
            int weight = VectorQuantizer.roundToInt(exact);
            weights[i] = weight;
            squaredError += (exact - weight) * (exact - weight);
        }
        return Math.sqrt(squaredError);
    }

    private void arrangeCoarseWeights(int first, int[] target) {
        int lowSum = 0;
        int highSum = 0;
        for (int row = 0; row < 2; row++) {
            int previousLow = 0;
            int previousHigh = 0;
            for (int j = 0; j < CODES_PER_SHORT; j++) {
                int low = weights[first + 2 * row * CODES_PER_SHORT + j];
                int high = weights[first + (2 * row + 1) * CODES_PER_SHORT + j];
                target[row * CODES_PER_SHORT + j] =
                        packHalves(low - (previousLow << CODE_BITS), high - (previousHigh << CODE_BITS));
                previousLow = low;
                previousHigh = high;
                lowSum += low;
                highSum += high;
            }
        }
        target[2 * CODES_PER_SHORT] = packHalves(0x8000 - CODE_OFFSET * lowSum, 0x8000 - CODE_OFFSET * highSum);
    }

    private void arrangeFineWeights(int first, long[] target) {
        long sum = 0;
        for (int j = 0; j < CODES_PER_SHORT; j++) {
            long packed = 0;
            for (int i = 0; i < GROUP_SIZE; i += CODES_PER_SHORT) {
                packed = (packed << Short.SIZE) + weights[first + i + j];
            }
            target[j] = packed;
            sum += packed;
        }
        // The constant makes the shift that extracts the highest 16 bits round to nearest.
        target[CODES_PER_SHORT] = (1L << 47) - CODE_OFFSET * 0x0001_0001_0001_0001L * sum;
    }

    private static int packHalves(int low, int high) {
        return (low & 0xFFFF) | (high << Short.SIZE);
    }
}
