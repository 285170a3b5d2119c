package io.relaymem.engine;

import io.relaymem.engine.format.Command;
import io.relaymem.engine.format.Settings;
import io.relaymem.engine.store.EngineState;
import io.relaymem.engine.store.MemoryStore;
import io.relaymem.engine.store.Overhead;
import io.relaymem.engine.store.RequestIdTable;

/**
 * Upper bounds of what counts towards max-memory and the limits of request ids, after all submitted tasks. They count a
 * collected task exactly, and a pending write with the most that it can add. No other task adds anything.
 */
final class UsageBound {
    /** This much may always be pending, so that a full state still applies writes in batches. */
    private static final long MIN_RESERVABLE_BYTES = 256 << 10;

    private long usedBytes;
    private long overheadExcess;
    private long reservedBytes;
    private long resultCount;
    private long fingerprintCount;

    UsageBound(EngineState state) {
        usedBytes = state.sumStores(MemoryStore::getLogicalBytes);
        fingerprintCount = state.getRequestIds().getFingerprintCount();
        overheadExcess = state.getOverheadExcess();
        resultCount = state.getRequestIds().getResultCount();
    }

    /** Counts a pending write. Returns true if no limit can refuse it, whatever the earlier pending tasks do. */
    boolean reserveGrowth(WriteTask task, boolean producesFingerprint, Settings settings) {
        reservedBytes += computeMaxGrowthBytes(task);
        resultCount++;
        fingerprintCount += RequestIdTable.MAX_FINGERPRINTS_PER_WRITE;
        return reservedBytes <= computeFreeBytes(settings)
                && resultCount <= settings.maxRequestIdCount()
                && (!producesFingerprint || fingerprintCount <= settings.getFingerprintLimit());
    }

    /** Counts a pending move task, which no limit refuses. */
    void reserveGrowth(MoveTask task) {
        reservedBytes += task.getMaxGrowthBytes();
        resultCount += task.getCommandLength();
        fingerprintCount += task.getCommandLength();
    }

    /** Returns whether the pending writes have reserved over half of the free memory. */
    boolean isMostlyReserved(Settings settings) {
        return reservedBytes > MIN_RESERVABLE_BYTES && 2 * reservedBytes > computeFreeBytes(settings);
    }

    void recordFinishedTask(ApplyTask task) {
        usedBytes += task.addedBytes;
        overheadExcess += task.addedOverheadExcess;
        resultCount += task.addedResultCount;
        fingerprintCount += task.addedFingerprintCount;
        if (task instanceof WriteTask write) {
            reservedBytes -= computeMaxGrowthBytes(write);
            resultCount--;
            fingerprintCount -= RequestIdTable.MAX_FINGERPRINTS_PER_WRITE;
        } else if (task instanceof MoveTask move) {
            reservedBytes -= move.getMaxGrowthBytes();
            resultCount -= move.getCommandLength();
            fingerprintCount -= move.getCommandLength();
        }
    }

    private long computeFreeBytes(Settings settings) {
        return settings.maxMemoryBytes()
                - usedBytes
                - fingerprintCount * RequestIdTable.getBytesPerFingerprint(settings)
                - Overhead.computeCountedBytes(overheadExcess, settings.clusterVersion());
    }

    private static long computeMaxGrowthBytes(WriteTask task) {
        return Command.computeMaxGrowthBytes(task.getCommandLength())
                + Overhead.computeMaxGrowthBytes(Command.computeMaxMutationCount(task.getCommandLength()));
    }
}
