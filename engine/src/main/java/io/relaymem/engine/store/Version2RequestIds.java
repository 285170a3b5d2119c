package io.relaymem.engine.store;

import io.relaymem.engine.format.Command;
import io.relaymem.engine.format.Settings;
import io.relaymem.engine.format.StableHash;
import io.relaymem.engine.offheap.Allocator;

/**
 * The request ids of version 2 commands. They have no hash slot, so every write is checked against them. Version 2
 * commands evict them with no record but one watermark: the latest time in an evicted UUIDv7.
 */
public final class Version2RequestIds {
    private static final int EVICTIONS_PER_WRITE = 2;

    private final RequestIdPartition partition;
    private long watermarkMs = Command.NO_REQUEST_TIME;

    Version2RequestIds(Allocator allocator, long hashSeed) {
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

    RequestIdPartition getPartition() {
        return partition;
    }

    /** Evicts results by the rule of a version 2 command. */
    void evictToWatermark(EvictionPolicy policy) {
        Settings settings = policy.settings();
        long capacity = Math.min(
                settings.maxMemoryBytes() / 10 / RequestIdTable.LOGICAL_RESULT_BYTES,
                settings.maxRequestIdCount() - 1L);
        for (int i = 0; i < EVICTIONS_PER_WRITE && partition.canEvict(capacity, policy); i++) {
            watermarkMs = Math.max(watermarkMs, partition.discardOldestResult());
        }
    }

    /** A watermark in the future stems from wrong clocks. It does not refuse a current command whose id has the present time. */
    boolean isRefusedByWatermark(Command command, EvictionPolicy policy) {
        long timeMs = command.requestTimeMs();
        if (timeMs == Command.NO_REQUEST_TIME || timeMs > watermarkMs) {
            return false;
        }
        boolean isPresentTime =
                Math.abs(timeMs - policy.wallClockMs()) <= policy.settings().requestIdRetentionMs() / 2;
        return command.version() == Command.VERSION_2 || watermarkMs < policy.wallClockMs() || !isPresentTime;
    }

    long getDigest() {
        return StableHash.HASHER.hashLongLongToLong(partition.getResults().getDigest(), watermarkMs);
    }
}
