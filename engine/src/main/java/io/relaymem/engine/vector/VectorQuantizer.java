package io.relaymem.engine.vector;

import static io.relaymem.engine.offheap.NativeMemory.copyFloats;
import static io.relaymem.engine.vector.VectorBlock.CODE_BITS;
import static io.relaymem.engine.vector.VectorBlock.GROUP_SIZE;

/**
 * Rounds the residual of a vector's {@link Projection} to the coarse codes of a {@link VectorBlock}, and what remains to
 * its {@link FineCodes}. One thread reuses an instance.
 */
public final class VectorQuantizer {
    /** A magnitude that still rounds to 7. */
    private static final double MAX_COARSE_VALUE = 7.49;

    /** {@link VectorBlock#CODE_OFFSET} in each code. */
    private static final long CODE_OFFSETS = 0x8888_8888_8888_8888L;

    private final VectorMath math = new VectorMath();
    private final int dimension;
    private final float[] vector;
    private final int[] coarseValues;
    private final int[] fineValues;
    private final Projection projection;

    public VectorQuantizer(int dimension) {
        this.dimension = dimension;
        vector = VectorMath.createArray(dimension);
        coarseValues = new int[vector.length];
        fineValues = new int[vector.length];
        projection = new Projection(dimension);
    }

    /** Quantizes the float32 vector at {@code vectorAddress}, relative to the one at {@code axisAddress}. */
    public void encodeVector(long vectorAddress, long axisAddress, long column, long fineEntry) {
        copyFloats(vectorAddress, vector, dimension);
        projection.projectVector(vector, axisAddress);
        float[] residual = projection.getResidual();
        float scale = roundUpToBfloat16(projection.getMaxMagnitude() / MAX_COARSE_VALUE);
        double coarseError = math.roundValues(residual, 1 / scale, coarseValues) * scale;
        double fineError = math.roundValues(residual, FineCodes.UNITS_PER_COARSE_UNIT, fineValues)
                * (scale / FineCodes.UNITS_PER_COARSE_UNIT);
        for (int group = 0; group < vector.length / GROUP_SIZE; group++) {
            VectorBlock.putCodes(column, group, packGroup(coarseValues, group * GROUP_SIZE));
            FineCodes.putCodes(fineEntry, group, packGroup(fineValues, group * GROUP_SIZE));
        }
        float coarseBound = roundUpToBfloat16(computeErrorBound(coarseError));
        VectorBlock.putFactors(column, scale, coarseBound);
        VectorBlock.putCoefficient(column, projection.getCoefficient());
        FineCodes.putErrorReduction(fineEntry, (float) Math.max(0, coarseBound - computeErrorBound(fineError)));
    }

    private static long packGroup(int[] values, int first) {
        long codes = 0;
        for (int i = GROUP_SIZE - 1; i >= 0; i--) {
            codes = (codes << CODE_BITS) + UncheckedArrays.getInt(values, (long) first + i);
        }
        return codes + CODE_OFFSETS;
    }

    private double computeErrorBound(double roundingError) {
        double error = roundingError + Projection.FLOAT_ERROR * projection.getResidualNorm();
        return error + QueryWeights.ROUNDING_ALLOWANCE * (projection.getResidualNorm() + error);
    }

    /** Returns a bfloat16 value that is greater than the positive {@code value}. */
    private static float roundUpToBfloat16(double value) {
        return Float.intBitsToFloat(
                (Float.floatToRawIntBits((float) value) + (1 << Short.SIZE)) & VectorBlock.BFLOAT16_MASK);
    }
}
