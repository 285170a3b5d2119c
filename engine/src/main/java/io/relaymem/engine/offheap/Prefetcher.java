package io.relaymem.engine.offheap;

import static io.relaymem.engine.offheap.NativeMemory.getInt;
import static io.relaymem.engine.offheap.NativeMemory.getUnsignedByte;

/**
 * Loads cache lines ahead of their use, so that their misses overlap instead of adding up. Java has no prefetch
 * instruction, and ordinary loads overlap only within the CPU's window of a few hundred instructions. Addresses are
 * therefore queued first, and then loaded in one short loop. Each thread needs its own instance.
 *
 * <p>Queued memory must stay allocated until {@link #loadLines}. It may extend {@link Allocator#READABLE_TAIL_BYTES}
 * beyond a block.
 */
public final class Prefetcher {
    public static final int LINE_BYTES = 64;

    private static final int CAPACITY = 1024;

    /** The hardware prefetches the rest of a longer range while it is read. */
    private static final int MAX_RANGE_BYTES = 16 * LINE_BYTES;

    private static final ThreadLocal<Prefetcher> CURRENT = ThreadLocal.withInitial(Prefetcher::new);

    private final long[] addresses = new long[CAPACITY];
    private int size;

    /** Receives the loaded bytes, which keeps the JIT compiler from removing the loads. */
    @SuppressWarnings("UnusedVariable")
    private int checksum;

    /** Returns an instance for a caller that loads what it queues before it calls other code. */
    public static Prefetcher getForCurrentThread() {
        return CURRENT.get();
    }

    /** Queues a line, unless the queue is full. */
    public void addLine(long address) {
        if (size < addresses.length) {
            addresses[size++] = address;
        }
    }

    /** Queues a non-empty range, or the start and the last line of a long one. */
    public void addRange(long address, int length) {
        // The loop's length does not depend on the alignment, so its exit is predictable for a fixed length.
        int lineCount = (Math.min(length, MAX_RANGE_BYTES) + LINE_BYTES - 1) / LINE_BYTES;
        long[] queue = addresses;
        int index = size;
        if (index + lineCount < CAPACITY) {
            for (long line = address; line != address + (long) lineCount * LINE_BYTES; line += LINE_BYTES) {
                queue[index++] = line;
            }
            queue[index] = address + length - 1;
            size = index + 1;
        }
    }

    /** Loads the queued lines and empties the queue. */
    public void loadLines() {
        loadFirstLines(addresses, size);
        size = 0;
    }

    /** Loads one line at each of the first {@code count} addresses, which starts all page walks together. */
    public void loadFirstLines(long[] starts, int count) {
        int sum = 0;
        int end = Math.min(count, starts.length);
        for (int i = 0; i < end; i++) {
            sum += getUnsignedByte(starts[i]);
        }
        checksum += sum;
    }

    /** Loads 512 bytes at once, in few enough instructions that consecutive calls overlap. */
    public void loadEightLines(long address) {
        checksum += sumFourLines(address) + sumFourLines(address + 4 * LINE_BYTES);
    }

    /** Like {@link #loadEightLines}, for 768 bytes. */
    public void loadTwelveLines(long address) {
        checksum +=
                sumFourLines(address) + sumFourLines(address + 4 * LINE_BYTES) + sumFourLines(address + 8 * LINE_BYTES);
    }

    /** Loads a range at once, rounded up to eight lines. */
    public void loadRange(long address, int length) {
        int sum = 0;
        for (long line = address; line < address + length; line += 8 * LINE_BYTES) {
            sum += sumFourLines(line) + sumFourLines(line + 4 * LINE_BYTES);
        }
        checksum += sum;
    }

    /** Loads {@code length} bytes at each of the first {@code count} addresses. */
    public void loadRanges(long[] starts, int count, int length) {
        int sum = 0;
        // One line of each range first starts all page walks together.
        for (int i = 0; i < count; i++) {
            sum += getUnsignedByte(starts[i]) + getUnsignedByte(starts[i] + length - 1);
        }
        for (int i = 0; i < count && length > LINE_BYTES; i++) {
            for (long line = starts[i] + LINE_BYTES; line < starts[i] + length; line += LINE_BYTES) {
                sum += getUnsignedByte(line);
            }
        }
        checksum += sum;
    }

    private static int sumFourLines(long address) {
        return getInt(address)
                + getInt(address + LINE_BYTES)
                + getInt(address + 2 * LINE_BYTES)
                + getInt(address + 3 * LINE_BYTES);
    }
}
