package io.relaymem.engine.vector;

import static io.relaymem.engine.offheap.NativeMemory.NULL;
import static io.relaymem.engine.offheap.NativeMemory.clearBytes;
import static io.relaymem.engine.offheap.NativeMemory.getInt;
import static io.relaymem.engine.offheap.NativeMemory.getLong;
import static io.relaymem.engine.offheap.NativeMemory.putInt;
import static io.relaymem.engine.offheap.NativeMemory.putLong;
import static io.relaymem.engine.vector.VectorBlock.LANE_COUNT;
import static io.relaymem.engine.vector.VectorBlock.ROW_BYTES;

import org.agrona.UnsafeApi;

/**
 * A growing list of points near one center, each stored as a key and one bit for each component. The estimator is that of RaBitQ
 * (Gao and Long, 2024).
 *
 * <p>For the center c, a point c + r with the signs s of r, and f = r.r / r.s, the product (q - c).r is about f * (q - c).s. So the
 * <i>similarity</i> 1 - |q - c - r|^2 / 2, which is the cosine of unit vectors, is about that of the center, plus f * q.s, plus the
 * bias -r.r / 2 - f * c.s. A block has 16 points: their keys, and then rows of one 32-bit word for each, with the biases, the
 * factors f, and the signs.
 */
public final class SignCodes {
    static final long BIAS_ROW = (long) LANE_COUNT * Long.BYTES;
    static final long FACTOR_ROW = BIAS_ROW + ROW_BYTES;
    static final long SIGN_ROWS = FACTOR_ROW + ROW_BYTES;

    private final long blockBytes;
    private long address = NULL;
    private int blockCapacity;
    private int size;

    /** {@code length} is from {@link Rotation#computeLength}. */
    public SignCodes(int length) {
        blockBytes = SIGN_ROWS + length / Integer.SIZE * ROW_BYTES;
    }

    public static long getKey(long block, int lane) {
        return getLong(block + (long) lane * Long.BYTES);
    }

    public int getSize() {
        return size;
    }

    public int getBlockCount() {
        return Math.ceilDiv(size, LANE_COUNT);
    }

    /** Returns an address that is valid until the next change. */
    public long getBlock(int index) {
        return address + index * blockBytes;
    }

    public long getByteCount() {
        return blockCapacity * blockBytes;
    }

    /** Adds {@code point}, relative to the float32 values at {@code center}. */
    public void addPoint(long key, float[] point, long center) {
        if (size % LANE_COUNT == 0) {
            addBlock();
        }
        long block = getBlock(size / LANE_COUNT);
        long column = VectorBlock.getColumn(block, size % LANE_COUNT);
        float squares = 0;
        float magnitudes = 0;
        float centerProduct = 0;
        for (int row = 0; row < point.length / Integer.SIZE; row++) {
            int negativeBits = 0;
            for (int bit = 0, i = row * Integer.SIZE; bit < Integer.SIZE; bit++, i++) {
                int centerBits = getInt(center + (long) i * Float.BYTES);
                float residual = point[i] - Float.intBitsToFloat(centerBits);
                int signBit = Float.floatToRawIntBits(residual) & Integer.MIN_VALUE;
                negativeBits |= signBit >>> (Integer.SIZE - 1 - bit);
                squares += residual * residual;
                magnitudes += Math.abs(residual);
                centerProduct += Float.intBitsToFloat(centerBits ^ signBit);
            }
            putInt(column + SIGN_ROWS + row * ROW_BYTES, ~negativeBits);
        }
        float factor = magnitudes == 0 ? 0 : squares / magnitudes;
        putInt(column + BIAS_ROW, Float.floatToRawIntBits(-squares / 2 - factor * centerProduct));
        putInt(column + FACTOR_ROW, Float.floatToRawIntBits(factor));
        putLong(block + (long) (size++ % LANE_COUNT) * Long.BYTES, key);
    }

    /** Frees the memory, and leaves the list empty. */
    public void clear() {
        UnsafeApi.freeMemory(address);
        address = NULL;
        blockCapacity = 0;
        size = 0;
    }

    private void addBlock() {
        int index = size / LANE_COUNT;
        if (index == blockCapacity) {
            int capacity = index + 1 + index / 8;
            address = UnsafeApi.reallocateMemory(address, capacity * blockBytes);
            blockCapacity = capacity;
        }
        clearBytes(getBlock(index), blockBytes);
        for (int lane = 0; lane < LANE_COUNT; lane++) {
            putInt(
                    VectorBlock.getColumn(getBlock(index), lane) + BIAS_ROW,
                    Float.floatToRawIntBits(VectorBlock.EXCLUDED));
        }
    }
}
