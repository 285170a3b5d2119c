package io.relaymem.engine.vector;

import static io.relaymem.engine.offheap.NativeMemory.ADDRESS_SPACE;
import static io.relaymem.engine.offheap.NativeMemory.getInt;
import static io.relaymem.engine.offheap.NativeMemory.putInt;
import static io.relaymem.engine.vector.Species.FLOATS;
import static io.relaymem.engine.vector.Species.INTS;
import static java.nio.ByteOrder.LITTLE_ENDIAN;
import static jdk.incubator.vector.VectorOperators.ASHR;
import static jdk.incubator.vector.VectorOperators.I2F;
import static jdk.incubator.vector.VectorOperators.LSHL;
import static jdk.incubator.vector.VectorOperators.LSHR;

import jdk.incubator.vector.FloatVector;
import jdk.incubator.vector.IntVector;
import jdk.incubator.vector.ShortVector;

/**
 * The coarse codes of 16 unit vectors, and the first pass of a search, which computes an upper bound of each score.
 *
 * <p>A block consists of rows of one 32-bit word per vector, so each SIMD lane accumulates its own vector and no
 * horizontal reduction is needed. Row 0 holds the scale and the error bound as two bfloat16 values, row 1 the coefficient
 * of the {@link Projection}, and each further row eight 4-bit codes of its residual, the first in the lowest bits.
 *
 * <p>With the query split into coefficient b and residual p, and the vector into a and r, the score is {@code a * b +
 * p.r}. For the decoded residual d and the rounded query residual q, the Cauchy-Schwarz inequality gives {@code p.r <=
 * q.d + |p| * |r - d| + |p - q| * |d|}. The stored error bound times {@link QueryWeights#getErrorFactor} exceeds the last
 * two terms. If vectors are near-duplicates of the axis, both factors are small, so the bound still separates them.
 */
public final class VectorBlock {
    public static final int LANE_COUNT = 16;

    /** The upper bound of a lane that is not a candidate. */
    public static final float EXCLUDED = Float.NEGATIVE_INFINITY;

    static final int CODE_BITS = 4;

    /** A code is its value plus this offset. */
    static final int CODE_OFFSET = 8;

    /** Components are padded with zeros to whole groups, whose codes fill 64 bits. */
    static final int GROUP_SIZE = Long.SIZE / CODE_BITS;

    static final int BFLOAT16_MASK = 0xFFFF0000;

    private static final int CODE_PAIR_MASK = 0x000F_000F;
private static final long ROW_BYTES = (long) LANE_COUNT * Integer.BYTES;
    private static final long FACTOR_ROW = 0;
    private static final long COEFFICIENT_ROW = ROW_BYTES;
    private static final long CODE_ROWS = 2 * ROW_BYTES;
    private static final long GROUP_BYTES = 2 * ROW_BYTES;

    /** Covers five roundings by at most 6e-8 (both coefficients and three additions), and that of the score by 5e-8. */
    private static final float ROUNDING_MARGIN = 5e-7f;

    private VectorBlock() {}

    public static int getByteCount(int dimension) {
        return (int) (CODE_ROWS + getGroupCount(dimension) * GROUP_BYTES);
    }

    /** Returns the address of a lane's word in the first row. */
    public static long getColumn(long block, int lane) {
        return block + (long) lane * Integer.BYTES;
    }

    public static void copyColumn(long source, long target, int dimension) {
        for (long offset = 0; offset < getByteCount(dimension); offset += ROW_BYTES) {
            putInt(target + offset, getInt(source + offset));
        }
    }

    /** Makes the lane's bound {@link #EXCLUDED} for every query. */
    public static void excludeColumn(long column) {
        putFactors(column, 0, EXCLUDED);
    }

    /** Writes an upper bound of each lane's cosine similarity to {@code bounds} at {@code offset}. */
    public static void computeUpperBounds(long block, QueryWeights query, float[] bounds, int offset) {
        for (int lane = 0; lane < LANE_COUNT; lane += INTS.length()) {
            computeLaneSums(getColumn(block, lane), query);
computeLaneBounds(getColumn(block, lane), query, bounds, offset + lane);
        }
    }

    static int getGroupCount(int dimension) {
        return Math.ceilDiv(dimension, GROUP_SIZE);
    }

    /** Returns the value of one unit of a fine code. A unit of a coarse code is 16 times as much. */
    static float getScale(long column) {
        return Float.intBitsToFloat(getInt(column + FACTOR_ROW) & BFLOAT16_MASK);
    }

    static float getErrorBound(long column) {
        return Float.intBitsToFloat(getInt(column + FACTOR_ROW) << Short.SIZE);
    }

    /** Both values are exact in bfloat16. */
    static void putFactors(long column, float scale, float errorBound) {
        putInt(
                column + FACTOR_ROW,
                Float.floatToRawIntBits(scale) | (Float.floatToRawIntBits(errorBound) >>> Short.SIZE));
    }

    static void putCoefficient(long column, float coefficient) {
        putInt(column + COEFFICIENT_ROW, Float.floatToRawIntBits(coefficient));
    }

    static void putCodes(long column, int group, long codes) {
        long row = column + CODE_ROWS + group * GROUP_BYTES;
        putInt(row, (int) codes);
        putInt(row + ROW_BYTES, (int) (codes >>> Integer.SIZE));
    }

    /** Multiplies two codes by two weights at a time, as {@link QueryWeights} describes, and sums into the query's lane sums. */
    private static void computeLaneSums(long column, QueryWeights query) {
        int[] sums = query.getLaneSums();
        IntVector mask = IntVector.broadcast(INTS, CODE_PAIR_MASK);
        IntVector.broadcast(INTS, query.getInitialSum()).intoArray(sums, 0);
        long end = column + CODE_ROWS + query.getGroupCount() * GROUP_BYTES;
        for (long row = column + CODE_ROWS, i = 0; row != end; row += ROW_BYTES, i += 4) {
            IntVector words = IntVector.fromMemorySegment(INTS, ADDRESS_SPACE, row, LITTLE_ENDIAN);
            words.and(mask).mul(query.getCoarseWeight(i))
                    .add(words.lanewise(LSHR, CODE_BITS).and(mask).mul(query.getCoarseWeight(i + 1)))
                    .add(words.lanewise(LSHR, 2 * CODE_BITS).and(mask).mul(query.getCoarseWeight(i + 2)))
                    .add(words.lanewise(LSHR, 3 * CODE_BITS).and(mask).mul(query.getCoarseWeight(i + 3)))
                    .lanewise(ASHR, Short.SIZE)
                    .add(IntVector.fromArray(INTS, sums, 0))
                    .intoArray(sums, 0);
        }
    }

    private static void computeLaneBounds(long column, QueryWeights query, float[] bounds, int offset) {
        IntVector factors = IntVector.fromMemorySegment(INTS, ADDRESS_SPACE, column + FACTOR_ROW, LITTLE_ENDIAN);
        FloatVector scales = factors.and(BFLOAT16_MASK).reinterpretAsFloats().mul(query.getUnit() * (1 << CODE_BITS));
        FloatVector errors =
                factors.lanewise(LSHL, Short.SIZE).reinterpretAsFloats().mul(query.getErrorFactor());
        FloatVector residualBounds = scales.mul(
                        IntVector.fromArray(INTS, query.getLaneSums(), 0).convert(I2F, 0))
                .add(errors)
                .add(ROUNDING_MARGIN);
        FloatVector.fromMemorySegment(FLOATS, ADDRESS_SPACE, column + COEFFICIENT_ROW, LITTLE_ENDIAN)
                .mul(query.getCoefficient())
                .add(residualBounds)
                .intoArray(bounds, offset);
    }
}
