package io.relaymem.verification.model;

import io.relaymem.verification.history.Attempt;
import io.relaymem.verification.history.WriteCall;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;

/**
 * All attempts with one request id, by start time. {@code attempts} have the contents of the first one, and {@code
 * conflicts} have others; the workload sends those only after the first contents have a result.
 */
public record LogicalWrite(WriteCall call, List<Attempt> attempts, List<Attempt> conflicts) {

    /** Returns the attempt that was first to receive an acknowledgement or a failed condition. */
    public Optional<Attempt> findFirstResult() {
        return attempts.stream()
                .filter(attempt -> attempt.reply().isWriteResult())
                .min(Comparator.comparingLong(Attempt::end));
    }

    /** Returns the attempts that may have applied the write: not refused, and sent before its result was known. */
    public List<Attempt> getCandidateAttempts() {
        long resultTime = findFirstResult().map(Attempt::end).orElse(Long.MAX_VALUE);
        return attempts.stream()
                .filter(attempt -> !attempt.reply().isRefusal() && attempt.start() <= resultTime)
                .toList();
    }

    /** Returns whether the write may have been applied, but no attempt says so. */
    public boolean isUnresolved() {
        return findFirstResult().isEmpty() && !getCandidateAttempts().isEmpty();
    }
}
