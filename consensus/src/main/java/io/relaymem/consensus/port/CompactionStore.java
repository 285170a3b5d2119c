package io.relaymem.consensus.port;

import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * The steps with which a node erases forgotten data from its files. No method blocks, and each callback runs later, on
 * the replica's thread, and receives whether the step succeeded.
 */
public interface CompactionStore {
    /** The result of {@link #getStoredTimeMs} on a disk that has no stored time. */
    long NO_TIME = Long.MIN_VALUE;

    /** The current readings of the node's clocks, and the age at which quarantined files are deleted. */
    record QuarantineCheck(long wallClockMs, long uptimeMs, long retentionMs) {}

    /** Returns the wall-clock time that was stored when the process started. */
    long getStoredTimeMs();

    /** Returns the erased index that was stored when the process started, or 0. */
    long getStoredErasedIndex();

    boolean hasQuarantine();

    /**
     * Moves the WAL to segments that never held other records. They contain no record that was durable before this
     * call, and every record that is appended after the callback.
     */
    void startCleanSegments(Consumer<Boolean> callback);

    /** Deletes all WAL segments before the clean ones, and the parts of all snapshots before the latest. */
    void deleteObsoleteFiles(Consumer<Boolean> callback);

    /** Stores {@code startMs} and {@code erasedIndex} for the last compaction, and does what {@link #checkQuarantine} does. */
    void finishCompaction(long startMs, long erasedIndex, @Nullable QuarantineCheck check, Consumer<Boolean> callback);

    /**
     * Adds the time that both clocks have advanced since the last check to the age of the quarantined files, and deletes
     * them if it has reached {@code check.retentionMs()}. A retention of {@link Long#MAX_VALUE} resets the age, and a
     * null {@code check} leaves it unchanged.
     */
    void checkQuarantine(@Nullable QuarantineCheck check, Consumer<Boolean> callback);
}
