package io.relaymem.engine.vector;

import static io.relaymem.engine.offheap.NativeMemory.getInt;
import static io.relaymem.engine.offheap.NativeMemory.putInt;

/**
 * The layout of the coarse codes of 16 unit vectors, from which the first pass of a search bounds each score.
 *
 * <p>A block starts with two rows of one 32-bit word per vector: the scale and the error bound as two bfloat16 values,
 * and the coefficient of the {@link Projection}. The 4-bit codes of the residuals follow. For few dimensions they are
 * <i>interleaved</i> in further such rows, so that each SIMD lane sums its own vector. For many, each vector's codes are
 * contiguous, so that a search with tags reads only those of its candidates, and a write changes few cache lines.
 *
 * <p>With the query split into coefficient b and residual p, and the vector into a and r, the score is {@code a * b +
 * p.r}. For the decoded residual d and the rounded query residual q, the Cauchy-Schwarz inequality gives {@code p.r <=
 * q.d + |q| * |r - d| + |p - q| * |r|}, where {@code |r|^2 = 1 - a^2} and the stored error bound is at least {@code |r -
 * d|}. If vectors are near-duplicates of the axis, all factors are small, so the bound still separates them.
 */
public final class VectorBlock {
    private static final int LANE_BITS = 4;
    public static final int LANE_COUNT = 1 << LANE_BITS;

    /** The lanes of all blocks that one call of the first pass may get. */
    public static final int MAX_SCANNED_LANE_COUNT = 2048;

    /** The upper bound of a lane that is not a candidate. */
    public static final float EXCLUDED = Float.NEGATIVE_INFINITY;

    static final int CODE_BITS = 4;

    /** A code is its value plus this offset. */
    static final int CODE_OFFSET = 8;

    /**
     * Components are padded with zeros to whole groups, whose codes fill four 16-bit words. The code of a group's
     * component {@code 4 * position + word} lies in that word at bit {@code 4 * position}.
     */
    static final int GROUP_SIZE = Long.SIZE / CODE_BITS;

    static final int BFLOAT16_MASK = 0xFFFF0000;

    static final long ROW_BYTES = (long) LANE_COUNT * Integer.BYTES;
    static final long FACTOR_ROW = 0;
    static final long COEFFICIENT_ROW = ROW_BYTES;
    public static final int HEADER_BYTES = 2 * (int) ROW_BYTES;
    static final long CODES = HEADER_BYTES;

    /** Covers five roundings by at most 6e-8 (both coefficients and three additions), and that of the score by 5e-8. */
    static final float ROUNDING_MARGIN = 5e-7f;

    /** The squared norm of a unit vector, plus the rounding errors of a squared float32 coefficient. */
    static final float MAX_SQUARED_NORM = 1 + 0x1p-22f;

    /** Up to here, adding up the lanes of contiguous codes would take as long as multiplying them. */
    private static final int MAX_INTERLEAVED_DIMENSION = 128;

    private VectorBlock() {}

    public static int getByteCount(int dimension) {
        return HEADER_BYTES + LANE_COUNT * getCodeBytes(dimension);
    }

    /** Returns the size of one vector's coarse codes, and of its fine codes. */
    public static int getCodeBytes(int dimension) {
        return getGroupCount(dimension) * Long.BYTES;
    }

    public static boolean isInterleaved(int dimension) {
        return dimension <= MAX_INTERLEAVED_DIMENSION;
    }

    /** Returns the address of a lane's word in the first row. */
    public static long getColumn(long block, int lane) {
        return block + (long) lane * Integer.BYTES;
    }

    /** Returns the column of lane {@code index}, counted through {@code blocks}. */
    public static long getColumn(long[] blocks, int index) {
        return getColumn(blocks[index >>> LANE_BITS], index & (LANE_COUNT - 1));
    }

    /** Returns the address of the first word of a lane's codes. */
    public static long getCodes(long block, int lane, int dimension) {
        return block + CODES + (long) lane * (isInterleaved(dimension) ? Integer.BYTES : getCodeBytes(dimension));
    }

    public static void copyLane(long sourceBlock, int sourceLane, long targetBlock, int targetLane, int dimension) {
        for (long row = 0; row < CODES; row += ROW_BYTES) {
            putInt(getColumn(targetBlock, targetLane) + row, getInt(getColumn(sourceBlock, sourceLane) + row));
        }
        long source = getCodes(sourceBlock, sourceLane, dimension);
        long target = getCodes(targetBlock, targetLane, dimension);
        long stride = getWordStride(dimension);
        for (long offset = 0; offset < 2L * getGroupCount(dimension) * stride; offset += stride) {
            putInt(target + offset, getInt(source + offset));
        }
    }

    /** Makes all lanes vacant. Unused lanes are computed too, and arbitrary bits could be subnormal numbers, which are slow. */
    public static void initializeBlock(long block) {
        for (int lane = 0; lane < LANE_COUNT; lane++) {
            excludeColumn(getColumn(block, lane));
            putCoefficient(getColumn(block, lane), 0);
        }
    }

    /** Makes the lane's bound {@link #EXCLUDED} for every query. */
    public static void excludeColumn(long column) {
        putFactors(column, 0, EXCLUDED);
    }

    static int getGroupCount(int dimension) {
        return Math.ceilDiv(dimension, GROUP_SIZE);
    }

    /** Returns the distance between two 32-bit words of one vector's codes. */
    static long getWordStride(int dimension) {
        return isInterleaved(dimension) ? ROW_BYTES : Integer.BYTES;
    }

    /** Returns the value of one unit of a fine code. A unit of a coarse code is 16 times as much. */
    static float getScale(long column) {
        return Float.intBitsToFloat(getInt(column + FACTOR_ROW) & BFLOAT16_MASK);
    }

    static float getErrorBound(long column) {
        return Float.intBitsToFloat(getInt(column + FACTOR_ROW) << Short.SIZE);
    }

    /** Returns an upper bound of the squared norm of the lane's residual. */
    static float computeSquaredResidualNorm(long column) {
        float coefficient = Float.intBitsToFloat(getInt(column + COEFFICIENT_ROW));
        return MAX_SQUARED_NORM - coefficient * coefficient;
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
}
