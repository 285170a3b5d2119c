package io.relaymem.consensus.request;

import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** The operator's commands on one node's files. Calls and callbacks run on the replica's thread. */
public interface StorageCommands {
    /** Erases from all files, including quarantined ones, what the entries applied so far have removed. */
    void compactFiles(Consumer<CompactionOutcome> callback);

    /** Takes a snapshot without forgotten data, and avoids replacing it while {@link #readBackup} is being called. */
    void beginBackup(Consumer<CompactionOutcome> callback);

    /** Yields the next bytes of the snapshot's stream, or null if it was replaced or {@code offset} is outside it. */
    void readBackup(long snapshotId, long offset, Consumer<byte @Nullable []> callback);
}
