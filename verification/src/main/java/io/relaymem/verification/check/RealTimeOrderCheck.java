package io.relaymem.verification.check;

import io.relaymem.verification.model.Acknowledgements;
import io.relaymem.verification.model.ClusterHistory;
import io.relaymem.verification.model.CommittedWrite;
import io.relaymem.verification.model.NamespaceHistory;
import java.util.concurrent.atomic.LongAdder;

/** A write's index is above every index acknowledged, in any namespace, or recalled in its own, before it was sent. */
final class RealTimeOrderCheck extends PromiseCheck {
    private final LongAdder writes = requireEvidence("writes ordered after an earlier reply");

    RealTimeOrderCheck(ClusterHistory cluster) {
        super(Promise.REAL_TIME_ORDER, cluster);
    }

    @Override
    void checkNamespace(NamespaceHistory namespace) {
        Acknowledgements acknowledgements = cluster.selectAcknowledgements(namespace);
        for (CommittedWrite write : namespace.getCommittedWrites().values()) {
            long earlierIndex = Math.max(
                    acknowledgements.getHighestIndexBefore(write.start()),
                    namespace.getHighestRecalledIndexBefore(write.start()));
            if (earlierIndex > 0) {
                writes.increment();
            }
            if (write.getIndex() <= earlierIndex) {
                reportViolation("index " + earlierIndex + " was returned before this write was sent", write);
            }
        }
    }
}
