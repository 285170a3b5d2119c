package io.relaymem.consensus.read;

import io.relaymem.consensus.log.EntryLog;
import io.relaymem.consensus.log.Fence;
import io.relaymem.consensus.log.Layer;
import io.relaymem.consensus.log.Position;
import io.relaymem.consensus.request.ReadSubmission;
import io.relaymem.consensus.state.ReplicaState;

/** Locates a namespace's last write in this node's history, across the fence, whether committed or not. */
final class LastWrites {
    private LastWrites() {}

    /** Returns a position at or after the last write to the namespace that this node holds at or below {@code limit}. */
    static Position find(ReplicaState state, long namespaceHash, Position limit) {
        Fence fence = state.getFence();
        long maxLegacyIndex = limit.layer() == Layer.LEGACY ? getMaxIndex(state, limit) : Long.MAX_VALUE;
        if (fence != null) {
            if (limit.layer() == Layer.RAFT) {
                Position position = findInLayer(state, Layer.RAFT, namespaceHash, getMaxIndex(state, limit));
                if (position.index() > fence.position().index()) {
                    return position;
                }
            }
            maxLegacyIndex = Math.min(maxLegacyIndex, fence.lastLegacy().index());
        }
        return findInLayer(state, Layer.LEGACY, namespaceHash, maxLegacyIndex);
    }

    /** In a log that diverges from {@code limit}, an entry of a lower epoch can have a higher index. */
    private static long getMaxIndex(ReplicaState state, Position limit) {
        return state.getLog(limit.layer()).contains(limit) ? limit.index() : Long.MAX_VALUE;
    }

    private static Position findInLayer(ReplicaState state, Layer layer, long namespaceHash, long maxIndex) {
        EntryLog log = state.getLog(layer);
        if (namespaceHash == ReadSubmission.ALL_NAMESPACES) {
            return log.getPosition(Math.clamp(maxIndex, log.getBase().index(), log.getLastIndex()));
        }
        return log.getPosition(
                log.findLastWrite(namespaceHash, state.getLayer(layer).getAppliedIndex(), maxIndex));
    }
}
