package io.relaymem.storage;

/** Receives storage events, on any thread. */
public interface StorageListener {
    /** Reports, at most once, that storage has stopped. The host must stop the node. */
    void onFatalError(StorageException error);

    /** Reports the progress of reading the {@code step} "wal" or "snapshot". */
    default void onLoadProgress(String step, long doneBytes, long totalBytes) {}

    /** Reports the size of a WAL batch and the duration of its write and fsync. */
    default void onWalSynced(int byteCount, long durationNanos) {}
}
