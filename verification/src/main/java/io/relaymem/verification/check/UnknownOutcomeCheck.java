package io.relaymem.verification.check;

import io.relaymem.verification.model.ClusterHistory;
import io.relaymem.verification.model.LogicalWrite;
import io.relaymem.verification.model.NamespaceHistory;
import java.util.concurrent.atomic.LongAdder;

/** Every write that may have been applied ends with a result. Without it, its namespace cannot be compared exactly. */
final class UnknownOutcomeCheck extends PromiseCheck {
    private final LongAdder decidedWrites = requireEvidence("writes with a known outcome");
    private final LongAdder resolvedWrites = declareEvidence("resolved by a retry");

    UnknownOutcomeCheck(ClusterHistory cluster) {
        super(Promise.UNKNOWN_OUTCOMES, cluster);
    }

    @Override
    void checkNamespace(NamespaceHistory namespace) {
        for (LogicalWrite write : namespace.getWrites()) {
            if (write.isUnresolved()) {
                reportViolation("no attempt returned a result", write.attempts().getLast());
                continue;
            }
            decidedWrites.increment();
            if (write.getCandidateAttempts().stream()
                    .anyMatch(attempt -> attempt.reply().isUnknown())) {
                resolvedWrites.increment();
            }
        }
    }
}
