package io.relaymem.simulator.invariant;

import io.relaymem.api.cluster.DiskStatus;
import io.relaymem.consensus.config.Generations;
import io.relaymem.simulator.cluster.Attempt;
import io.relaymem.simulator.cluster.MigrationAttempt;
import io.relaymem.simulator.cluster.RecallAttempt;
import io.relaymem.simulator.cluster.SimulatedNode;
import io.relaymem.simulator.cluster.WriteAttempt;
import java.util.HashMap;
import java.util.Map;

/**
 * Once a replacement is current, no quorum can form with the old machine: a later write or linearizable recall succeeds
 * only in a process that knows of the replacement, which is never the old machine's.
 */
final class ReplacedMachineNeverCounts extends Invariant {
    private final Map<Integer, Generations> requiredByAttemptId = new HashMap<>();
    private Generations rejoined = Generations.INITIAL;

    @Override
    public void onPolled(SimulatedNode node) {
        if (node.getGeneration().number() > 0 && node.getLowestStatus() == DiskStatus.CURRENT) {
            rejoined = rejoined.merge(node.getNodeId(), node.getGeneration());
        }
    }

    @Override
    public void onSubmitted(Attempt<?> attempt) {
        if (!rejoined.isInitial()) {
            requiredByAttemptId.put(attempt.getId(), rejoined);
        }
    }

    @Override
    public void onAnswered(Attempt<?> attempt) {
        Generations required = requiredByAttemptId.remove(attempt.getId());
        if (required == null || !hasUsedQuorum(attempt)) {
            return;
        }
        Generations known = attempt.getNode().getReplica().getGenerations();
        if (!known.merge(required).equals(known)) {
            throw createViolation(attempt + " succeeded under " + known + ", after the rejoin of " + required);
        }
    }

    private static boolean hasUsedQuorum(Attempt<?> attempt) {
        return switch (attempt) {
            case WriteAttempt write -> write.isAcknowledged();
            case RecallAttempt recall -> recall.isServed() && recall.getMinIndex() < 0;
            case MigrationAttempt _ -> false;
        };
    }
}
