package io.relaymem.verification.check;

import io.relaymem.verification.history.ActionResult;
import io.relaymem.verification.history.Attempt;
import io.relaymem.verification.history.RecallCall;
import io.relaymem.verification.history.Reply;
import io.relaymem.verification.model.ClusterHistory;
import io.relaymem.verification.model.NamespaceHistory;
import io.relaymem.verification.model.Recall;
import java.util.List;
import java.util.Map;
import java.util.concurrent.atomic.LongAdder;
import java.util.stream.Collectors;

/**
 * A backup includes every write acknowledged before it. A cluster restored from it has the state at its index, and serves
 * that under an index above all that the source acknowledged.
 */
final class BackupCheck extends ActionCheck<ActionResult.Backup> {
    private final LongAdder backups = requireEvidence("backups");
    private final LongAdder reads = requireEvidence("complete namespace reads after a restore");
    private final LongAdder memories = requireEvidence("memories compared");
    private final Map<String, List<ActionResult.RestoredRecall>> recallsByNamespace;

    BackupCheck(ClusterHistory cluster) {
        super(Promise.BACKUPS, cluster, ActionResult.Backup.class);
        recallsByNamespace = cluster.getActionResults(ActionResult.RestoredRecall.class).stream()
                .collect(Collectors.groupingBy(
                        restored -> restored.attempt().call().namespace()));
    }

    @Override
    void checkCluster() {
        for (ActionResult.Backup backup : actions) {
            backups.increment();
            long requiredIndex = cluster.acknowledgements().getHighestIndexBefore(backup.start());
            if (backup.index() < requiredIndex) {
                reportViolation("stale backup, expected index " + requiredIndex + " or higher", backup);
            }
        }
    }

    @Override
    void checkNamespace(NamespaceHistory namespace) {
        for (ActionResult.RestoredRecall restored : recallsByNamespace.getOrDefault(namespace.getName(), List.of())) {
            Attempt attempt = restored.attempt();
            if (namespace.isComplete()
                    && attempt.call() instanceof RecallCall call
                    && attempt.reply() instanceof Reply.Recalled result) {
                reads.increment();
                long lostIndex = cluster.acknowledgements().getHighestIndexBefore(Long.MAX_VALUE);
                if (result.index() <= lostIndex) {
                    reportViolation("reused index after a restore, expected one above " + lostIndex, attempt);
                }
                memories.add(result.memories().size());
                reportErrors(namespace.compareRecall(new Recall(attempt, call, result), restored.backupIndex()));
            }
        }
    }
}
