package io.relaymem.verification.check;

import io.relaymem.verification.history.Attempt;
import io.relaymem.verification.history.RecallCall;
import io.relaymem.verification.history.ViewSample;
import io.relaymem.verification.model.ClusterHistory;
import io.relaymem.verification.model.NamespaceHistory;
import java.util.concurrent.atomic.LongAdder;

/** P6: an isolated minority commits no write, answers no linearizable recall, and clears accepts_writes within 2 s. */
final class MinorityCheck extends PromiseCheck {
    private final LongAdder writes = requireEvidence("writes sent to an isolated node");
    private final LongAdder recalls = requireEvidence("linearizable recalls");

    MinorityCheck(ClusterHistory cluster) {
        super(Promise.P6_MINORITY, cluster);
    }

    @Override
    void checkCluster() {
        for (ViewSample sample : cluster.views().getSamples()) {
            if (sample.view().acceptsWrites()
                    && cluster.faults()
                            .wasIsolated(sample.node(), sample.start() - AnswerBoundCheck.BOUND_MICROS, sample.end())) {
                reportViolation("accepts_writes is true after 2 s of isolation", sample);
            }
        }
    }

    @Override
    void checkNamespace(NamespaceHistory namespace) {
        for (Attempt attempt : namespace.getAttempts()) {
            if (!cluster.faults().wasIsolated(attempt.node(), attempt.start(), attempt.end())) {
                continue;
            }
            if (!(attempt.call() instanceof RecallCall recall)) {
                writes.increment();
            } else if (recall.isLinearizable()) {
                recalls.increment();
            }
            if (namespace.isApplyingAttempt(attempt) || attempt.isLinearizableResult()) {
                reportViolation("an isolated node did not refuse", attempt);
            }
        }
    }
}
