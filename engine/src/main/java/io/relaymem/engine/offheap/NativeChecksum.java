package io.relaymem.engine.offheap;

import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.zip.CRC32C;

/**
 * Computes 32-bit checksums of native memory without allocating. They are never stored in a file. A long range gets its CRC-32C.
 * {@link CRC32C} takes native memory only as a buffer, so each thread caches buffers over aligned windows of the address space.
 */
public final class NativeChecksum {
    /** The shortest range, and the bytes that one iteration mixes. */
    public static final int MIN_BYTES = 4 * Long.BYTES;

    /** Up to here, the fixed cost of a CRC-32C exceeds the cost of multiplying each word. */
    private static final int MAX_MIXED_BYTES = 512;

    private static final long MULTIPLIER = 0x9E37_79B9_7F4A_7C15L;

    /** A window's buffer has twice this size, so that it contains every range that starts in the window. */
    private static final int WINDOW_BITS = 30;

    private static final int CACHED_WINDOW_COUNT = 256;
    private static final ThreadLocal<NativeChecksum> CURRENT = ThreadLocal.withInitial(NativeChecksum::new);

    private final CRC32C checksum = new CRC32C();
    private final long[] windowNumbers = new long[CACHED_WINDOW_COUNT];
    private final ByteBuffer[] windowBuffers = new ByteBuffer[CACHED_WINDOW_COUNT];

    private NativeChecksum() {
        Arrays.fill(windowNumbers, -1);
    }

    /** {@code length} is at least {@link #MIN_BYTES}, and below 1 GiB. */
    public static int computeChecksum(long address, int length) {
        return length > MAX_MIXED_BYTES ? CURRENT.get().computeCrc(address, length) : mixWords(address, length);
    }

    /** Each step is a bijection of its lane, so a change of one word changes the 64 bits from which the result is folded. */
    private static int mixWords(long address, int length) {
        long first = length;
        long second = 0;
        long third = 0;
        long fourth = 0;
        long last = address + length - MIN_BYTES;
        for (long position = address; position < last; position += MIN_BYTES) {
            first = mixWord(first, position);
            second = mixWord(second, position + Long.BYTES);
            third = mixWord(third, position + 2 * Long.BYTES);
            fourth = mixWord(fourth, position + 3 * Long.BYTES);
        }
        long sum = mixWord(first, last)
                + Long.rotateLeft(mixWord(second, last + Long.BYTES), 16)
                + Long.rotateLeft(mixWord(third, last + 2 * Long.BYTES), 32)
                + Long.rotateLeft(mixWord(fourth, last + 3 * Long.BYTES), 48);
        return Long.hashCode(sum * MULTIPLIER);
    }

    private static long mixWord(long state, long address) {
        return Long.rotateLeft((state ^ NativeMemory.getLong(address)) * MULTIPLIER, 29);
    }

    private int computeCrc(long address, int length) {
        checksum.reset();
        long windowNumber = address >>> WINDOW_BITS;
        long windowAddress = windowNumber << WINDOW_BITS;
        int index = (int) windowNumber & (CACHED_WINDOW_COUNT - 1);
        if (windowNumbers[index] != windowNumber) {
            windowNumbers[index] = windowNumber;
            windowBuffers[index] = NativeMemory.ADDRESS_SPACE
                    .asSlice(windowAddress, Integer.MAX_VALUE - Long.BYTES)
                    .asByteBuffer();
        }
        int offset = (int) (address - windowAddress);
        checksum.update(windowBuffers[index].limit(offset + length).position(offset));
        return (int) checksum.getValue();
    }
}
