package io.relaymem.engine.store;

/**
 * What headers and indexes count towards max-memory from cluster version 2 on. The values are part of the log's semantics.
 *
 * <p>A node plans 1.4 bytes of RAM for each counted byte of its memories, so each value is the measured cost divided by 1.4. That
 * factor already includes the overhead of typical memories. Therefore only the <i>excess</i> over an eighth of the content counts,
 * and an upgrade does not reduce the capacity for such data. See journal/counted-overhead.md.
 */
public final class Overhead {
    private static final int MEMORY_BYTES = 40;
    private static final int EXPIRY_BYTES = 56;
    private static final int TAG_BYTES = 1;
    private static final int NAMESPACE_BYTES = 224;

    /** The content's size divided by this is free. */
    private static final int CONTENT_DIVISOR = 8;

    /** This much more is free, because it is small beside the JVM. */
    private static final long FREE_BYTES = 1 << 20;

    private Overhead() {}

    /** Returns the excess of a state or of a change, in eighths of a byte. It is additive, and negative for large memories. */
    public static long computeExcess(
            long contentBytes, long memoryCount, long expiringCount, long tagCount, long namespaceCount) {
        long overheadBytes = memoryCount * MEMORY_BYTES
                + expiringCount * EXPIRY_BYTES
                + tagCount * TAG_BYTES
                + namespaceCount * NAMESPACE_BYTES;
        return overheadBytes * CONTENT_DIVISOR - contentBytes;
    }

    /** Returns what a whole state's {@code excess} counts towards max-memory. */
    public static long computeCountedBytes(long excess, int clusterVersion) {
        return clusterVersion < 2 ? 0 : Math.max(0, excess / CONTENT_DIVISOR - FREE_BYTES);
    }

    /** Returns an upper bound of what a write with {@code mutationCount} mutations adds to the counted overhead, except for its tags.
     * The bound of its content covers those, because it includes their encoded lengths. */
    public static long computeMaxGrowthBytes(int mutationCount) {
        return (long) mutationCount * (MEMORY_BYTES + EXPIRY_BYTES) + NAMESPACE_BYTES;
    }
}
