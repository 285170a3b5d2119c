package io.relaymem.simulator.invariant;

import io.relaymem.api.cluster.MigrationStep;
import io.relaymem.consensus.port.ReplicaListener;
import io.relaymem.consensus.request.MigrationOutcome;
import io.relaymem.simulator.cluster.Attempt;
import io.relaymem.simulator.cluster.MigrationAttempt;
import io.relaymem.simulator.cluster.SimulatedCluster;
import io.relaymem.simulator.cluster.SimulatedNode;
import java.util.LinkedHashSet;
import java.util.Set;

/** If a check reports an injected difference before any handoff command, no node seals while that machine still differs. */
final class KnownDifferenceBlocksHandoff extends Invariant {
    private final SimulatedCluster cluster;
    private final Set<SimulatedNode> reportedMachines = new LinkedHashSet<>();
    private boolean handoffSubmitted;

    KnownDifferenceBlocksHandoff(SimulatedCluster cluster) {
        this.cluster = cluster;
    }

    @Override
    public void onSubmitted(Attempt<?> attempt) {
        handoffSubmitted |= attempt instanceof MigrationAttempt command && command.getStep() == MigrationStep.HANDOFF;
    }

    @Override
    public void onAnswered(Attempt<?> attempt) {
        if (!handoffSubmitted
                && attempt.getOutcome() instanceof MigrationOutcome.Checked result
                && result.nodes().stream()
                        .anyMatch(node -> node.comparison() == MigrationOutcome.Comparison.DIFFERENT)) {
            result.nodes().stream()
                    .filter(node -> node.comparison() != MigrationOutcome.Comparison.UNVERIFIED)
                    .map(node -> cluster.getNode(node.nodeId()))
                    .filter(SimulatedNode::isDigestDiverged)
                    .forEach(reportedMachines::add);
        }
    }

    @Override
    public void onReplicaEvent(SimulatedNode node, ReplicaListener.Event event, String detail) {
        for (SimulatedNode machine : reportedMachines) {
            if (event == ReplicaListener.Event.SEALED && machine.isDigestDiverged() && !machine.isReplaced()) {
                throw createViolation(node + " sealed although a check reported the difference of " + machine);
            }
        }
    }
}
