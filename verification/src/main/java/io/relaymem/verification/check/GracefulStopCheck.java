package io.relaymem.verification.check;

import io.relaymem.verification.history.ActionResult;
import io.relaymem.verification.history.Attempt;
import io.relaymem.verification.history.Reply;
import io.relaymem.verification.model.Acknowledgements;
import io.relaymem.verification.model.ClusterHistory;
import io.relaymem.verification.model.CommittedWrite;
import io.relaymem.verification.model.NamespaceHistory;
import java.util.List;
import java.util.concurrent.atomic.LongAdder;

/** After SIGTERM a node exits by itself, and a write that it leaves unanswered has not been executed. */
final class GracefulStopCheck extends ActionCheck<ActionResult.Stop> {
    /** After this time, the cluster's supervisor sends SIGKILL. */
    private static final long EXIT_TIMEOUT_MICROS = 10_000_000;

    private final LongAdder stops = requireEvidence("stops");
    private final LongAdder leaderChanges = declareEvidence("with a successor's acknowledgement before the exit");
    private final LongAdder unansweredWrites = declareEvidence("unanswered writes that a retry applied");

    GracefulStopCheck(ClusterHistory cluster) {
        super(Promise.GRACEFUL_STOPS, cluster, ActionResult.Stop.class);
    }

    @Override
    void checkCluster() {
        Acknowledgements acknowledgements = cluster.acknowledgements();
        for (ActionResult.Stop stop : actions) {
            stops.increment();
            if (acknowledgements.getHighestEpochBefore(stop.end())
                    > acknowledgements.getHighestEpochBefore(stop.start())) {
                leaderChanges.increment();
            }
            if (stop.end() - stop.start() >= EXIT_TIMEOUT_MICROS) {
                reportViolation("the node did not exit within 10 s", stop);
            }
        }
    }

    @Override
    void checkNamespace(NamespaceHistory namespace) {
        for (CommittedWrite write : namespace.getCommittedWrites().values()) {
            List<Attempt> candidates = write.write().getCandidateAttempts();
            if (wasCutOffByStop(candidates.getFirst())) {
                unansweredWrites.increment();
                Attempt retry = candidates.stream()
                        .filter(attempt -> !wasCutOffByStop(attempt))
                        .findFirst()
                        .orElseThrow();
                if (write.getIndex() <= cluster.acknowledgements().getHighestIndexBefore(retry.start())) {
                    reportViolation(
                            "the node produced " + write.result() + ", but did not answer", candidates.getFirst());
                }
            }
        }
    }

    private boolean wasCutOffByStop(Attempt attempt) {
        return attempt.reply() instanceof Reply.Missing
                && actions.stream()
                        .anyMatch(stop -> stop.node() == attempt.node()
                                && stop.start() <= attempt.end()
                                && attempt.start() <= stop.end());
    }
}
