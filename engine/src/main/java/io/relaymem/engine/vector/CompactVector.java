package io.relaymem.engine.vector;

import static io.relaymem.api.vector.VectorEncoding.BLOCK_SIZE;
import static io.relaymem.api.vector.VectorEncoding.INVERSE_NORM;
import static io.relaymem.api.vector.VectorEncoding.SCALES;
import static io.relaymem.api.vector.VectorEncoding.getCodesOffset;
import static io.relaymem.engine.offheap.NativeMemory.getInt;
import static io.relaymem.engine.offheap.NativeMemory.getUnsignedByte;
import static io.relaymem.engine.offheap.NativeMemory.getUnsignedShort;

import io.relaymem.api.vector.VectorEncoding;
import io.relaymem.api.vector.VectorType;

/** Reads a vector in the form of {@link VectorEncoding} from native memory. */
public final class CompactVector {
    private CompactVector() {}

    /** Fills {@code target} with the values of the vector at {@code address}. */
    public static void decodeVector(VectorType type, long address, float[] target) {
        long codes = address + getCodesOffset(type, target.length);
        if (type == VectorType.FLOAT16) {
            float scale = getScale(address, 0);
            for (int i = 0; i < target.length; i++) {
                target[i] = scale * Float.float16ToFloat((short) getUnsignedShort(codes + (long) i * Short.BYTES));
            }
            return;
        }
        for (int start = 0; start < target.length; start += BLOCK_SIZE) {
            float scale = getScale(address, start / BLOCK_SIZE);
            int end = Math.min(target.length, start + BLOCK_SIZE);
            for (int i = start; i < end; i++) {
                target[i] = scale * (byte) getUnsignedByte(codes + i);
            }
        }
    }

    static float getScale(long address, int block) {
        return Float.intBitsToFloat(getInt(address + SCALES + (long) block * Float.BYTES));
    }

    static float getInverseNorm(long address) {
        return Float.intBitsToFloat(getInt(address + INVERSE_NORM));
    }
}
