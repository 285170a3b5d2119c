package io.relaymem.engine.quota;

import io.relaymem.engine.store.EngineState;
import java.util.concurrent.atomic.AtomicLongArray;

/**
 * The logical bytes of all namespaces with one prefix. Each partition's writer counts its own part.
 *
 * <p>The sum is exact only for a write that runs alone. An upper bound lets all others run in parallel: the last exact sum,
 * plus the most that the writes submitted since can add.
 */
public final class PrefixTotal {
    /** Gives each partition its own cache line. */
    private static final int STRIDE = 8;

    /** Exceeds every limit in practice, and cannot overflow. */
    private static final long UNKNOWN_BYTES = Long.MAX_VALUE / 2;

    private final AtomicLongArray bytesByPartition = new AtomicLongArray(EngineState.PARTITION_COUNT * STRIDE);

    /** The sum of all reservations. Only the submitting thread uses it. */
    private long reservedBytes;

    /** The upper bound, minus {@link #reservedBytes}. */
    private volatile long baseBytes = UNKNOWN_BYTES;

    /** Any thread may call this. While other writes run, the partitions' parts stem from different indexes. */
    public long sumBytes() {
        long sum = 0;
        for (int partition = 0; partition < EngineState.PARTITION_COUNT; partition++) {
            sum += bytesByPartition.getOpaque(partition * STRIDE);
        }
        return sum;
    }

    void addBytes(int partition, long byteCount) {
        bytesByPartition.setOpaque(partition * STRIDE, bytesByPartition.getPlain(partition * STRIDE) + byteCount);
    }

    /** Counts a submitted write, and returns the upper bound after it. */
    long reserveBytes(long maxGrowthBytes) {
        reservedBytes += maxGrowthBytes;
        return baseBytes + reservedBytes;
    }

    long getReservedBytes() {
        return reservedBytes;
    }

    /** Tightens the bound, given one that holds after the write that brought the reservations to {@code writeReservedBytes}. */
    void recordBound(long boundBytes, long writeReservedBytes) {
        baseBytes = boundBytes - writeReservedBytes;
    }
}
