package io.relaymem.verification.check;

import io.relaymem.verification.model.ClusterHistory;
import io.relaymem.verification.model.NamespaceHistory;
import io.relaymem.verification.model.Recall;
import java.util.concurrent.atomic.LongAdder;

/** A linearizable recall includes every write that an earlier recall included, even if it is not yet acknowledged. */
final class ReadAfterReadCheck extends PromiseCheck {
    private final LongAdder recalls = requireEvidence("recalls after another recall");

    ReadAfterReadCheck(ClusterHistory cluster) {
        super(Promise.READ_AFTER_READ, cluster);
    }

    @Override
    void checkNamespace(NamespaceHistory namespace) {
        for (Recall recall : namespace.getRecalls()) {
            long requiredIndex = namespace.getLastWriteIndex(
                    namespace.getHighestRecalledIndexBefore(recall.attempt().start()));
            if (recall.call().isLinearizable() && requiredIndex > 0) {
                recalls.increment();
                if (recall.result().index() < requiredIndex) {
                    reportViolation("an earlier recall included the write at index " + requiredIndex, recall);
                }
            }
        }
    }
}
