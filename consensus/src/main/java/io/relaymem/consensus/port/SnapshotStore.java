package io.relaymem.consensus.port;

import java.util.Set;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Holds the node's latest snapshot. No method blocks, and each callback runs later, on the replica's thread. Apart from
 * {@link #readChunk}, {@link #retainSnapshots} and the chunks of one download, the replica has at most one call in progress.
 */
public interface SnapshotStore {
    /**
     * Captures the state machine's state during this call and writes it in the background. The callback receives the
     * snapshot once it is durable and the latest, or null if it could not be written.
     *
     * @param full whether it must share no part with earlier snapshots that may hold removed data
     */
    void createSnapshot(SnapshotMetadata metadata, boolean full, Consumer<@Nullable SnapshotDescriptor> callback);

    /** Keeps the snapshots {@code snapshotIds} readable when later ones replace them, and deletes other replaced ones. */
    void retainSnapshots(Set<Long> snapshotIds);

    /** Reads {@code maxBytes} bytes of the stream, fewer at its end. Yields null unless the snapshot is the latest or retained. */
    void readChunk(long snapshotId, long offset, int maxBytes, Consumer<byte @Nullable []> callback);

    /**
     * Stores the next chunk of a peer's snapshot. Chunks come in order, and offset 0 discards any earlier download. The
     * callback receives whether the chunk was stored.
     */
    void writeChunk(SnapshotDescriptor snapshot, long offset, byte[] chunk, Consumer<Boolean> callback);

    /**
     * Verifies the complete download by building its state, and durably makes it the latest snapshot. On failure, the disk
     * keeps its snapshot. Because this may free the current state, the state machine must be idle, and the replica does not
     * use it until the callback of {@link #loadSnapshot} or {@link #cancelLoad} runs.
     */
    void commitDownload(SnapshotDescriptor snapshot, Consumer<Boolean> callback);

    /** Follows a successful {@link #commitDownload}, and replaces the state machine's content with that snapshot. */
    void loadSnapshot(Runnable callback);

    /** Follows a failed {@link #commitDownload}. Stops the node if that has freed the state, which only a start rebuilds. */
    void cancelLoad(Runnable callback);
}
