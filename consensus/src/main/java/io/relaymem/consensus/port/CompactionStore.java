package io.relaymem.consensus.port;

import java.util.function.Consumer;

/**
 * The steps with which a node erases forgotten data from its files. No method blocks, and each callback runs later, on
 * the replica's thread, and receives whether the step succeeded.
 */
public interface CompactionStore {
    /** The result of {@link #getStoredTimeMs} on a disk that has no stored time. */
    long NO_TIME = Long.MIN_VALUE;

    /** Returns the wall-clock time that was stored when the process started. */
    long getStoredTimeMs();

    boolean hasQuarantine();

    /**
     * Moves the WAL to segments that never held other records. They contain no record that was durable before this
     * call, and every record that is appended after the callback.
     */
    void startCleanSegments(Consumer<Boolean> callback);

    /** Deletes all WAL segments before the clean ones, and the parts of all snapshots before the latest. */
    void deleteObsoleteFiles(Consumer<Boolean> callback);

    /**
     * Stores {@code startMs} as the time of the last compaction. Deletes the quarantined files if a call at least {@code
     * quarantineRetentionMs} earlier, which may be this one, found them.
     */
    void finishCompaction(long startMs, long quarantineRetentionMs, Consumer<Boolean> callback);

    /** Treats the quarantined files as {@link #finishCompaction} does at {@code nowMs}, but stores no compaction time. */
    void checkQuarantine(long nowMs, long quarantineRetentionMs, Consumer<Boolean> callback);
}
