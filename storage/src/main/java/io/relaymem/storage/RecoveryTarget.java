package io.relaymem.storage;

import io.relaymem.api.cluster.DiskStatus;
import io.relaymem.consensus.port.HardState;
import io.relaymem.consensus.port.SnapshotDescriptor;
import io.relaymem.consensus.port.WalRecordSink;
import org.jspecify.annotations.Nullable;

/** The consensus state that recovery rebuilds from the WAL's records and the snapshot. */
public interface RecoveryTarget {
    /** Returns the receiver of the replayed records. */
    WalRecordSink getRecordSink();

    /** Adopts the latest snapshot after replay. Returns false if entries are missing between it and the log. */
    boolean attachSnapshot(@Nullable SnapshotDescriptor latest);

    /** Throws {@link StorageException} if a replayed entry has vectors of another dimension than the configured one. */
    default void requireMatchingDimension() {}

    /** Returns whether the replayed WAL had an entry of the legacy layer, with which every history begins. */
    default boolean hasLegacyEntries() {
        return true;
    }

    /** Discards all that was replayed or restored, including the state machine's content. */
    void discardState();

    /** Lowers the status of both layers to at most {@code detected}, and returns the hard state to store. */
    HardState lowerStatus(DiskStatus detected);
}
