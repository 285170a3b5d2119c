package io.relaymem.consensus.recovery;

import io.relaymem.api.cluster.DiskStatus;
import io.relaymem.consensus.log.EntryType;
import io.relaymem.consensus.log.Layer;
import io.relaymem.consensus.port.ReplicaListener;
import io.relaymem.consensus.replication.ControlRequests;
import io.relaymem.consensus.state.ReplicaState;
import io.relaymem.consensus.view.ClusterView;

/** Makes a stale or unverified node current: it must apply an entry that was created after its process started. */
public final class Rejoin {
    private final ReplicaState state;
    private final ControlRequests controlRequests;
    private final DiskGenerationTracker diskGenerations;

    public Rejoin(ReplicaState state, ControlRequests controlRequests, DiskGenerationTracker diskGenerations) {
        this.state = state;
        this.controlRequests = controlRequests;
        this.diskGenerations = diskGenerations;
    }

    public void requestEntries() {
        for (Layer layer : Layer.values()) {
            if (state.getHardState().getStatus(layer) != DiskStatus.CURRENT) {
                requestEntry(layer);
            }
        }
        coverLegacyAfterFence();
    }

    /** Makes the node current without an entry. */
    public void declareCurrent() {
        if (state.getHardState().getLowestStatus() != DiskStatus.CURRENT) {
            diskGenerations.takeOverrideGeneration();
        }
        for (Layer layer : Layer.values()) {
            state.markCurrent(layer, ReplicaListener.Event.DECLARED_CURRENT);
        }
    }

    public void onRejoinApplied(Layer layer, long token) {
        if (!diskGenerations.holdsGeneration() || token != diskGenerations.getRejoinToken()) {
            return;
        }
        // Before RaftEnabled nobody campaigns, so the lost disk cannot have held a Raft vote or entry.
        if (layer == Layer.LEGACY && !state.getApplied().isRaftEnabled()) {
            state.markCurrent(Layer.RAFT, ReplicaListener.Event.REJOINED);
        }
        // Last, so that a node that crashes between the two WAL records requests another entry in this layer.
        state.markCurrent(layer, ReplicaListener.Event.REJOINED);
        coverLegacyAfterFence();
    }

    /** Without a leader, a new generation would only supersede the intact disk that this start may be missing. */
    private void requestEntry(Layer layer) {
        if (state.getLayer(layer).getLeaderId() != ClusterView.NO_NODE) {
            diskGenerations.takeGeneration();
        }
        if (diskGenerations.holdsGeneration()) {
            controlRequests.requestEntry(layer, EntryType.REJOIN, diskGenerations.getRejoinToken());
        }
    }

    private void coverLegacyAfterFence() {
        if (state.getApplied().hasFence() && state.getHardState().raftStatus() == DiskStatus.CURRENT) {
            state.markCurrent(Layer.LEGACY, ReplicaListener.Event.REJOINED);
        }
    }
}
