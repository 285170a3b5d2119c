package io.relaymem.engine.offheap;

import com.dynatrace.hash4j.hashing.ByteAccess;
import com.dynatrace.hash4j.hashing.Hasher64;
import java.lang.foreign.MemorySegment;
import java.lang.foreign.ValueLayout;
import java.nio.ByteOrder;

/** Little-endian access to native memory by absolute address. Callers guarantee that an address is allocated. */
public final class NativeMemory {
    /** The null address. */
    public static final long NULL = 0;

    /** The whole address space. It is a constant, so the JIT compiler removes its liveness and thread checks. */
    public static final MemorySegment ADDRESS_SPACE = MemorySegment.NULL.reinterpret(Long.MAX_VALUE);

    private static final ValueLayout.OfChar UINT16 = ValueLayout.JAVA_CHAR_UNALIGNED.withOrder(ByteOrder.LITTLE_ENDIAN);
    private static final ValueLayout.OfInt INT32 = ValueLayout.JAVA_INT_UNALIGNED.withOrder(ByteOrder.LITTLE_ENDIAN);
    private static final ValueLayout.OfLong INT64 = ValueLayout.JAVA_LONG_UNALIGNED.withOrder(ByteOrder.LITTLE_ENDIAN);

    private static final ValueLayout.OfFloat FLOAT32 =
            ValueLayout.JAVA_FLOAT_UNALIGNED.withOrder(ByteOrder.LITTLE_ENDIAN);

    private static final ByteAccess<MemorySegment> HASH_ACCESS = new ByteAccess<>() {
        @Override
        public byte getByte(MemorySegment unused, long address) {
            return ADDRESS_SPACE.get(ValueLayout.JAVA_BYTE, address);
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
        return ADDRESS_SPACE.get(ValueLayout.JAVA_BYTE, address) & 0xFF;
    }

    public static void putByte(long address, int value) {
        ADDRESS_SPACE.set(ValueLayout.JAVA_BYTE, address, (byte) value);
    }

    public static int getUnsignedShort(long address) {
        return ADDRESS_SPACE.get(UINT16, address);
    }

    public static void putShort(long address, int value) {
        ADDRESS_SPACE.set(UINT16, address, (char) value);
    }

    public static int getInt(long address) {
        return ADDRESS_SPACE.get(INT32, address);
    }

    public static void putInt(long address, int value) {
        ADDRESS_SPACE.set(INT32, address, value);
    }

    public static long getLong(long address) {
        return ADDRESS_SPACE.get(INT64, address);
    }

    public static void putLong(long address, long value) {
        ADDRESS_SPACE.set(INT64, address, value);
    }

    public static void clearBytes(long address, long length) {
        ADDRESS_SPACE.asSlice(address, length).fill((byte) 0);
    }

    /** Copies between ranges that may overlap. */
    public static void copyBytes(long source, long target, long length) {
        MemorySegment.copy(
                ADDRESS_SPACE, ValueLayout.JAVA_BYTE, source, ADDRESS_SPACE, ValueLayout.JAVA_BYTE, target, length);
    }

    public static void copyFromArray(byte[] source, int offset, long target, int length) {
        MemorySegment.copy(source, offset, ADDRESS_SPACE, ValueLayout.JAVA_BYTE, target, length);
    }

    public static void copyToArray(long source, byte[] target, int offset, int length) {
        MemorySegment.copy(ADDRESS_SPACE, ValueLayout.JAVA_BYTE, source, target, offset, length);
    }

    /** Fills {@code target} with float32 values. */
    public static void copyFloats(long source, float[] target) {
        MemorySegment.copy(ADDRESS_SPACE, FLOAT32, source, target, 0, target.length);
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

    public static long hashBytes(Hasher64 hasher, long address, int length) {
        return hasher.hashBytesToLong(ADDRESS_SPACE, address, length, HASH_ACCESS);
    }
}
