package io.relaymem.consensus.recovery;

import io.relaymem.consensus.log.EntryType;
import io.relaymem.consensus.log.Layer;
import io.relaymem.consensus.port.ReplicaListener;
import io.relaymem.consensus.replication.ControlRequests;
import io.relaymem.consensus.state.ReplicaState;
import io.relaymem.consensus.view.DiskStatus;

/** Makes a stale or unverified node current: it must apply an entry that was created after its process started. */
public final class Rejoin {
    private final ReplicaState state;
    private final ControlRequests controlRequests;

    public Rejoin(ReplicaState state, ControlRequests controlRequests) {
        this.state = state;
        this.controlRequests = controlRequests;
    }

    public void requestEntries() {
        for (Layer layer : Layer.values()) {
            if (state.getHardState().getStatus(layer) != DiskStatus.CURRENT) {
                controlRequests.requestEntry(
                        layer, EntryType.REJOIN, state.getContext().incarnation());
            }
        }
        coverLegacyAfterFence();
    }

    public void onRejoinApplied(Layer layer, long incarnation) {
        if (incarnation != state.getContext().incarnation()) {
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

    private void coverLegacyAfterFence() {
        if (state.getApplied().hasFence() && state.getHardState().raftStatus() == DiskStatus.CURRENT) {
            state.markCurrent(Layer.LEGACY, ReplicaListener.Event.REJOINED);
        }
    }
}
