package io.relaymem.consensus.recovery;

import io.relaymem.api.cluster.DiskStatus;
import io.relaymem.consensus.config.Generations;
import io.relaymem.consensus.config.LogLimits;
import io.relaymem.consensus.log.ChunkPool;
import io.relaymem.consensus.log.EntryBatch;
import io.relaymem.consensus.log.EntryFormat;
import io.relaymem.consensus.log.EntryLog;
import io.relaymem.consensus.log.Layer;
import io.relaymem.consensus.log.Position;
import io.relaymem.consensus.port.BufferAllocator;
import io.relaymem.consensus.port.HardState;
import io.relaymem.consensus.port.SnapshotDescriptor;
import io.relaymem.consensus.port.WalRecordSink;
import io.relaymem.consensus.state.LayerState;
import io.relaymem.consensus.state.ReplicaContext;
import io.relaymem.consensus.state.ReplicaState;
import java.nio.ByteBuffer;
import org.jspecify.annotations.Nullable;

/** Rebuilds a node's logs and hard state from its WAL and its latest snapshot. */
public final class RecoveredState implements WalRecordSink {
    private final LayerState legacy;
    private final LayerState raft;
    private HardState hardState = HardState.INITIAL;
    private @Nullable SnapshotDescriptor snapshot;

    public RecoveredState(LogLimits limits, BufferAllocator logAllocator) {
        ChunkPool pool = new ChunkPool(limits.chunkBytes(), logAllocator);
        legacy = new LayerState(new EntryLog(Layer.LEGACY, pool));
        raft = new LayerState(new EntryLog(Layer.RAFT, pool));
    }

    @Override
    public void appendHardState(HardState newState) {
        hardState = newState;
    }

    @Override
    public void appendEntries(Position previous, long commitIndex, EntryBatch entries) {
        EntryFormat.validate(entries);
        EntryFormat.requireIntact(entries, previous);
        LayerState layer = getLayer(previous.layer());
        EntryLog log = layer.getLog();
        // The log lacks the previous position if its records were deleted, or if a snapshot was installed here.
        log.restartUnlessContains(previous);
        log.truncateAfter(previous.index());
        ByteBuffer bytes = entries.bytes();
        for (int offset = 0; offset < bytes.limit(); offset += EntryFormat.getSize(bytes, offset)) {
            log.appendEncoded(bytes, offset);
        }
        layer.advanceCommitIndex(commitIndex);
    }

    /** Adds the latest snapshot after the replay. Returns false if entries between it and the logs are missing. */
    public boolean attachSnapshot(@Nullable SnapshotDescriptor latest) {
        snapshot = latest;
        for (Layer layer : Layer.values()) {
            long coveredIndex = latest == null
                    ? 0
                    : latest.metadata().getLastPosition(layer).index();
            boolean isSuperseded =
                    layer == Layer.LEGACY && latest != null && latest.metadata().fence() != null;
            if (!isSuperseded && getLayer(layer).getLog().getBase().index() > coveredIndex) {
                return false;
            }
        }
        return true;
    }

    /**
     * Adopts the generations of the configuration, which alone say which machine this is. A disk that an earlier machine
     * wrote is stale, because that machine may have continued after the disk was copied.
     *
     * @throws SupersededException if a later machine wrote the disk
     */
    public void adoptGenerations(int nodeId, Generations configured) {
        Generations stored = hardState.generations();
        SupersededException.throwIfSuperseded(nodeId, configured, stored);
        if (configured.getGeneration(nodeId).supersedes(stored.getGeneration(nodeId))) {
            lowerStatus(DiskStatus.STALE);
        }
        // The witness and the origin depend on this disk's own generation, so it must not decrease.
        long diskGeneration = hardState.diskGenerations().getGeneration(nodeId);
        hardState = hardState.withGenerations(stored.merge(configured)).withDiskGeneration(nodeId, diskGeneration);
    }

    /** Lowers both layers' statuses to {@code detected}, and returns the hard state that must be made durable. */
    public HardState lowerStatus(DiskStatus detected) {
        hardState = hardState.withStatusAtMost(detected);
        return hardState;
    }

    public EntryLog getLog(Layer layer) {
        return getLayer(layer).getLog();
    }

    public @Nullable SnapshotDescriptor getSnapshot() {
        return snapshot;
    }

    /** Passes the logs to a new replica. This object must not be used afterwards. */
    public ReplicaState toReplicaState(ReplicaContext context) {
        return new ReplicaState(context, hardState, legacy, raft, snapshot == null ? null : snapshot.metadata());
    }

    private LayerState getLayer(Layer layer) {
        return layer == Layer.LEGACY ? legacy : raft;
    }
}
