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

import java.util.Arrays;
import jdk.incubator.vector.FloatVector;
import jdk.incubator.vector.IntVector;

/**
 * The coarse codes of 16 unit vectors, and the first pass of a search, which computes an upper bound of each score.
 *
 * <p>A block consists of rows of one 32-bit word per vector, so each SIMD lane accumulates its own vector and no
 * horizontal reduction is needed. Row 0 holds the scale and the error bound as two bfloat16 values, row 1 the coefficient
 * of the {@link Projection}, and each further row eight 4-bit codes of its residual, the first in the lowest bits.
 * For many dimensions, as many rows of fine codes follow, and there is no second pass.
 *
 * <p>With the query split into coefficient b and residual p, and the vector into a and r, the score is {@code a * b +
 * p.r}. For the decoded residual d and the rounded query residual q, the Cauchy-Schwarz inequality gives {@code p.r <=
 * q.d + |p| * |r - d| + |p - q| * |d|}. The stored error bound times {@link QueryWeights#getErrorFactor} exceeds the last
 * two terms. If vectors are near-duplicates of the axis, both factors are small, so the bound still separates them.
 */
public final class VectorBlock {
    private static final int LANE_BITS = 4;
    public static final int LANE_COUNT = 1 << LANE_BITS;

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
    static final float ROUNDING_MARGIN = 5e-7f;

    /** Above this, scores lie so close together that the coarse codes alone exclude too few vectors. */
    private static final int MAX_TWO_PASS_DIMENSION = 128;

    private VectorBlock() {}

    public static int getByteCount(int dimension) {
        return (int) (CODE_ROWS + (hasFineRows(dimension) ? 2L : 1L) * getGroupCount(dimension) * GROUP_BYTES);
    }

    /** Returns the address of a lane's word in the first row. */
    public static long getColumn(long block, int lane) {
        return block + (long) lane * Integer.BYTES;
    }

    /** Returns the column of lane {@code index}, counted through {@code blocks}. */
    public static long getColumn(long[] blocks, int index) {
        return getColumn(blocks[index >>> LANE_BITS], index & (LANE_COUNT - 1));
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

    /** Writes an upper bound of the cosine similarity of each lane of the first {@code blockCount} blocks. */
    public static void computeUpperBounds(
            long[] blocks, int blockCount, QueryWeights query, int[] sums, float[] bounds) {
        int laneCount = blockCount * LANE_COUNT;
        Arrays.fill(sums, 0, laneCount, query.getInitialSum());
        addRows(blocks, laneCount, CODE_ROWS, query, sums);
        if (query.usesFineRows()) {
            for (int i = 0; i < laneCount; i++) {
                sums[i] = (sums[i] << CODE_BITS) + query.getInitialSum();
            }
            addRows(blocks, laneCount, CODE_ROWS + query.getGroupCount() * GROUP_BYTES, query, sums);
        }
        computeLaneBounds(blocks, laneCount, query, sums, bounds);
    }

    static boolean hasFineRows(int dimension) {
        return dimension > MAX_TWO_PASS_DIMENSION;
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

    private static void addRows(long[] blocks, int laneCount, long firstRowOffset, QueryWeights query, int[] sums) {
        for (int row = 0; row < 2 * query.getGroupCount(); row++) {
            computeLaneSums(blocks, laneCount, firstRowOffset, query.getCoarseWeights(), row, sums);
        }
    }

    /** Adds one row's products, as {@link QueryWeights} describes. Going row by row keeps the weights in registers. */
    private static void computeLaneSums(
            long[] blocks, int laneCount, long firstRowOffset, int[] weights, int row, int[] sums) {
        IntVector mask = IntVector.broadcast(INTS, CODE_PAIR_MASK);
        IntVector weights0 = IntVector.broadcast(INTS, weights[4 * row]);
        IntVector weights1 = IntVector.broadcast(INTS, weights[4 * row + 1]);
        IntVector weights2 = IntVector.broadcast(INTS, weights[4 * row + 2]);
        IntVector weights3 = IntVector.broadcast(INTS, weights[4 * row + 3]);
        long rowOffset = firstRowOffset + row * ROW_BYTES;
        for (int i = 0; i < laneCount; i += INTS.length()) {
            long address = getColumn(blocks, i) + rowOffset;
            IntVector words = IntVector.fromMemorySegment(INTS, ADDRESS_SPACE, address, LITTLE_ENDIAN);
            words.and(mask)
                    .mul(weights0)
                    .add(words.lanewise(LSHR, CODE_BITS).and(mask).mul(weights1))
                    .add(words.lanewise(LSHR, 2 * CODE_BITS).and(mask).mul(weights2))
                    .add(words.lanewise(LSHR, 3 * CODE_BITS).and(mask).mul(weights3))
                    .lanewise(ASHR, Short.SIZE)
                    .add(IntVector.fromArray(INTS, sums, i))
                    .intoArray(sums, i);
        }
    }

    private static void computeLaneBounds(
            long[] blocks, int laneCount, QueryWeights query, int[] sums, float[] bounds) {
        FloatVector unit = FloatVector.broadcast(FLOATS, query.getUnit() * (query.usesFineRows() ? 1 : 1 << CODE_BITS));
        FloatVector errorFactor = FloatVector.broadcast(FLOATS, query.getErrorFactor());
        FloatVector coefficient = FloatVector.broadcast(FLOATS, query.getCoefficient());
        for (int i = 0; i < laneCount; i += INTS.length()) {
            long column = getColumn(blocks, i);
            IntVector factors = IntVector.fromMemorySegment(INTS, ADDRESS_SPACE, column + FACTOR_ROW, LITTLE_ENDIAN);
            FloatVector scales =
                    factors.and(BFLOAT16_MASK).reinterpretAsFloats().mul(unit);
            FloatVector errors =
                    factors.lanewise(LSHL, Short.SIZE).reinterpretAsFloats().mul(errorFactor);
            FloatVector products = scales.mul(IntVector.fromArray(INTS, sums, i).convert(I2F, 0));
            FloatVector.fromMemorySegment(FLOATS, ADDRESS_SPACE, column + COEFFICIENT_ROW, LITTLE_ENDIAN)
                    .mul(coefficient)
                    .add(products.add(errors).add(ROUNDING_MARGIN))
                    .intoArray(bounds, i);
        }
    }
}
