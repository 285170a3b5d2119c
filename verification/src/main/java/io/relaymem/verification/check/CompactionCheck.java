package io.relaymem.verification.check;

import io.relaymem.verification.history.ActionResult;
import io.relaymem.verification.model.ClusterHistory;
import java.util.concurrent.atomic.LongAdder;

/** After a successful compaction, no file of the node holds a text that was forgotten before it. */
final class CompactionCheck extends ActionCheck<ActionResult.Compaction> {
    private final LongAdder compactions = requireEvidence("searches of a node's files");
    private final LongAdder exemptCompactions =
            declareEvidence("exempt because the node was killed or paused meanwhile");

    CompactionCheck(ClusterHistory cluster) {
        super(Promise.COMPACTIONS, cluster, ActionResult.Compaction.class);
    }

    @Override
    void checkCluster() {
        for (ActionResult.Compaction compaction : actions) {
            // Before the search, such a node may have received an old disk or a peer's snapshot.
            if (cluster.faults().wasInterrupted(compaction.node(), compaction.start(), compaction.end())) {
                exemptCompactions.increment();
                continue;
            }
            compactions.increment();
            if (!compaction.remainingFiles().isEmpty()) {
                reportViolation("a forgotten text remains", compaction);
            }
        }
    }
}
