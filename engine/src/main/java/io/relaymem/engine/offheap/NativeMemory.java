package io.relaymem.engine.offheap;

import com.dynatrace.hash4j.hashing.ByteAccess;
import com.dynatrace.hash4j.hashing.Hasher64;
import java.lang.foreign.MemorySegment;
import java.util.Objects;
import org.agrona.UnsafeApi;
import org.agrona.concurrent.UnsafeBuffer;

/**
 * Access to native memory by absolute address, on a little-endian CPU. Callers guarantee that an address is allocated.
 *
 * <p>Scalar access does not use {@link MemorySegment}: each such access inlines about twenty methods, which is slow until
 * it is optimized and multiplies the compile time. See journal/engine-native-access.md.
 */
public final class NativeMemory {
    /** The null address. */
    public static final long NULL = 0;

    /** The whole address space. It is a constant, so the JIT compiler removes its liveness and thread checks. */
    public static final MemorySegment ADDRESS_SPACE = MemorySegment.NULL.reinterpret(Long.MAX_VALUE);

    private static final long BYTE_ARRAY_OFFSET = UnsafeApi.arrayBaseOffset(byte[].class);
    private static final long FLOAT_ARRAY_OFFSET = UnsafeApi.arrayBaseOffset(float[].class);

    private static final ByteAccess<MemorySegment> HASH_ACCESS = new ByteAccess<>() {
        @Override
        public byte getByte(MemorySegment unused, long address) {
            return UnsafeApi.getByte(address);
        }

        @Override
        public int getInt(MemorySegment unused, long address) {
            return NativeMemory.getInt(address);
        }

        @Override
        public long getLong(MemorySegment unused, long address) {
            return NativeMemory.getLong(address);
        }
    };

    private NativeMemory() {}

    public static int getUnsignedByte(long address) {
        return UnsafeApi.getByte(address) & 0xFF;
    }

    public static void putByte(long address, int value) {
        UnsafeApi.putByte(address, (byte) value);
    }

    public static int getUnsignedShort(long address) {
        return UnsafeApi.getChar(address);
    }

    public static void putShort(long address, int value) {
        UnsafeApi.putChar(address, (char) value);
    }

    public static int getInt(long address) {
        return UnsafeApi.getInt(address);
    }

    public static void putInt(long address, int value) {
        UnsafeApi.putInt(address, value);
    }

    /** Reads a 48-bit value. The two bytes after it must be readable. */
    public static long getUnsigned48(long address) {
        return getLong(address) & (-1L >>> Short.SIZE);
    }

    public static void putUnsigned48(long address, long value) {
        putInt(address, (int) value);
        putShort(address + Integer.BYTES, (int) (value >>> Integer.SIZE));
    }

    public static long getLong(long address) {
        return UnsafeApi.getLong(address);
    }

    public static void putLong(long address, long value) {
        UnsafeApi.putLong(address, value);
    }

    public static void clearBytes(long address, long length) {
        UnsafeApi.setMemory(address, length, (byte) 0);
    }

    /** Copies between ranges that may overlap. */
    public static void copyBytes(long source, long target, long length) {
        UnsafeApi.copyMemory(source, target, length);
    }

    public static void copyFromArray(byte[] source, int offset, long target, int length) {
        Objects.checkFromIndexSize(offset, length, source.length);
        UnsafeApi.copyMemory(source, BYTE_ARRAY_OFFSET + offset, null, target, length);
    }

    public static void copyFromBuffer(UnsafeBuffer source, long target) {
        UnsafeApi.copyMemory(source.byteArray(), source.addressOffset(), null, target, source.capacity());
    }

    public static void copyToArray(long source, byte[] target, int offset, int length) {
        Objects.checkFromIndexSize(offset, length, target.length);
        UnsafeApi.copyMemory(null, source, target, BYTE_ARRAY_OFFSET + offset, length);
    }

    /** Copies at least 16 bytes if the target has room, which needs no call. The source may end sooner. */
    public static void copyToArrayWithPadding(long source, byte[] target, int offset, int length) {
        if (length <= 2 * Long.BYTES && offset >= 0 && offset <= target.length - 2 * Long.BYTES) {
            UnsafeApi.putLong(target, BYTE_ARRAY_OFFSET + offset, getLong(source));
            UnsafeApi.putLong(target, BYTE_ARRAY_OFFSET + offset + Long.BYTES, getLong(source + Long.BYTES));
        } else {
            copyToArray(source, target, offset, length);
        }
    }

    /** Fills {@code target} with float32 values. */
    public static void copyFloats(long source, float[] target) {
        UnsafeApi.copyMemory(null, source, target, FLOAT_ARRAY_OFFSET, (long) target.length * Float.BYTES);
    }

    public static byte[] readBytes(long address, int length) {
        byte[] bytes = new byte[length];
        copyToArray(address, bytes, 0, length);
        return bytes;
    }

    /** Returns whether a short range, such as an id or a tag, equals {@code expected}. */
    public static boolean equalsBytes(long address, int length, byte[] expected) {
        if (length != expected.length) {
            return false;
        }
        for (int i = 0; i < length; i++) {
            if ((byte) getUnsignedByte(address + i) != expected[i]) {
                return false;
            }
        }
        return true;
    }

    /** Compares two short ranges lexicographically, as unsigned bytes. */
    public static int compareBytes(long left, int leftLength, long right, int rightLength) {
        int commonLength = Math.min(leftLength, rightLength);
        for (int i = 0; i < commonLength; i++) {
            int difference = getUnsignedByte(left + i) - getUnsignedByte(right + i);
            if (difference != 0) {
                return difference;
            }
        }
        return leftLength - rightLength;
    }

    /** Like {@link #compareBytes(long, int, long, int)}, with an array on the right. */
    public static int compareBytes(long left, int leftLength, byte[] right) {
        int commonLength = Math.min(leftLength, right.length);
        for (int i = 0; i < commonLength; i++) {
            int difference = getUnsignedByte(left + i) - Byte.toUnsignedInt(right[i]);
            if (difference != 0) {
                return difference;
            }
        }
        return leftLength - right.length;
    }

    public static long hashBytes(Hasher64 hasher, long address, int length) {
        return hasher.hashBytesToLong(ADDRESS_SPACE, address, length, HASH_ACCESS);
    }
}
