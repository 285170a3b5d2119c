package io.relaymem.engine.vector;

import static io.relaymem.engine.offheap.NativeMemory.getUnsigned48;
import static io.relaymem.engine.offheap.NativeMemory.getUnsignedShort;
import static io.relaymem.engine.offheap.NativeMemory.putLong;
import static io.relaymem.engine.offheap.NativeMemory.putShort;
import static io.relaymem.engine.offheap.NativeMemory.putUnsigned48;

/**
 * The layout of one vector's entry for the second pass of a search, which tightens the bound of a {@link VectorBlock}
 * about twelvefold. The entry is contiguous, because few vectors reach this pass: the record's address, the amount by which
 * the error bound shrinks as a bfloat16, and four more bits of each component.
 */
public final class FineCodes {
    static final int CODES = 8;

    private static final int RECORD = 0;
    private static final int ERROR_REDUCTION = 6;

    private FineCodes() {}

    public static int getByteCount(int dimension) {
        return CODES + VectorBlock.getCodeBytes(dimension);
    }

    public static long getRecord(long entry) {
        return getUnsigned48(entry + RECORD);
    }

    public static void putRecord(long entry, long record) {
        putUnsigned48(entry + RECORD, record);
    }

    /**
     * Returns a tighter upper bound of the score than {@code coarseBound}, which is that of {@code column}. {@code sum} is
     * from {@link QueryWeights#computeFineSums}.
     */
    public static float refineBound(long entry, long column, QueryWeights query, int sum, float coarseBound) {
        float product = sum * VectorBlock.getScale(column) * query.getUnit();
        return coarseBound + (product - getErrorReduction(entry) * query.getErrorFactor());
    }

    /** Returns by how much {@link #refineBound} exceeds the best estimate of the score. */
    public static float computeMargin(long entry, long column, QueryWeights query) {
        return (VectorBlock.getErrorBound(column) - getErrorReduction(entry)) * query.getErrorFactor()
                + VectorBlock.computeSquaredResidualNorm(column) * query.getRoundingFactor()
                + query.getMargin();
    }

    /** Stores the non-negative {@code reduction}, rounded down. */
    static void putErrorReduction(long entry, float reduction) {
        putShort(entry + ERROR_REDUCTION, Float.floatToRawIntBits(reduction) >>> Short.SIZE);
    }

    static void putCodes(long entry, int group, long codes) {
        putLong(entry + CODES + (long) group * Long.BYTES, codes);
    }

    private static float getErrorReduction(long entry) {
        return Float.intBitsToFloat(getUnsignedShort(entry + ERROR_REDUCTION) << Short.SIZE);
    }
}
