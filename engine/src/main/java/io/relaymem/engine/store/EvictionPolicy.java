package io.relaymem.engine.store;

import static io.relaymem.engine.store.ResultLayout.MS_PER_SECOND;

import io.relaymem.engine.compat.CommandRules;
import io.relaymem.engine.format.Settings;

/**
 * What one log entry may evict from the {@link RequestIdTable}.
 *
 * @param commandVersion the version of the entry's command, which selects the rules
 * @param timestampMs the entry's timestamp, which measures retentions
 * @param wallClockMs the cluster's wall clock at the entry, which is compared with the times in UUIDv7 ids
 * @param stableWallClockMs that clock without a recent step, which may yet be reverted
 */
public record EvictionPolicy(
        Settings settings, int commandVersion, long timestampMs, long wallClockMs, long stableWallClockMs) {
    /**
     * A partition identifies at least this many of its last ids exactly, however small max-memory is. That costs up to
     * 8 MiB in all, and makes as many writes harmless while all clocks are ahead, which the cluster cannot detect.
     */
    private static final int MIN_EXACT_ID_COUNT = 16_384;

    /** Scales {@link #MIN_EXACT_ID_COUNT} down for a table with a lower {@code maxRequestIdCount} than the default. */
    private static final int MAX_IDS_PER_EXACT_ID = 4_096;

    /** 128 MiB in each partition. */
    private static final int MAX_DEFERRED_COUNT = 1 << 22;

    /** Returns how many results all partitions keep beyond their retention: a tenth of max-memory. */
    public long getResultCapacity() {
        return Math.min(
                settings.maxMemoryBytes() / 10 / RequestIdTable.LOGICAL_RESULT_BYTES, settings.maxRequestIdCount() / 2);
    }

    long getPartitionCapacity() {
        return getResultCapacity() / EngineState.PARTITION_COUNT;
    }

    long getMinDeferredCount() {
        int exactIdCount = Math.min(MIN_EXACT_ID_COUNT, settings.maxRequestIdCount() / MAX_IDS_PER_EXACT_ID);
        return Math.max(0, exactIdCount - getPartitionCapacity());
    }

    long getMaxDeferredCount() {
        return Math.min(MAX_DEFERRED_COUNT, settings.maxRequestIdCount());
    }

    boolean isResultRetentionOver(long writtenAtMs) {
        return writtenAtMs < timestampMs - settings.requestIdRetentionMs();
    }

    /** Returns whether a result leaves although its partition has space, so that a finite retention frees its fingerprint. */
    boolean isEvictionForced(long writtenAtMs) {
        return CommandRules.evictsExpiredIds(commandVersion) && isFingerprintRetentionOver(writtenAtMs);
    }

    boolean isFingerprintRetentionOver(long writtenAtMs) {
        return timestampMs - writtenAtMs > settings.fingerprintRetentionMs();
    }

    /** Returns whether even a client that is half a retention behind has passed the second of {@code requestTimeMs}. */
    boolean isPast(long requestTimeMs) {
        return requestTimeMs + MS_PER_SECOND
                <= Math.min(wallClockMs, stableWallClockMs) - settings.requestIdRetentionMs() / 2;
    }
}
