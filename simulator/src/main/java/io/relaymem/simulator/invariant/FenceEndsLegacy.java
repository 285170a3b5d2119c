package io.relaymem.simulator.invariant;

import io.relaymem.consensus.log.EntryType;
import io.relaymem.consensus.log.Fence;
import io.relaymem.consensus.log.Layer;
import io.relaymem.consensus.state.ReplicaState;
import io.relaymem.simulator.cluster.AppliedEntry;
import io.relaymem.simulator.cluster.SimulatedCluster;
import io.relaymem.simulator.cluster.SimulatedNode;

/**
 * The history is the legacy entries through F, one fence, and then Raft entries. The legacy layer never commits an entry
 * above F. A node that holds a fence is sealed and holds the legacy entries that the fence includes.
 */
final class FenceEndsLegacy extends Invariant {
    private final SimulatedCluster cluster;
    private long maxLegacyCommitIndex;

    FenceEndsLegacy(SimulatedCluster cluster) {
        this.cluster = cluster;
    }

    @Override
    public void onCommitted(AppliedEntry entry) {
        AppliedEntry fence = cluster.getFenceEntry();
        boolean isSecondFence = fence != null && entry.type() == EntryType.FENCE && entry.index() != fence.index();
        if (isSecondFence || entry.position().layer() != (fence == null ? Layer.LEGACY : Layer.RAFT)) {
            throw createViolation("the history has " + entry + ", but its fence is " + fence);
        }
    }

    @Override
    public void onPolled(SimulatedNode node) {
        ReplicaState state = node.getState();
        maxLegacyCommitIndex =
                Math.max(maxLegacyCommitIndex, state.getLayer(Layer.LEGACY).getCommitIndex());
        AppliedEntry committedFence = cluster.getFenceEntry();
        if (committedFence != null && maxLegacyCommitIndex >= committedFence.historyIndex()) {
            throw createViolation("the legacy layer committed index " + maxLegacyCommitIndex
                    + ", but the fence has index " + committedFence.historyIndex());
        }
        Fence fence = state.getFence();
        if (fence != null && !state.getHardState().sealed()) {
            throw createViolation(node + " holds " + fence + " but is not sealed");
        }
        if (fence != null
                && !state.getApplied().hasFence()
                && !state.getLog(Layer.LEGACY).contains(fence.lastLegacy())) {
            throw createViolation(node + " holds " + fence + " without its last legacy entry");
        }
    }
}
