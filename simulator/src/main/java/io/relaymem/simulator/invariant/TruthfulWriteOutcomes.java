package io.relaymem.simulator.invariant;

import io.relaymem.consensus.request.Refusal;
import io.relaymem.consensus.request.WriteOutcome;
import io.relaymem.simulator.cluster.AppliedEntry;
import io.relaymem.simulator.cluster.Attempt;
import io.relaymem.simulator.cluster.WriteAttempt;

/**
 * An acknowledgement is the result of that attempt's own entry in the history. An attempt that was redirected, or refused
 * with anything but {@code OUTCOME_UNKNOWN}, never commits, before or after its answer.
 */
final class TruthfulWriteOutcomes extends Invariant {
    @Override
    public void onAnswered(Attempt<?> attempt) {
        if (attempt instanceof WriteAttempt write) {
            checkOutcome(write);
        }
    }

    @Override
    public void onCommitted(AppliedEntry entry) {
        if (entry.write() != null) {
            checkOutcome(entry.write().attempt());
        }
    }

    private void checkOutcome(WriteAttempt attempt) {
        WriteOutcome outcome = attempt.getOutcome();
        if (outcome != null && !isTruthful(attempt, outcome)) {
            throw createViolation(
                    attempt + " was answered " + outcome + ", but its entries are " + attempt.getCommittedEntries());
        }
    }

    private static boolean isTruthful(WriteAttempt attempt, WriteOutcome outcome) {
        return switch (outcome) {
            case WriteOutcome.Applied result ->
                attempt.getCommittedEntries().stream()
                        .anyMatch(entry -> new AppliedEntry.Write(attempt, result).equals(entry.write()));
            case WriteOutcome.Refused(Refusal refusal) -> refusal == Refusal.OUTCOME_UNKNOWN || !attempt.isCommitted();
            case WriteOutcome.Redirected _ -> !attempt.isCommitted();
        };
    }
}
