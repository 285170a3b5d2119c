package io.relaymem.verification.check;

import io.relaymem.verification.history.ActionResult;
import io.relaymem.verification.history.Attempt;
import io.relaymem.verification.history.Protocol;
import io.relaymem.verification.history.Reply;
import io.relaymem.verification.model.ClusterHistory;
import io.relaymem.verification.model.LogicalWrite;
import io.relaymem.verification.model.NamespaceHistory;
import java.util.List;
import java.util.concurrent.atomic.LongAdder;

/** Every reply of a fleet has a documented form. The evidence shows that the other checks have seen namespaces change their cluster. */
final class FleetChangeCheck extends ActionCheck<ActionResult.FleetStart> {
    private final LongAdder changes = requireEvidence("commands completed");
    private final LongAdder kills = requireEvidence("commands killed");
    private final LongAdder movedNamespaces = requireEvidence("namespaces written in several clusters");
    private final LongAdder movedRepeats = requireEvidence("writes whose result came from several clusters");
    private final LongAdder confirmedResults = requireEvidence("results confirmed by probes");

    FleetChangeCheck(ClusterHistory cluster) {
        super(Promise.FLEET_CHANGES, cluster, ActionResult.FleetStart.class);
    }

    @Override
    void checkCluster() {
        for (ActionResult.FleetChange change : cluster.getActionResults(ActionResult.FleetChange.class)) {
            changes.increment();
            kills.add(change.killCount());
        }
    }

    @Override
    void checkNamespace(NamespaceHistory namespace) {
        for (Attempt attempt : namespace.getAttempts()) {
            if (attempt.reply() instanceof Reply.Malformed) {
                reportViolation("invalid reply", attempt);
            } else if (attempt.protocol() == Protocol.CLIENT_PROBES) {
                confirmedResults.increment();
            }
        }
        movedNamespaces.add(spansClusters(namespace.getAttempts()) ? 1 : 0);
        movedRepeats.add(namespace.getWrites().stream()
                .map(LogicalWrite::attempts)
                .filter(this::spansClusters)
                .count());
    }

    private boolean spansClusters(List<Attempt> attempts) {
        return attempts.stream()
                        .filter(attempt -> attempt.reply().isWriteResult())
                        .map(attempt ->
                                (attempt.node() - 1) / actions.getFirst().idsPerCluster())
                        .distinct()
                        .count()
                > 1;
    }
}
