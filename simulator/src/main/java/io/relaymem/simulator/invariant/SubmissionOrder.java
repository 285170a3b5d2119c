package io.relaymem.simulator.invariant;

import io.relaymem.api.Operation;
import io.relaymem.simulator.cluster.AppliedEntry;
import io.relaymem.simulator.cluster.SimulatedNode;
import io.relaymem.simulator.cluster.WriteAttempt;
import io.relaymem.simulator.model.Memory;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Writes that are not forwardable commit at most once, in the order of their submission to one node. Other namespaces may
 * overtake one that has had a large batch of updates.
 */
final class SubmissionOrder extends Invariant {
    private static final int LARGE_UPDATE_COUNT = 100;

    /** The writes of one node to {@code namespace}, or to all namespaces that are not overtaken if that is null. */
    private record Sequence(SimulatedNode node, @Nullable String namespace) {}

    private final Map<Sequence, Integer> lastCommittedIds = new HashMap<>();
    private final Set<String> overtakenNamespaces = new HashSet<>();

    @Override
    public void onCommitted(AppliedEntry entry) {
        if (entry.write() == null || entry.write().attempt().isForwardable()) {
            return;
        }
        WriteAttempt attempt = entry.write().attempt();
        String namespace = Memory.toText(attempt.getRequest().namespace());
        long updateCount = attempt.getRequest().operations().stream()
                .filter(Operation.Update.class::isInstance)
                .count();
        if (updateCount >= LARGE_UPDATE_COUNT) {
            overtakenNamespaces.add(namespace);
        }
        checkOrder(new Sequence(attempt.getNode(), namespace), attempt, entry.index());
        if (!overtakenNamespaces.contains(namespace)) {
            checkOrder(new Sequence(attempt.getNode(), null), attempt, entry.index());
        }
    }

    private void checkOrder(Sequence sequence, WriteAttempt attempt, long index) {
        Integer previousId = lastCommittedIds.put(sequence, attempt.getId());
        if (previousId != null && attempt.getId() <= previousId) {
            throw createViolation(attempt + " committed at index " + index + ", after attempt " + previousId);
        }
    }
}
