package io.relaymem.simulator.invariant;

import io.relaymem.consensus.port.SnapshotMetadata;
import io.relaymem.simulator.cluster.AppliedEntry;
import io.relaymem.simulator.cluster.SimulatedCluster;
import io.relaymem.simulator.cluster.SimulatedNode;
import java.util.List;

/**
 * All nodes apply the same entry at each index, without gaps, and reach the same digest, also through snapshots. Epochs
 * and timestamps never decrease, and each new write authority has a higher epoch.
 */
final class SingleHistory extends Invariant {
    private final List<AppliedEntry> history;
    private final long[] appliedIndexes;

    SingleHistory(SimulatedCluster cluster) {
        this.history = cluster.getHistory();
        this.appliedIndexes = new long[cluster.getSettings().nodeCount() + 1];
    }

    @Override
    public void onStopped(SimulatedNode node) {
        appliedIndexes[node.getId()] = 0;
    }

    @Override
    public void onApplied(SimulatedNode node, AppliedEntry entry) {
        long expectedIndex = ++appliedIndexes[node.getId()];
        if (entry.index() != expectedIndex) {
            throw createViolation(node + " applied index " + entry.index() + ", expected " + expectedIndex);
        }
        if (entry.index() <= history.size() && !getEntry(entry.index()).equals(entry)) {
            throw createViolation(node + " applied " + entry + ", but the history has " + getEntry(entry.index()));
        }
    }

    @Override
    public void onCommitted(AppliedEntry entry) {
        if (entry.index() == 1) {
            return;
        }
        AppliedEntry previous = getEntry(entry.index() - 1);
        boolean hasNewAuthority =
                entry.position().layer() != previous.position().layer()
                        || entry.position().epoch() != previous.position().epoch();
        boolean isEpochValid = hasNewAuthority ? entry.epoch() > previous.epoch() : entry.epoch() == previous.epoch();
        if (!isEpochValid || entry.timestampMs() < previous.timestampMs()) {
            throw createViolation("the epoch or timestamp of " + entry + " cannot follow " + previous);
        }
    }

    @Override
    public void onSnapshotLoaded(SimulatedNode node, SnapshotMetadata snapshot, long digest) {
        long index = snapshot.getClientIndex();
        appliedIndexes[node.getId()] = index;
        if (index > history.size()) {
            throw createViolation(node + " loaded " + snapshot + ", but the history ends at " + history.size());
        }
        AppliedEntry entry = getEntry(index);
        if (digest != entry.digest()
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
