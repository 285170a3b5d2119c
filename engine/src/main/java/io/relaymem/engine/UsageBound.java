package io.relaymem.engine;

import io.relaymem.engine.format.Command;
import io.relaymem.engine.format.Settings;
import io.relaymem.engine.store.EngineState;
import io.relaymem.engine.store.RequestIdTable;

/**
 * Upper bounds of what counts towards max-memory and the limit of request ids, after all submitted tasks. They count a
 * collected task exactly, and a pending write with the most that it can add. No other task adds anything.
 */
final class UsageBound {
    private long usedBytes;
    private long resultCount;

    UsageBound(EngineState state) {
        usedBytes = state.getUsedBytes();
        resultCount = state.getRequestIds().getResultCount();
    }

    /** Counts a pending write. Returns true if no limit can refuse it, whatever the earlier pending tasks do. */
    boolean reserveGrowth(WriteTask task, Settings settings) {
        usedBytes += computeMaxGrowthBytes(task);
        resultCount++;
        return usedBytes <= settings.maxMemoryBytes() && resultCount <= settings.maxRequestIdCount();
    }

    void recordFinishedTask(ApplyTask task) {
        usedBytes += task.addedBytes;
        resultCount += task.addedResultCount;
        if (task instanceof WriteTask write) {
            usedBytes -= computeMaxGrowthBytes(write);
            resultCount--;
        }
    }

    private static long computeMaxGrowthBytes(WriteTask task) {
        return Command.computeMaxGrowthBytes(task.getCommandLength()) + RequestIdTable.MAX_FINGERPRINT_BYTES_PER_WRITE;
    }
}
