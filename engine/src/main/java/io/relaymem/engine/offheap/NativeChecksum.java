package io.relaymem.engine.offheap;

import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.zip.CRC32C;

/**
 * Computes the CRC-32C of native memory without allocating. {@link CRC32C} takes native memory only as a buffer, so an
 * instance caches buffers over aligned windows of the address space. One thread uses an instance.
 */
public final class NativeChecksum {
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

    public static NativeChecksum getForCurrentThread() {
        return CURRENT.get();
    }

    /** {@code length} must be below 1 GiB. */
    public int computeChecksum(long address, int length) {
        checksum.reset();
        return extendChecksum(address, length);
    }

    /** Returns the checksum of the ranges since the last {@link #computeChecksum}, including its own, and this one. */
    public int extendChecksum(long address, int length) {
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
