package io.relaymem.engine.vector;

import static io.relaymem.engine.vector.VectorBlock.CODE_BITS;
import static io.relaymem.engine.vector.VectorBlock.CODE_OFFSET;
import static io.relaymem.engine.vector.VectorBlock.GROUP_SIZE;

import java.util.Objects;
import org.agrona.UnsafeApi;

/**
 * A query's {@link Projection}, with the residual rounded to integer weights and arranged for both passes of a search.
 * One thread reuses an instance.
 *
 * <p>Both passes mask the codes to one in every 16 bits, and multiply them by weights that are packed in the opposite
 * order. The top 16 bits of the result then hold the sum of the matching products, or one less if the lower bits borrow.
 */
public final class QueryWeights {
    /** The share of a decoded vector's norm that its error bound reserves for the rounding of the weights. */
    static final double ROUNDING_ALLOWANCE = 0.002;

    /** Rounding adds at most 2, and 8 codes or 16 code values have a norm below 43, so their product fits 16 bits. */
    private static final double MAX_GROUP_NORM = 760;

    /** Exceeds the relative error of the float32 operations on the residuals' product and its error bound. */
    private static final double FLOAT_ERROR = 1e-5;

    /** Keeps the unit a normal float32 if the residual is zero or nearly so. */
    private static final double MIN_SQUARED_NORM = 0x1p-60;

    private static final int CODES_PER_SHORT = Short.SIZE / CODE_BITS;

    private static final long LONG_ARRAY_OFFSET = UnsafeApi.arrayBaseOffset(long[].class);

    static final int FINE_WEIGHTS_PER_GROUP = CODES_PER_SHORT + 1;

    /** For each row and shift, two weights in descending 16-bit positions. */
    private final int[] coarseWeights;

    /** For each group: for each shift, four weights in descending 16-bit positions; then the initial sum. */
    private final long[] fineWeights;

    private final Projection projection;
    private final int groupCount;
    private final boolean usesFineRows;
    private final int[] weights;
    private float coefficient;
    private float unit;
    private int initialSum;
    private float errorFactor;

    QueryWeights(int dimension) {
        projection = new Projection(dimension);
        groupCount = VectorBlock.getGroupCount(dimension);
        usesFineRows = VectorBlock.hasFineRows(dimension);
        weights = new int[groupCount * GROUP_SIZE];
        coarseWeights = new int[weights.length / 2];
        fineWeights = new long[groupCount * FINE_WEIGHTS_PER_GROUP];
    }

    void setVector(float[] vector, long axisAddress) {
        projection.projectVector(vector, axisAddress);
        double[] residual = projection.getResidual();
        unit = (float) (findMaxGroupNorm(residual) / MAX_GROUP_NORM);
        double roundingError = roundWeights(residual, 1.0 / unit) * unit;
        double norm = projection.getResidualNorm();
        coefficient = (float) projection.getCoefficient();
        errorFactor = Math.nextUp((float) Math.max(norm, (roundingError + FLOAT_ERROR * norm) / ROUNDING_ALLOWANCE));
        arrangeCoarseWeights();
        for (int group = 0; group < groupCount; group++) {
            arrangeFineWeights(group * GROUP_SIZE, group * FINE_WEIGHTS_PER_GROUP);
        }
    }

    boolean usesFineRows() {
        return usesFineRows;
    }

    int getGroupCount() {
        return groupCount;
    }

    /** Returns what cancels the codes' offsets in the first pass, plus one for each row that may borrow. */
    int getInitialSum() {
        return initialSum;
    }

    int[] getCoarseWeights() {
        return coarseWeights;
    }

    /** The index is not checked, because the checks would be a third of the second pass's instructions. */
    long getFineWeight(long index) {
        return UnsafeApi.getLong(Objects.requireNonNull(fineWeights), LONG_ARRAY_OFFSET + index * Long.BYTES);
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
        int[] rounded = weights;
        double squaredError = 0;
        for (int i = 0; i < residual.length; i++) {
            double exact = residual[i] * multiplier;
            rounded[i] = VectorQuantizer.roundToInt(exact);
            double error = exact - Math.rint(exact);
            squaredError += error * error;
        }
        return Math.sqrt(squaredError);
    }

    private void arrangeCoarseWeights() {
        int sum = 0;
        for (int i = 0; i < coarseWeights.length; i++) {
            int component = i + (i & -CODES_PER_SHORT);
            coarseWeights[i] = (weights[component] << Short.SIZE) + weights[component + CODES_PER_SHORT];
            sum += weights[component] + weights[component + CODES_PER_SHORT];
        }
        initialSum = coarseWeights.length / CODES_PER_SHORT - CODE_OFFSET * sum;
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
}
