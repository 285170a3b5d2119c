package io.relaymem.engine.quota;

import io.relaymem.engine.store.EngineState;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.atomic.AtomicLongArray;

/**
 * The logical bytes of all namespaces with one prefix. Each partition's writer counts its own part.
 *
 * <p>The sum is exact only while no other write of the prefix and no expiry runs. An upper bound lets all others run in parallel: the last exact sum,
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

    /** The number of submitted writes, and that number at the last one that needs the exact sum. Likewise. */
    private long submittedCount;

    private long checkedCount;
    private final AtomicLong finishedCount = new AtomicLong();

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

    /** Counts a submitted write, and returns the {@link #getFinishedCount} from which it may run. */
    long addWrite(boolean needsSum) {
        long requiredCount = needsSum ? submittedCount : checkedCount;
        submittedCount++;
        if (needsSum) {
            checkedCount = submittedCount;
        }
        return requiredCount;
    }

    void finishWrite() {
        finishedCount.incrementAndGet();
    }

    long getFinishedCount() {
        return finishedCount.get();
    }

    long getReservedBytes() {
        return reservedBytes;
    }

    /** Tightens the bound, given one that holds after the write that brought the reservations to {@code writeReservedBytes}. */
    void recordBound(long boundBytes, long writeReservedBytes) {
        baseBytes = boundBytes - writeReservedBytes;
    }
}
