package io.relaymem.verification.check;

import io.relaymem.verification.model.ClusterHistory;
import io.relaymem.verification.model.CommittedWrite;
import io.relaymem.verification.model.NamespaceHistory;
import io.relaymem.verification.model.Recall;
import io.relaymem.verification.model.RunningMaximum;
import java.util.Collection;
import java.util.concurrent.atomic.LongAdder;

/** P4: a recall includes every write to its namespace acknowledged before it was sent, or reaches its min_index. */
final class FreshRecallCheck extends PromiseCheck {
    private final LongAdder linearizableRecalls = requireEvidence("linearizable recalls after a write");
    private final LongAdder minIndexRecalls = requireEvidence("recalls with min_index");

    FreshRecallCheck(ClusterHistory cluster) {
        super(Promise.P4_FRESH_RECALLS, cluster);
    }

    @Override
    void checkNamespace(NamespaceHistory namespace) {
        Collection<CommittedWrite> writes = namespace.getCommittedWrites().values();
        RunningMaximum acknowledgedIndex = new RunningMaximum(
                writes.stream().mapToLong(CommittedWrite::end).toArray(),
                writes.stream().mapToLong(CommittedWrite::getIndex).toArray());
        for (Recall recall : namespace.getRecalls()) {
            boolean linearizable = recall.call().isLinearizable();
            long requiredIndex = linearizable
                    ? acknowledgedIndex.getMaximumBefore(recall.attempt().start())
                    : recall.call().minIndex();
            if (requiredIndex > 0) {
                (linearizable ? linearizableRecalls : minIndexRecalls).increment();
            }
            if (recall.result().index() < requiredIndex) {
                reportViolation("stale recall, expected index " + requiredIndex + " or higher", recall);
            }
        }
    }
}
