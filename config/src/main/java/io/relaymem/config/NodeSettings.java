package io.relaymem.config;

import com.fasterxml.jackson.annotation.JsonCreator;
import com.fasterxml.jackson.annotation.JsonInclude;
import com.fasterxml.jackson.annotation.JsonProperty;
import io.relaymem.api.Limits;
import io.relaymem.api.cluster.SnapshotLimits;
import io.relaymem.api.vector.VectorType;
import java.util.Objects;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * The settings that have defaults.
 *
 * @param ioThreads the number of event loops, or null for the choice of {@link LoopSizing}
 * @param snapshotMinBytes the log growth that starts a snapshot at the node's turn in each {@code snapshotIntervalMs}
 * @param compactionIntervalMs the period in which the node erases forgotten data from its files; 0 for never
 * @param vectorType the {@link VectorType} of a new cluster, or null for float32. Release 1da26b19 refuses the key.
 */
public record NodeSettings(
        int dimension,
        long maxMemoryBytes,
        long leaseMs,
        @Nullable Integer ioThreads,
        long snapshotMinBytes,
        long snapshotIntervalMs,
        long compactionIntervalMs,
        int maxConnections,
        @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable String vectorType) {
    public static final NodeSettings DEFAULT = new NodeSettings(
            Limits.DEFAULT_DIMENSION,
            200L << 20,
            1_000,
            /* ioThreads= */ null,
            SnapshotLimits.DEFAULT.minBytes(),
            SnapshotLimits.DEFAULT.intervalMs(),
            SnapshotLimits.DEFAULT.compactionIntervalMs(),
            20_000,
            /* vectorType= */ null);

    /** From this many loops on, clients delay the replica by more than its loop adds in capacity (journal/threads.md). */
    private static final int MIN_THREADS_FOR_DEDICATED_REPLICA = 3;

    private static final int MIN_APPLY_THREAD_COUNT = 2;
    private static final int MAX_APPLY_THREAD_COUNT = 8;
    private static final int MAX_MEMORY_PER_LOG_BYTE = 12;
    private static final long MIN_LOG_BUDGET_BYTES = 4 << 20;

    public NodeSettings {
        ConfigChecks.requireRange("dimension", dimension, 1, Limits.MAX_DIMENSION);
        checkMaxMemory(maxMemoryBytes);
        ConfigChecks.requireRange("lease_ms", leaseMs, 100, 86_400_000);
        if (ioThreads != null) {
            ConfigChecks.requireRange("io_threads", ioThreads, 1, 64);
        }
        ConfigChecks.requireRange("snapshot_min_bytes", snapshotMinBytes, 1, SnapshotLimits.DEFAULT.maxBytes());
        ConfigChecks.requireRange("snapshot_interval_ms", snapshotIntervalMs, 0, 86_400_000);
        ConfigChecks.requireRange("compaction_interval_ms", compactionIntervalMs, 0, TimeUnit.DAYS.toMillis(365));
        ConfigChecks.requireRange("max_connections", maxConnections, 1, 1_000_000);
        parseVectorType(vectorType);
    }

    /** Returns float32 for null, and throws {@link ConfigException} for an unknown {@code label}. */
    public static VectorType parseVectorType(@Nullable String label) {
        try {
            return label == null ? VectorType.FLOAT32 : VectorType.parseLabel(label);
        } catch (IllegalArgumentException e) {
            throw new ConfigException(String.valueOf(e.getMessage()));
        }
    }

    /** Returns the number of event loops. The first one also runs the replica. */
    public int countLoops() {
        return Objects.requireNonNullElse(ioThreads, LoopSizing.PROCESS_LOOP_COUNT);
    }

    /** Returns how many of the loops serve client connections. */
    public int countClientLoops() {
        return hasDedicatedReplicaLoop() ? countLoops() - 1 : countLoops();
    }

    /** Returns the number of threads that apply entries. With 0, the replica's loop does (journal/parallel-apply.md). */
    public int countApplyThreads() {
        return hasDedicatedReplicaLoop()
                ? Math.clamp(countLoops() / 2, MIN_APPLY_THREAD_COUNT, MAX_APPLY_THREAD_COUNT)
                : 0;
    }

    public boolean hasDedicatedReplicaLoop() {
        return countLoops() >= MIN_THREADS_FOR_DEDICATED_REPLICA;
    }

    static void checkMaxMemory(long maxMemoryBytes) {
        ConfigChecks.requireRange("max_memory_bytes", maxMemoryBytes, 1, 1L << 42);
    }

    public static long computeDefaultSnapshotMinBytes(long maxMemoryBytes) {
        return Math.min(DEFAULT.snapshotMinBytes, computeLogBudgetBytes(maxMemoryBytes));
    }

    /** Returns a bound on the default snapshot trigger and on a WAL segment, so that a small node stays small. */
    public static long computeLogBudgetBytes(long maxMemoryBytes) {
        return Math.max(MIN_LOG_BUDGET_BYTES, maxMemoryBytes / MAX_MEMORY_PER_LOG_BYTE);
    }

    /** Returns the settings with the default in place of each null argument. */
    @JsonCreator
    public static NodeSettings createWithDefaults(
            @JsonProperty("dimension") @Nullable Integer dimension,
            @JsonProperty("max_memory_bytes") @Nullable Long maxMemoryBytes,
            @JsonProperty("lease_ms") @Nullable Long leaseMs,
            @JsonProperty("io_threads") @Nullable Integer ioThreads,
            @JsonProperty("snapshot_min_bytes") @Nullable Long snapshotMinBytes,
            @JsonProperty("snapshot_interval_ms") @Nullable Long snapshotIntervalMs,
            @JsonProperty("compaction_interval_ms") @Nullable Long compactionIntervalMs,
            @JsonProperty("max_connections") @Nullable Integer maxConnections,
            @JsonProperty("vector_type") @Nullable String vectorType) {
        long memoryBytes = Objects.requireNonNullElse(maxMemoryBytes, DEFAULT.maxMemoryBytes);
        return new NodeSettings(
                Objects.requireNonNullElse(dimension, DEFAULT.dimension),
                memoryBytes,
                Objects.requireNonNullElse(leaseMs, DEFAULT.leaseMs),
                ioThreads,
                Objects.requireNonNullElse(snapshotMinBytes, computeDefaultSnapshotMinBytes(memoryBytes)),
                Objects.requireNonNullElse(snapshotIntervalMs, DEFAULT.snapshotIntervalMs),
                Objects.requireNonNullElse(compactionIntervalMs, DEFAULT.compactionIntervalMs),
                Objects.requireNonNullElse(maxConnections, DEFAULT.maxConnections),
                vectorType);
    }
}
