package io.relaymem.simulator.request;

import io.relaymem.consensus.request.WriteDecision;
import io.relaymem.simulator.cluster.WriteAttempt;
import io.relaymem.simulator.invariant.InvariantViolation;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.OptionalLong;

/** Checks that a write with an unknown outcome never commits above the first index that its decision reports. */
final class DecisionChecker {
    private final Map<WriteAttempt, WriteDecision> openDecisions = new LinkedHashMap<>();
    private final Map<WriteAttempt, Long> decidedIndexes = new LinkedHashMap<>();

    /** Returns {@code decision}. */
    WriteDecision trackDecision(WriteAttempt write, WriteDecision decision) {
        openDecisions.put(write, decision);
        return decision;
    }

    void pollDecisions() {
        openDecisions.entrySet().removeIf(entry -> {
            OptionalLong decidedIndex = entry.getValue().findDecidedIndex();
            decidedIndex.ifPresent(index -> decidedIndexes.put(entry.getKey(), index));
            return decidedIndex.isPresent();
        });
    }

    void checkCommits() {
        decidedIndexes.forEach((write, decidedIndex) -> {
            if (write.getCommittedEntries().stream().anyMatch(entry -> entry.index() > decidedIndex)) {
                throw new InvariantViolation(
                        "WriteDecision", write + " committed above its decided index " + decidedIndex);
            }
        });
    }
}
