package io.relaymem.verification.check;

import io.relaymem.verification.history.ActionResult;
import io.relaymem.verification.history.Attempt;
import io.relaymem.verification.history.Protocol;
import io.relaymem.verification.model.ClusterHistory;
import io.relaymem.verification.model.NamespaceHistory;
import java.util.concurrent.atomic.LongAdder;

/**
 * A probing client that reaches only an isolated minority returns no linearizable result. The checks of freshness and
 * exactness cover the results that it does return.
 */
final class ClientPartitionCheck extends ActionCheck<ActionResult.ClientPartition> {
    private final LongAdder confirmedResults = requireEvidence("results confirmed by probes");
    private final LongAdder partitionedResults = declareEvidence("of those while cut off from some nodes");
    private final LongAdder minorityRecalls = requireEvidence("recalls that reached only an isolated minority");

    ClientPartitionCheck(ClusterHistory cluster) {
        super(Promise.CLIENT_PARTITIONS, cluster, ActionResult.ClientPartition.class);
    }

    @Override
    void checkNamespace(NamespaceHistory namespace) {
        for (Attempt attempt : namespace.getAttempts()) {
            if (attempt.protocol() == Protocol.CLIENT_PROBES) {
                confirmedResults.increment();
            }
            if (attempt.protocol().isClient()) {
                actions.stream()
                        .filter(partition -> partition.client() == attempt.connection()
                                && partition.start() <= attempt.start()
                                && attempt.end() <= partition.end())
                        .forEach(partition -> checkRecall(attempt, partition));
            }
        }
    }

    private void checkRecall(Attempt attempt, ActionResult.ClientPartition partition) {
        if (attempt.protocol() == Protocol.CLIENT_PROBES) {
            partitionedResults.increment();
        }
        if (partition.reachableNodes().stream()
                .allMatch(node -> cluster.faults().wasIsolated(node, attempt.start(), attempt.end()))) {
            minorityRecalls.increment();
            if (attempt.isLinearizableResult()) {
                reportViolation("a result during " + partition, attempt);
            }
        }
    }
}
