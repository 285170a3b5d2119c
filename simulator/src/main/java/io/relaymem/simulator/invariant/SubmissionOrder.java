package io.relaymem.simulator.invariant;

import io.relaymem.simulator.cluster.AppliedEntry;
import io.relaymem.simulator.cluster.SimulatedNode;
import io.relaymem.simulator.cluster.WriteAttempt;
import java.util.HashMap;
import java.util.Map;

/** Writes that are not forwardable commit at most once, in the order of their submission to one node. */
final class SubmissionOrder extends Invariant {
    private final Map<SimulatedNode, Integer> lastCommittedIds = new HashMap<>();

    @Override
    public void onCommitted(AppliedEntry entry) {
        if (entry.write() == null || entry.write().attempt().isForwardable()) {
            return;
        }
        WriteAttempt attempt = entry.write().attempt();
        Integer previousId = lastCommittedIds.put(attempt.getNode(), attempt.getId());
        if (previousId != null && attempt.getId() <= previousId) {
            throw createViolation(attempt + " committed at index " + entry.index() + ", after attempt " + previousId);
        }
    }
}
