package io.relaymem.consensus.replication;

import io.relaymem.consensus.port.SnapshotDescriptor;
import org.jspecify.annotations.Nullable;

/** Supplies the snapshot for a follower that needs compacted entries. */
public interface SnapshotSource {
    /** Returns null while this node writes a snapshot without the data that was removed through {@code erasedIndex}. */
    @Nullable
    SnapshotDescriptor findOffer(int nodeId, long erasedIndex);
}
