package io.relaymem.simulator.invariant;

import io.relaymem.consensus.log.EntryType;
import io.relaymem.consensus.port.ReplicaListener;
import io.relaymem.consensus.request.MigrationOutcome;
import io.relaymem.simulator.cluster.AppliedEntry;
import io.relaymem.simulator.cluster.Attempt;
import io.relaymem.simulator.cluster.MigrationAttempt;
import io.relaymem.simulator.cluster.SimulatedCluster;
import io.relaymem.simulator.cluster.SimulatedNode;
import java.util.HashSet;
import java.util.Set;

/** The answers to an operator's commands agree with the history, and no digest check finds a difference that was not injected. */
final class TruthfulMigrationOutcomes extends Invariant {
    private final SimulatedCluster cluster;
    private final Set<Integer> attemptIdsAfterFence = new HashSet<>();
    private boolean finalized;
    private boolean differenceInjected;

    TruthfulMigrationOutcomes(SimulatedCluster cluster) {
        this.cluster = cluster;
    }

    @Override
    public void onCommitted(AppliedEntry entry) {
        finalized |= entry.type() == EntryType.MIGRATION_FINALIZE;
    }

    @Override
    public void onReplicaEvent(SimulatedNode node, ReplicaListener.Event event, String detail) {
        if (event == ReplicaListener.Event.DIGEST_MISMATCH && !differenceInjected) {
            throw createViolation(node + " found different digests: " + detail);
        }
    }

    @Override
    public void onApplied(SimulatedNode node, AppliedEntry entry) {
        differenceInjected |= node.isDigestDiverged();
    }

    @Override
    public void onSubmitted(Attempt<?> attempt) {
        if (attempt instanceof MigrationAttempt && cluster.getFenceEntry() != null) {
            attemptIdsAfterFence.add(attempt.getId());
        }
    }

    @Override
    public void onAnswered(Attempt<?> attempt) {
        if (!(attempt instanceof MigrationAttempt command) || command.getStep() == null) {
            return;
        }
        boolean isAfterFence = attemptIdsAfterFence.contains(command.getId());
        boolean isWronglyBlocked = isAfterFence && command.getOutcome() instanceof MigrationOutcome.Blocked;
        boolean isFalse = switch (command.getStep()) {
            case START, ABORT -> command.isDone() && isAfterFence;
            case HANDOFF -> isWronglyBlocked || (command.isDone() && cluster.getFenceEntry() == null);
            case FINALIZE -> isWronglyBlocked || (command.isDone() && !finalized);
        };
        if (isFalse) {
            throw createViolation(command + ", submitted " + (isAfterFence ? "after" : "before")
                    + " the fence committed, was answered " + command.getOutcome());
        }
    }
}
