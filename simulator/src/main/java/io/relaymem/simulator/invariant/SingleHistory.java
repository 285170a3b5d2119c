package io.relaymem.simulator.invariant;

import io.relaymem.consensus.log.EntryType;
import io.relaymem.consensus.port.ReplicaListener;
import io.relaymem.consensus.port.SnapshotMetadata;
import io.relaymem.simulator.cluster.AppliedEntry;
import io.relaymem.simulator.cluster.SimulatedCluster;
import io.relaymem.simulator.cluster.SimulatedNode;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * All nodes apply the same entry at each index, without gaps, and reach the same digest, also through snapshots. Epochs
 * and timestamps never decrease, and each new write authority has a higher epoch.
 */
final class SingleHistory extends Invariant {
    private final List<AppliedEntry> history;
    private final Map<SimulatedNode, Long> appliedIndexes = new HashMap<>();

    SingleHistory(SimulatedCluster cluster) {
        this.history = cluster.getHistory();
    }

    @Override
    public void onStopped(SimulatedNode node) {
        appliedIndexes.remove(node);
    }

    @Override
    public void onApplied(SimulatedNode node, AppliedEntry entry) {
        long expectedIndex = appliedIndexes.merge(node, 1L, Long::sum);
        if (entry.historyIndex() != expectedIndex) {
            throw createViolation(node + " applied index " + entry.historyIndex() + ", expected " + expectedIndex);
        }
        if (entry.historyIndex() <= history.size()
                && !getEntry(entry.historyIndex()).equals(entry)) {
            throw createViolation(
                    node + " applied " + entry + ", but the history has " + getEntry(entry.historyIndex()));
        }
    }

    @Override
    public void onCommitted(AppliedEntry entry) {
        if (entry.historyIndex() == 1) {
            return;
        }
        AppliedEntry previous = getEntry(entry.historyIndex() - 1);
        boolean hasNewAuthority =
                entry.position().layer() != previous.position().layer()
                        || entry.position().epoch() != previous.position().epoch();
        boolean isJump = entry.type() == EntryType.INDEX_JUMP;
        boolean isIndexValid = isJump ? entry.index() > previous.index() : entry.index() == previous.index() + 1;
        boolean isEpochValid =
                (hasNewAuthority || isJump) ? entry.epoch() > previous.epoch() : entry.epoch() == previous.epoch();
        if (!isIndexValid || !isEpochValid || entry.timestampMs() < previous.timestampMs()) {
            throw createViolation("the index, epoch or timestamp of " + entry + " cannot follow " + previous);
        }
    }

    @Override
    public void onReplicaEvent(SimulatedNode node, ReplicaListener.Event event, String detail) {
        if (event == ReplicaListener.Event.HISTORY_CONFLICT) {
            throw createViolation(node + " reports a conflict: " + detail);
        }
    }

    @Override
    public void onSnapshotLoaded(SimulatedNode node, SnapshotMetadata snapshot, long digest) {
        long index = snapshot.getHistoryIndex();
        appliedIndexes.put(node, index);
        if (index > history.size()) {
            throw createViolation(node + " loaded " + snapshot + ", but the history ends at " + history.size());
        }
        AppliedEntry entry = getEntry(index);
        if (digest != entry.digest()
                || snapshot.getClientIndex() != entry.index()
                || !snapshot.position().equals(entry.position())
                || snapshot.timestampMs() != entry.timestampMs()) {
            throw createViolation(
                    node + " loaded " + snapshot + " with digest " + digest + ", but the history has " + entry);
        }
    }

    private AppliedEntry getEntry(long index) {
        return history.get((int) index - 1);
    }
}
