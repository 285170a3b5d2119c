package io.relaymem.verification.check;

import io.relaymem.verification.history.Attempt;
import io.relaymem.verification.history.FailureCode;
import io.relaymem.verification.history.RecallCall;
import io.relaymem.verification.history.Reply;
import io.relaymem.verification.history.ViewSample;
import io.relaymem.verification.model.ClusterHistory;
import io.relaymem.verification.model.NamespaceHistory;
import java.util.List;
import java.util.concurrent.atomic.LongAdder;

/** P8: status and health agree for one view_version, and requests served under that version behave as it says. */
final class OneViewCheck extends PromiseCheck {
    private final LongAdder comparedSamples = requireEvidence("status and health pairs of one view_version");
    private final LongAdder requests = requireEvidence("requests within one view");

    OneViewCheck(ClusterHistory cluster) {
        super(Promise.P8_ONE_VIEW, cluster);
    }

    @Override
    void checkCluster() {
        for (List<ViewSample> samples : cluster.views().getSamplesByView().values()) {
            ViewSample first = samples.getFirst();
            for (ViewSample sample : samples) {
                if (sample.health() != first.health()) {
                    comparedSamples.increment();
                }
                if (!sample.view().equals(first.view())) {
                    reportViolation("one view_version has two views", List.of(first, sample));
                }
            }
        }
    }

    @Override
    void checkNamespace(NamespaceHistory namespace) {
        for (Attempt attempt : namespace.getAttempts()) {
            cluster.views().findStableView(attempt).ifPresent(view -> {
                requests.increment();
                if (contradictsView(attempt, namespace, view)) {
                    reportViolation("the reply contradicts the node's " + view, attempt);
                }
            });
        }
    }

    private static boolean contradictsView(Attempt attempt, NamespaceHistory namespace, ViewSample.View view) {
        return switch (attempt.reply()) {
            case Reply.Redirected redirect -> view.acceptsWrites() || redirect.target() != view.leader();
            case Reply.Acknowledged result ->
                !attempt.protocol().isForwarded()
                        && namespace.isApplyingAttempt(attempt)
                        && (!view.acceptsWrites() || result.epoch() != view.epoch());
            case Reply.Recalled _, Reply.Listed _ -> attempt.isLinearizableResult() && !view.servesRecalls();
            case Reply.Failed failed ->
                (failed.code() == FailureCode.NO_LEADER && view.acceptsWrites())
                        || (failed.code() == FailureCode.RECOVERING
                                && view.servesRecalls()
                                && attempt.call() instanceof RecallCall);
            case Reply.Missing _, Reply.Malformed _ -> false;
        };
    }
}
