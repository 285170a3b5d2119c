package io.relaymem.engine.offheap;

import static io.relaymem.engine.offheap.NativeMemory.getUnsignedByte;

/**
 * Loads cache lines ahead of their use, in short loops, so that their misses overlap instead of adding up. Java has no
 * prefetch instruction, so these are ordinary loads. Each thread needs its own instance.
 *
 * <p>The byte after a range is loaded too. It is readable, because a header follows every block of the allocator.
 */
public final class Prefetcher {
    private static final int CACHE_LINE_BYTES = 64;

    /** Receives the loaded bytes, which keeps the JIT compiler from removing the loads. */
    @SuppressWarnings("UnusedVariable")
    private int checksum;

    public void prefetchLine(long address) {
        checksum += getUnsignedByte(address);
    }

    /** Loads up to five lines at the start of a range. It has no loop, whose exit would often be mispredicted. */
    public void prefetchPrefix(long address, int length) {
        checksum += getUnsignedByte(address)
                + getUnsignedByte(address + Math.min(length, CACHE_LINE_BYTES))
                + getUnsignedByte(address + Math.min(length, 2 * CACHE_LINE_BYTES))
                + getUnsignedByte(address + Math.min(length, 3 * CACHE_LINE_BYTES))
                + getUnsignedByte(address + Math.min(length, 4 * CACHE_LINE_BYTES));
    }

    public void prefetchRange(long address, int length) {
        int sum = getUnsignedByte(address + length);
        for (int offset = 0; offset < length; offset += CACHE_LINE_BYTES) {
            sum += getUnsignedByte(address + offset);
        }
        checksum += sum;
    }
}
