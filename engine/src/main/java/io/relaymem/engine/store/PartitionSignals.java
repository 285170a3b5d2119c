package io.relaymem.engine.store;

import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLongArray;
import org.jspecify.annotations.Nullable;

/**
 * What the partitions publish for the thread that submits entries. That thread reads it in every iteration, so it is
 * kept apart from the fields that change with every write. It is thread-safe.
 */
public final class PartitionSignals {
    private final AtomicInteger garbageMask = new AtomicInteger();
    private final AtomicLongArray nextExpiryTimesMs = new AtomicLongArray(EngineState.PARTITION_COUNT);
    private volatile @Nullable DamagedStateException damage;

    PartitionSignals() {
        for (int partition = 0; partition < EngineState.PARTITION_COUNT; partition++) {
            setNextExpiryMs(partition, MemoryRecord.NO_EXPIRY);
        }
    }

    /** Returns a bit for each partition in which {@link MemoryStore#freeGarbage} may have work. */
    public int getGarbageMask() {
        return garbageMask.get();
    }

    /** Returns the earliest expiry time of a memory that has not expired, or {@link MemoryRecord#NO_EXPIRY}. */
    public long getNextExpiryMs(int partition) {
        return nextExpiryTimesMs.get(partition);
    }

    /** Passes what a reader found to the thread that submits entries, whose failure halts the node. */
    public void reportDamage(DamagedStateException error) {
        damage = error;
    }

    /** Throws the argument of {@link #reportDamage}, if that was called. */
    public void requireNoDamage() {
        DamagedStateException error = damage;
        if (error != null) {
            throw error;
        }
    }

    public void setGarbageInAllPartitions() {
        garbageMask.set((1 << EngineState.PARTITION_COUNT) - 1);
    }

    void setGarbage(int partition, boolean hasGarbage) {
        int bit = 1 << partition;
        if (hasGarbage != ((garbageMask.get() & bit) != 0)) {
            garbageMask.updateAndGet(mask -> hasGarbage ? mask | bit : mask & ~bit);
        }
    }

    void setNextExpiryMs(int partition, long timeMs) {
        nextExpiryTimesMs.setRelease(partition, timeMs);
    }
}
