package io.relaymem.engine.offheap;

import static io.relaymem.engine.offheap.NativeMemory.getUnsignedByte;
/**
 * Loads cache lines ahead of their use, in short loops, so that their misses overlap instead of adding up. Java has no
 * prefetch instruction, so these are ordinary loads. Each thread needs its own instance.
 */
public final class Prefetcher {
    private static final int CACHE_LINE_BYTES = 64;

    /** Receives the loaded bytes, which keeps the JIT compiler from removing the loads. */
    @SuppressWarnings("UnusedVariable")
    private int checksum;

    public void prefetchLine(long address) {
        checksum += getUnsignedByte(address);
    }

    public void prefetchRange(long address, int length) {
        long end = address + length;
        int sum = 0;
        for (long line = address & -CACHE_LINE_BYTES; line < end; line += CACHE_LINE_BYTES) {
            sum += getUnsignedByte(line);
        }
        checksum += sum;
    }
}
