package io.relaymem.engine.vector;

import static io.relaymem.engine.offheap.NativeMemory.copyFloats;
import static io.relaymem.engine.offheap.NativeMemory.putInt;
import static io.relaymem.engine.vector.VectorBlock.CODE_BITS;
import static io.relaymem.engine.vector.VectorBlock.CODE_OFFSET;
import static io.relaymem.engine.vector.VectorBlock.GROUP_SIZE;

import org.agrona.UnsafeApi;

/**
 * Encodes each component of a vector's residual as {@code (16 * coarse + fine) * scale}, into a {@link VectorBlock} and its
 * {@link FineCodes}. It uses no Vector API, so that a JVM that has just started applies writes quickly; its loops are
 * simple enough for the compiler to vectorize. One thread reuses an instance.
 */
public final class VectorQuantizer {
    /** The largest magnitude, in units of the scale, that rounds to a coarse value of 7. */
    private static final double MAX_VALUE = 119;

    // Components are converted to fixed point: the coarse code, the fine code, and a fraction. With this fraction, the
    // squared errors of 4,096 components fit an int.
    private static final int FINE_SHIFT = 6;
    private static final int COARSE_SHIFT = FINE_SHIFT + CODE_BITS;

    // The bits below each code, and all bits, of a component that is exactly 0.
    private static final int FINE_BIAS = 1 << (FINE_SHIFT - 1);
    private static final int COARSE_BIAS = (CODE_OFFSET << FINE_SHIFT) + FINE_BIAS;
    private static final int ZERO = (CODE_OFFSET << COARSE_SHIFT) + COARSE_BIAS;

    /** Adding this to a component makes it positive, so that a cast rounds it to its fixed-point form. */
    private static final float ROUNDING_ADDEND = ZERO + 0.5f;

    /** The conversion to fixed point, with the float32 roundings before it, changes a component by less than this. */
    private static final double MAX_CONVERSION_ERROR = 0.51;

    /** Keeps the scale a normal float32 if the residual is zero or nearly so. */
    private static final float MIN_MAGNITUDE = 0x1p-30f;

    private static final int WORD_COUNT = Long.BYTES / Short.BYTES;
    private static final long WORD_CODE_MASK = 0x000F_000F_000F_000FL;
    private static final long INT_ARRAY_OFFSET = UnsafeApi.arrayBaseOffset(int[].class);

    private static final ThreadLocal<VectorQuantizer> CURRENT = ThreadLocal.withInitial(() -> new VectorQuantizer(0));

    private final float[] vector;
    private final int[] values;
    private final Projection projection;
    private int coarseSquaredError;
    private int fineSquaredError;

    public VectorQuantizer(int dimension) {
        vector = new float[dimension];
        values = new int[VectorBlock.getGroupCount(dimension) * GROUP_SIZE];
        projection = new Projection(dimension);
    }

    /** An instance for each partition would have its arrays in another core's cache, or in none. */
    public static VectorQuantizer getForCurrentThread(int dimension) {
        VectorQuantizer quantizer = CURRENT.get();
        if (quantizer.vector.length != dimension) {
            quantizer = new VectorQuantizer(dimension);
            CURRENT.set(quantizer);
        }
        return quantizer;
    }

    /** Quantizes the float32 vector at {@code vectorAddress}, relative to the one at {@code axisAddress}. */
    public void encodeVector(long vectorAddress, long axisAddress, long block, int lane, long fineEntry) {
        copyFloats(vectorAddress, vector);
        projection.projectVector(vector, axisAddress);
        float scale = roundUpToBfloat16(findMaxMagnitude(projection.getResidual()) / MAX_VALUE);
        convertToFixedPoint(projection.getResidual(), (1 << FINE_SHIFT) / scale, values);
        sumSquaredErrors(values);
        packCodes(VectorBlock.getCodes(block, lane, vector.length), fineEntry);
        long column = VectorBlock.getColumn(block, lane);
        float coarseBound = roundUpToBfloat16(computeErrorBound(coarseSquaredError, scale));
        VectorBlock.putFactors(column, scale, coarseBound);
        VectorBlock.putCoefficient(column, (float) projection.getCoefficient());
        // No component's fine error exceeds its coarse error.
        FineCodes.putErrorReduction(fineEntry, (float) (coarseBound - computeErrorBound(fineSquaredError, scale)));
    }

    private static void convertToFixedPoint(float[] residual, float multiplier, int[] values) {
        int length = Math.min(residual.length, values.length);
        for (int i = 0; i < length; i++) {
            values[i] = (int) (residual[i] * multiplier + ROUNDING_ADDEND);
        }
    }

    private void sumSquaredErrors(int[] fixedPointValues) {
        int coarseSquares = 0;
        int fineSquares = 0;
        for (int value : fixedPointValues) {
            int coarseError = (value & ((1 << COARSE_SHIFT) - 1)) - COARSE_BIAS;
            int fineError = (value & ((1 << FINE_SHIFT) - 1)) - FINE_BIAS;
            coarseSquares += coarseError * coarseError;
            fineSquares += fineError * fineError;
        }
        coarseSquaredError = coarseSquares;
        fineSquaredError = fineSquares;
    }

    /** Reads four values at a time, one for each word of a group. */
    private void packCodes(long codesAddress, long fineEntry) {
        long stride = VectorBlock.getWordStride(vector.length);
        for (int group = 0; group < values.length / GROUP_SIZE; group++) {
            long coarseCodes = 0;
            long fineCodes = 0;
            for (int position = 0; position < Short.SIZE / CODE_BITS; position++) {
                int first = group * GROUP_SIZE + position * WORD_COUNT;
                long words = readWordPair(first) | (readWordPair(first + 2) << Integer.SIZE);
                coarseCodes |= ((words >>> COARSE_SHIFT) & WORD_CODE_MASK) << (position * CODE_BITS);
                fineCodes |= ((words >>> FINE_SHIFT) & WORD_CODE_MASK) << (position * CODE_BITS);
            }
            putInt(codesAddress + 2 * stride * group, (int) coarseCodes);
            putInt(codesAddress + 2 * stride * group + stride, (int) (coarseCodes >>> Integer.SIZE));
            FineCodes.putCodes(fineEntry, group, fineCodes);
        }
    }

    /** Returns two adjacent values as 16-bit words. */
    private long readWordPair(int index) {
        long pair = UnsafeApi.getLong(values, INT_ARRAY_OFFSET + (long) index * Integer.BYTES);
        return Integer.toUnsignedLong((int) (pair | (pair >>> Short.SIZE)));
    }

    private double computeErrorBound(int squaredError, double scale) {
        return (Math.sqrt(squaredError) + MAX_CONVERSION_ERROR * Math.sqrt(vector.length)) * scale / (1 << FINE_SHIFT);
    }

    private static float findMaxMagnitude(float[] residual) {
        float maxMagnitude = MIN_MAGNITUDE;
        for (float component : residual) {
            maxMagnitude = Math.max(maxMagnitude, Math.abs(component));
        }
        return maxMagnitude;
    }

    /** Returns a bfloat16 value that is greater than the positive {@code value}. */
    private static float roundUpToBfloat16(double value) {
        return Float.intBitsToFloat(
                (Float.floatToRawIntBits((float) value) + (1 << Short.SIZE)) & VectorBlock.BFLOAT16_MASK);
    }
}
