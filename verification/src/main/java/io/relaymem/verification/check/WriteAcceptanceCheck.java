package io.relaymem.verification.check;

import io.relaymem.verification.history.Attempt;
import io.relaymem.verification.history.Reply;
import io.relaymem.verification.history.ViewSample;
import io.relaymem.verification.history.WriteCall;
import io.relaymem.verification.model.ClusterHistory;
import io.relaymem.verification.model.NamespaceHistory;
import java.util.concurrent.atomic.LongAdder;

/** P5: a node that reported accepts_writes answers each write explicitly, and clears the flag within 2 s of its replacement. */
final class WriteAcceptanceCheck extends PromiseCheck {
    private final LongAdder writes = requireEvidence("writes sent to such a node");
    private final LongAdder claims = requireEvidence("samples with accepts_writes");

    WriteAcceptanceCheck(ClusterHistory cluster) {
        super(Promise.P5_WRITE_ACCEPTANCE, cluster);
    }

    @Override
    void checkCluster() {
        for (ViewSample sample : cluster.views().getSamples()) {
            if (sample.view().acceptsWrites()) {
                claims.increment();
                long epoch = cluster.acknowledgements()
                        .getHighestEpochBefore(sample.start() - AnswerBoundCheck.BOUND_MICROS);
                if (epoch > sample.view().epoch()) {
                    reportViolation("accepts_writes is true 2 s after an acknowledgement in epoch " + epoch, sample);
                }
            }
        }
    }

    @Override
    void checkNamespace(NamespaceHistory namespace) {
        for (Attempt attempt : namespace.getAttempts()) {
            if (attempt.call() instanceof WriteCall
                    && cluster.views()
                            .findViewBefore(attempt)
                            .filter(ViewSample.View::acceptsWrites)
                            .isPresent()
                    && !cluster.faults().wasInterrupted(attempt)) {
                writes.increment();
                if (attempt.reply() instanceof Reply.Missing || attempt.reply() instanceof Reply.Malformed) {
                    reportViolation("neither a result nor an explicit error", attempt);
                }
            }
        }
    }
}
