package io.relaymem.simulator.invariant;

import io.relaymem.consensus.log.Position;
import io.relaymem.consensus.view.ClusterView;
import io.relaymem.simulator.cluster.AppliedEntry;
import io.relaymem.simulator.cluster.SimulatedCluster;
import io.relaymem.simulator.cluster.SimulatedNode;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.stream.Collectors;

/** Once a later epoch has committed, a leader stops claiming writes within the contact timeout on its own clock. */
final class ReplacedLeaderYields extends Invariant {
    private final SimulatedCluster cluster;

    /** For each epoch in the history, every node's monotonic time when its first entry was applied. */
    private final TreeMap<Long, Map<SimulatedNode, Long>> startNanosByEpoch = new TreeMap<>();

    private Position lastPosition = Position.ORIGIN;

    ReplacedLeaderYields(SimulatedCluster cluster) {
        this.cluster = cluster;
    }

    @Override
    public void onCommitted(AppliedEntry entry) {
        Position previous = lastPosition;
        lastPosition = entry.position();
        // A jump raises the epoch, but replaces no leader.
        if (previous.layer() == lastPosition.layer() && previous.epoch() == lastPosition.epoch()) {
            return;
        }
        startNanosByEpoch.computeIfAbsent(
                entry.epoch(),
                _ -> cluster.getMachines().stream()
                        .collect(Collectors.toMap(
                                node -> node, node -> node.getClock().getMonotonicNanos())));
    }

    @Override
    public void onPolled(SimulatedNode node) {
        ClusterView view = node.getReplica().getView();
        Map.Entry<Long, Map<SimulatedNode, Long>> successor =
                view.acceptsWrites() ? startNanosByEpoch.higherEntry(view.epoch()) : null;
        if (successor == null) {
            return;
        }
        long overlapNanos = view.deadlineNanos()
                - Objects.requireNonNull(successor.getValue().get(node));
        if (overlapNanos > cluster.getSettings().timeouts().getContactNanos()) {
            throw createViolation(node + " accepts writes in epoch " + view.epoch() + " until " + overlapNanos
                    + " ns after epoch " + successor.getKey() + " began");
        }
    }
}
