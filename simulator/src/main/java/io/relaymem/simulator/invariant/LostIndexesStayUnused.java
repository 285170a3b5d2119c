package io.relaymem.simulator.invariant;

import io.relaymem.consensus.log.Layer;
import io.relaymem.consensus.request.Refusal;
import io.relaymem.consensus.state.ReplicaState;
import io.relaymem.consensus.view.ClusterView;
import io.relaymem.consensus.view.ReplicaProgress;
import io.relaymem.simulator.cluster.AppliedEntry;
import io.relaymem.simulator.cluster.Attempt;
import io.relaymem.simulator.cluster.RecallAttempt;
import io.relaymem.simulator.cluster.SimulatedCluster;
import io.relaymem.simulator.cluster.SimulatedNode;
import io.relaymem.simulator.cluster.SimulatedRestore;
import java.util.HashSet;
import java.util.List;
import java.util.Set;

/**
 * A restored cluster assigns no index of a lost history again, and its indexes and epochs exceed those of the first
 * cluster. It serves no recall whose {@code min_index} a restore skipped, and calls no other index of its range lost. A reported lag
 * counts entries, not skipped indexes.
 */
final class LostIndexesStayUnused extends Invariant {
    private final List<AppliedEntry> history;
    private final List<Integer> restoredLengths;
    private final Set<Long> lostIndexes = new HashSet<>();
    private long maxIndexWithoutJump;
    private long maxEpochWithoutJump;

    LostIndexesStayUnused(SimulatedCluster cluster, SimulatedRestore restore) {
        this.history = cluster.getHistory();
        this.restoredLengths = restore.listRestoredLengths();
        for (AppliedEntry entry : restore.lostEntries()) {
            lostIndexes.add(entry.index());
            if (entry.index() == entry.historyIndex()) {
                maxIndexWithoutJump = Math.max(maxIndexWithoutJump, entry.index());
                maxEpochWithoutJump = Math.max(maxEpochWithoutJump, entry.epoch());
            }
        }
    }

    @Override
    public void onApplied(SimulatedNode node, AppliedEntry entry) {
        if (lostIndexes.contains(entry.index())
                || entry.index() <= maxIndexWithoutJump
                || entry.epoch() <= maxEpochWithoutJump) {
            throw createViolation(entry + " has an index or epoch of a lost history");
        }
    }

    @Override
    public void onPolled(SimulatedNode node) {
        ClusterView view = node.getView();
        if (view.leader() != ClusterView.NO_NODE && view.epoch() <= maxEpochWithoutJump) {
            throw createViolation(node + " published " + view + " with an epoch of a lost history");
        }
    }

    @Override
    public void onSubmitted(Attempt<?> attempt) {
        ReplicaProgress progress = attempt.getNode().getReplica().getProgress();
        ReplicaState state = attempt.getNode().getState();
        long maxLag = history.size()
                + state.getLog(Layer.LEGACY).getLastIndex()
                + state.getLog(Layer.RAFT).getLastIndex();
        if (progress.lagEntries() > maxLag || progress.peers().stream().anyMatch(peer -> peer.lagEntries() > maxLag)) {
            throw createViolation(attempt.getNode() + " reports " + progress + ", expected no lag above " + maxLag);
        }
    }

    @Override
    public void onAnswered(Attempt<?> attempt) {
        if (attempt instanceof RecallAttempt recall) {
            boolean isRefusedAsLost = new RecallAttempt.Refused(Refusal.INDEX_LOST).equals(recall.getOutcome());
            boolean isAboveRestoredHistory = !restoredLengths.isEmpty()
                    && recall.getMinIndex() > history.getLast().index();
            boolean isUnassigned = isSkippedByRestore(recall.getMinIndex()) || isAboveRestoredHistory;
            if (isUnassigned ? recall.isServed() : isRefusedAsLost) {
                throw createViolation(recall + " was answered " + recall.getOutcome());
            }
        }
    }

    private boolean isSkippedByRestore(long index) {
        return restoredLengths.stream()
                .anyMatch(length -> index > history.get(length - 1).index()
                        && (length == history.size()
                                || index < history.get(length).index()));
    }
}
