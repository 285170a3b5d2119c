package io.relaymem.engine.compat;

import io.relaymem.engine.format.Command;
import io.relaymem.engine.format.Settings;
import io.relaymem.engine.format.StableHash;
import io.relaymem.engine.offheap.Allocator;
import io.relaymem.engine.store.EvictionPolicy;
import io.relaymem.engine.store.RequestIdPartition;
import io.relaymem.engine.store.RequestIdTable;

/**
 * The request ids of version 2 commands. They have no hash slot, so every write is checked against them. Version 2
 * commands evict them with no record but one watermark: the latest time in an evicted UUIDv7.
 */
public final class Version2RequestIds {
    private static final int EVICTIONS_PER_WRITE = 2;

    private final RequestIdPartition partition;
    private long watermarkMs = Command.NO_REQUEST_TIME;

    /** The later commands applied while results exist here. Each reduces the capacity by one. */
    private long displacedResultCount;

    public Version2RequestIds(Allocator allocator, long hashSeed) {
        partition = new RequestIdPartition(allocator, hashSeed, new Version2ResultLayout());
    }

    public long getHeadOffset() {
        return partition.getResults().getEntries().getHeadOffset();
    }

    public long getWatermarkMs() {
        return watermarkMs;
    }

    public void beginRestore(long headOffset, long restoredWatermarkMs) {
        partition.getResults().getEntries().setInitialOffset(headOffset);
        watermarkMs = restoredWatermarkMs;
    }

    void raiseWatermark(long timeMs) {
        watermarkMs = Math.max(watermarkMs, timeMs);
    }

    public RequestIdPartition getPartition() {
        return partition;
    }

    public long getDisplacedResultCount() {
        return displacedResultCount;
    }

    public void setDisplacedResultCount(long count) {
        displacedResultCount = count;
    }

    /** Returns whether {@link #displaceResults} can have an effect under {@code settings}. */
    public boolean canShrink(Settings settings) {
        return partition.canShrink(new EvictionPolicy(settings, 0, 0, 0, 0));
    }

    /** Runs the evictions of a command of a later version. */
    public void displaceResults(EvictionPolicy policy) {
        if (partition.getResults().getEntryCount() > 0) {
            displacedResultCount++;
        }
        long capacity = policy.getResultCapacity() - displacedResultCount;
        // A version 2 id did not count towards max-memory when it was written.
        synchronized (partition) {
            partition.addFingerprintCount(partition.evictIds(EVICTIONS_PER_WRITE, capacity, policy));
        }
    }

    public boolean mayBeEvicted(Command command, EvictionPolicy policy) {
        return partition.mayBeEvicted(command) || isRefusedByWatermark(command, policy);
    }

    /** Runs the evictions of a version 2 command that is no repeat. */
    public void evictToWatermark(EvictionPolicy policy) {
        Settings settings = policy.settings();
        long capacity = Math.min(
                settings.maxMemoryBytes() / 10 / RequestIdTable.LOGICAL_RESULT_BYTES,
                settings.maxRequestIdCount() - 1L);
        for (int i = 0; i < EVICTIONS_PER_WRITE && partition.canEvict(capacity, policy); i++) {
            watermarkMs = Math.max(watermarkMs, partition.discardOldestResult());
        }
    }

    /** A watermark in the future stems from wrong clocks. It does not refuse a current command whose id has the present time. */
    private boolean isRefusedByWatermark(Command command, EvictionPolicy policy) {
        long timeMs = command.requestTimeMs();
        if (timeMs == Command.NO_REQUEST_TIME || timeMs > watermarkMs) {
            return false;
        }
        boolean isPresentTime =
                Math.abs(timeMs - policy.wallClockMs()) <= policy.settings().requestIdRetentionMs() / 2;
        return CommandRules.usesVersion2Ids(command.version()) || watermarkMs < policy.wallClockMs() || !isPresentTime;
    }

    public long getDigest() {
        return StableHash.HASHER.hashLongLongToLong(partition.getResults().getDigest(), watermarkMs);
    }
}
