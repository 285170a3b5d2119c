package io.relaymem.engine.vector;

import static io.relaymem.engine.offheap.NativeMemory.copyFloats;
import static io.relaymem.engine.vector.VectorBlock.CODE_BITS;
import static io.relaymem.engine.vector.VectorBlock.CODE_OFFSET;
import static io.relaymem.engine.vector.VectorBlock.GROUP_SIZE;

/**
 * Encodes each component of a vector's residual as {@code (16 * coarse + fine) * scale}, into a {@link VectorBlock} and its
 * {@link FineCodes}. It uses no Vector API, so that a JVM that has just started applies writes quickly. One thread reuses
 * an instance.
 */
public final class VectorQuantizer {
    /** The largest magnitude, in units of the scale, that rounds to a coarse value of 7. */
    private static final double MAX_VALUE = 119;

    // Components are converted to fixed point: the coarse code, the fine code, and a fraction.
    private static final int FINE_SHIFT = 16;
    private static final int COARSE_SHIFT = FINE_SHIFT + CODE_BITS;
    private static final int CODE_MASK = (1 << CODE_BITS) - 1;

    // The bits below each code, and all bits, of a component that is exactly 0.
    private static final int FINE_BIAS = 1 << (FINE_SHIFT - 1);
    private static final int COARSE_BIAS = (CODE_OFFSET << FINE_SHIFT) + FINE_BIAS;
    private static final int ZERO = (CODE_OFFSET << COARSE_SHIFT) + COARSE_BIAS;

    /** Keeps the scale a normal float32 if the residual is zero or nearly so. */
    private static final double MIN_MAGNITUDE = 0x1p-30;

    private final float[] vector;
    private final Projection projection;
    private long coarseSquaredError;
    private long fineSquaredError;

    public VectorQuantizer(int dimension) {
        vector = new float[dimension];
        projection = new Projection(dimension);
    }

    /** Quantizes the float32 vector at {@code vectorAddress}, relative to the one at {@code axisAddress}. */
    public void encodeVector(long vectorAddress, long axisAddress, long column, long fineEntry) {
        copyFloats(vectorAddress, vector);
        projection.projectVector(vector, axisAddress);
        float scale = roundUpToBfloat16(findMaxMagnitude(projection.getResidual()) / MAX_VALUE);
        coarseSquaredError = 0;
        fineSquaredError = 0;
        for (int group = 0; group < VectorBlock.getGroupCount(vector.length); group++) {
            encodeGroup(group, (double) (1 << FINE_SHIFT) / scale, column, fineEntry);
        }
        long blockError = VectorBlock.hasFineRows(vector.length) ? fineSquaredError : coarseSquaredError;
        float blockBound = roundUpToBfloat16(computeErrorBound(blockError, scale));
        VectorBlock.putFactors(column, scale, blockBound);
        VectorBlock.putCoefficient(column, (float) projection.getCoefficient());
        // No component's fine error exceeds its coarse error.
        FineCodes.putErrorReduction(fineEntry, (float) (blockBound - computeErrorBound(fineSquaredError, scale)));
    }

    /** Rounds a value below 2^31 in magnitude by one addition, which leaves the integer in the low bits of the sum. */
    static int roundToInt(double value) {
        return (int) Double.doubleToRawLongBits(value + 0x1.8p52);
    }

    private void encodeGroup(int group, double multiplier, long column, long fineEntry) {
        double[] residual = projection.getResidual();
        long coarseCodes = 0;
        long fineCodes = 0;
        long coarseSquares = 0;
        long fineSquares = 0;
        for (int i = GROUP_SIZE - 1; i >= 0; i--) {
            long bits = roundToInt(residual[group * GROUP_SIZE + i] * multiplier) + (long) ZERO;
            coarseCodes = (coarseCodes << CODE_BITS) | (bits >>> COARSE_SHIFT);
            fineCodes = (fineCodes << CODE_BITS) | ((bits >>> FINE_SHIFT) & CODE_MASK);
            long coarseError = (bits & ((1 << COARSE_SHIFT) - 1)) - COARSE_BIAS;
            long fineError = (bits & ((1 << FINE_SHIFT) - 1)) - FINE_BIAS;
            coarseSquares += coarseError * coarseError;
            fineSquares += fineError * fineError;
        }
        coarseSquaredError += coarseSquares;
        fineSquaredError += fineSquares;
        VectorBlock.putCodes(column, group, coarseCodes);
        if (VectorBlock.hasFineRows(vector.length)) {
            VectorBlock.putCodes(column, VectorBlock.getGroupCount(vector.length) + group, fineCodes);
        } else {
            FineCodes.putCodes(fineEntry, group, fineCodes);
        }
    }

    private double computeErrorBound(long squaredError, double scale) {
        // The conversion to fixed point changed each component by less than 1.
        double error = (Math.sqrt((double) squaredError) + Math.sqrt(vector.length)) * scale / (1 << FINE_SHIFT);
        return error + QueryWeights.ROUNDING_ALLOWANCE * (projection.getResidualNorm() + error);
    }

    private static double findMaxMagnitude(double[] values) {
        // Non-negative doubles order like their bits, and the integer maximum needs no NaN handling.
        long maxBits = Double.doubleToRawLongBits(MIN_MAGNITUDE);
        for (double value : values) {
            maxBits = Math.max(maxBits, Double.doubleToRawLongBits(value) & Long.MAX_VALUE);
        }
        return Double.longBitsToDouble(maxBits);
    }

    /** Returns a bfloat16 value that is greater than the positive {@code value}. */
    private static float roundUpToBfloat16(double value) {
        return Float.intBitsToFloat(
                (Float.floatToRawIntBits((float) value) + (1 << Short.SIZE)) & VectorBlock.BFLOAT16_MASK);
    }
}
