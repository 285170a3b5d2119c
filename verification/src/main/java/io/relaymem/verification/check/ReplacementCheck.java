package io.relaymem.verification.check;

import io.relaymem.verification.history.ActionResult;
import io.relaymem.verification.history.Attempt;
import io.relaymem.verification.model.ClusterHistory;
import io.relaymem.verification.model.NamespaceHistory;
import java.util.concurrent.atomic.LongAdder;

/**
 * A replaced machine that returns with its intact disk applies no write, answers no linearizable recall, and exits.
 * {@link DurabilityCheck} and {@link DigestCheck} cover the state of its replacement.
 */
final class ReplacementCheck extends ActionCheck<ActionResult.ReplacedMachineStart> {
    private final LongAdder starts = requireEvidence("returns of a replaced machine");
    private final LongAdder requests = declareEvidence("requests sent to one");

    ReplacementCheck(ClusterHistory cluster) {
        super(Promise.MACHINE_REPLACEMENTS, cluster, ActionResult.ReplacedMachineStart.class);
    }

    @Override
    void checkCluster() {
        for (ActionResult.ReplacedMachineStart start : actions) {
            starts.increment();
            if (!start.superseded()) {
                reportViolation("the machine did not exit as superseded", start);
            }
        }
    }

    @Override
    void checkNamespace(NamespaceHistory namespace) {
        for (Attempt attempt : namespace.getAttempts()) {
            if (actions.stream()
                    .anyMatch(start -> start.node() == attempt.node()
                            && start.start() <= attempt.start()
                            && attempt.end() <= start.end())) {
                requests.increment();
                if (namespace.isApplyingAttempt(attempt) || attempt.isLinearizableResult()) {
                    reportViolation("a replaced machine did not refuse", attempt);
                }
            }
        }
    }
}
