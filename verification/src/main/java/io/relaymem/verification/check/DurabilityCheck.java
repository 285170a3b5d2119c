package io.relaymem.verification.check;

import io.relaymem.verification.model.ClusterHistory;
import io.relaymem.verification.model.CommittedWrite;
import io.relaymem.verification.model.NamespaceHistory;
import io.relaymem.verification.model.Recall;
import java.util.Collection;
import java.util.HashSet;
import java.util.Set;
import java.util.concurrent.atomic.LongAdder;

/** P1: after the last acknowledgement, every node returns exactly the state that all acknowledged writes produce. */
final class DurabilityCheck extends PromiseCheck {
    private final LongAdder coveredWrites = requireEvidence("acknowledged writes read back from every node");
    private final LongAdder readBacks = requireEvidence("complete namespace reads");

    DurabilityCheck(ClusterHistory cluster) {
        super(Promise.P1_DURABILITY, cluster);
    }

    @Override
    void checkNamespace(NamespaceHistory namespace) {
        Collection<CommittedWrite> writes = namespace.getCommittedWrites().values();
        Set<Integer> coveringNodes = new HashSet<>();
        for (NamespaceHistory.Compared<Recall> compared : namespace.getComparedRecalls()) {
            Recall recall = compared.subject();
            if (!recall.call().isReadBack()) {
                continue;
            }
            readBacks.increment();
            reportErrors(compared);
            Collection<CommittedWrite> omittedWrites = namespace
                    .getCommittedWrites()
                    .tailMap(recall.result().index(), false)
                    .values();
            omittedWrites.stream()
                    .filter(write -> write.end() < recall.attempt().start())
                    .forEach(write -> reportViolation(
                            "node " + recall.attempt().node() + " read back index "
                                    + recall.result().index() + ", which lacks",
                            write));
            if (omittedWrites.isEmpty()) {
                coveringNodes.add(recall.attempt().node());
            }
        }
        if (!coveringNodes.isEmpty()
                && coveringNodes.containsAll(cluster.views().getNodeIds())) {
            coveredWrites.add(writes.size());
        } else if (!writes.isEmpty()) {
            reportViolation(
                    "only nodes " + coveringNodes + " returned the final state of namespace",
                    writes.iterator().next().write().call().namespace());
        }
    }
}
