package io.relaymem.simulator.invariant;

import io.relaymem.simulator.cluster.AppliedEntry;
import io.relaymem.simulator.cluster.SimulatedCluster;
import io.relaymem.simulator.cluster.WriteAttempt;
import java.util.Arrays;

/** Writes that are not forwardable commit at most once, in the order of their submission to one node. */
final class SubmissionOrder extends Invariant {
    private final int[] lastCommittedIds;

    SubmissionOrder(SimulatedCluster cluster) {
        lastCommittedIds = new int[cluster.getSettings().nodeCount() + 1];
        Arrays.fill(lastCommittedIds, -1);
    }

    @Override
    public void onCommitted(AppliedEntry entry) {
        if (entry.write() == null || entry.write().attempt().isForwardable()) {
            return;
        }
        WriteAttempt attempt = entry.write().attempt();
        int nodeId = attempt.getNode().getId();
        if (attempt.getId() <= lastCommittedIds[nodeId]) {
            throw createViolation(
                    attempt + " committed at index " + entry.index() + ", after attempt " + lastCommittedIds[nodeId]);
        }
        lastCommittedIds[nodeId] = attempt.getId();
    }
}
