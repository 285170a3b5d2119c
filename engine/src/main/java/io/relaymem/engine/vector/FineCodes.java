package io.relaymem.engine.vector;

import static io.relaymem.engine.offheap.NativeMemory.getLong;
import static io.relaymem.engine.offheap.NativeMemory.getUnsigned48;
import static io.relaymem.engine.offheap.NativeMemory.getUnsignedShort;
import static io.relaymem.engine.offheap.NativeMemory.putLong;
import static io.relaymem.engine.offheap.NativeMemory.putShort;
import static io.relaymem.engine.offheap.NativeMemory.putUnsigned48;
import static io.relaymem.engine.vector.VectorBlock.CODE_BITS;

/**
 * The layout of one vector's entry for the second pass of a search, which tightens the bound of a {@link VectorBlock}
 * about twelvefold. The entry is contiguous, because few vectors reach this pass: the record's address, the amount by which
 * the error bound shrinks as a bfloat16, and four more bits of each component, unless the block holds them.
 */
public final class FineCodes {

    private static final int RECORD = 0;
    private static final int ERROR_REDUCTION = 6;
    private static final int CODES = 8;
    private static final long CODE_MASK = 0x000F_000F_000F_000FL;

    private FineCodes() {}

    public static int getByteCount(int dimension) {
        return CODES + (VectorBlock.hasFineRows(dimension) ? 0 : VectorBlock.getGroupCount(dimension) * Long.BYTES);
    }

    public static long getRecord(long entry) {
        return getUnsigned48(entry + RECORD);
    }

    public static void putRecord(long entry, long record) {
        putUnsigned48(entry + RECORD, record);
    }

    /** Returns a tighter upper bound of the score than {@code coarseBound}, which is that of {@code column}. */
    public static float refineBound(long entry, long column, QueryWeights query, float coarseBound) {
        if (query.usesFineRows()) {
            return coarseBound;
        }
        float product = computeProduct(entry + CODES, query) * VectorBlock.getScale(column) * query.getUnit();
        return coarseBound + (product - getErrorReduction(entry) * query.getErrorFactor());
    }

    /** Returns by how much {@link #refineBound} exceeds the best estimate of the score. */
    public static float computeMargin(long entry, long column, QueryWeights query) {
        return (VectorBlock.getErrorBound(column) - getErrorReduction(entry)) * query.getErrorFactor()
                + VectorBlock.ROUNDING_MARGIN;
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

    /** Each multiplication of four ascending codes by four descending weights sums their products in its top 16 bits. */
    private static int computeProduct(long codesAddress, QueryWeights query) {
        int product = 0;
        long address = codesAddress;
        long end = address + (long) query.getGroupCount() * Long.BYTES;
        for (long i = 0; address != end; i += QueryWeights.FINE_WEIGHTS_PER_GROUP) {
            long codes = getLong(address);
            long sum = query.getFineWeight(i + 4)
                    + (codes & CODE_MASK) * query.getFineWeight(i)
                    + ((codes >>> CODE_BITS) & CODE_MASK) * query.getFineWeight(i + 1)
                    + ((codes >>> (2 * CODE_BITS)) & CODE_MASK) * query.getFineWeight(i + 2)
                    + ((codes >>> (3 * CODE_BITS)) & CODE_MASK) * query.getFineWeight(i + 3);
            product += (int) (sum >> (Long.SIZE - Short.SIZE));
            address += Long.BYTES;
        }
        return product;
    }
}
