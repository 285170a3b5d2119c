package io.relaymem.verification.history;

import java.util.List;

/** The result of something that a run does beside its recorded requests. */
public sealed interface ActionResult extends HistoryRecord {
    /** A successful transfer to {@code target}, whose reply named {@code leader} and {@code epoch}. */
    record Transfer(long start, long end, int target, int leader, long epoch) implements ActionResult {}

    /** The time from a node's SIGTERM until its process had ended. */
    record Stop(long start, long end, int node) implements ActionResult {}

    /** A start of a machine that had been replaced. {@code superseded} says whether it exited for that reason. */
    record ReplacedMachineStart(long start, long end, int node, boolean superseded) implements ActionResult {}

    /** A successful compaction. A text that was in the node's files, and then forgotten, is in {@code remainingFiles}. */
    record Compaction(long start, long end, int node, List<String> remainingFiles) implements ActionResult {}

    /** A backup that states {@code index}. */
    record Backup(long start, long end, int node, long index) implements ActionResult {}

    /** A recall from a new cluster that was restored from the backup at {@code backupIndex}. */
    record RestoredRecall(long backupIndex, Attempt attempt) implements ActionResult {}

    /** An interval in which the probing client number {@code client} reached only {@code reachableNodes}. */
    record ClientPartition(long start, long end, int client, List<Integer> reachableNodes) implements ActionResult {}

    /** Marks the history of a fleet, whose nodes are numbered with {@code idsPerCluster} ids for each cluster. */
    record FleetStart(int idsPerCluster) implements ActionResult {}

    /** An operator's command that has changed the fleet, after it was killed {@code killCount} times. */
    record FleetChange(long start, long end, String command, int killCount) implements ActionResult {}

    /** The load generator's own check of its answers. The rates are successes per second. */
    record BackgroundLoad(long answerCount, long medianRate, long meanRate, long wrongCount, List<String> wrongExamples)
            implements ActionResult {}
}
