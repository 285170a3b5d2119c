package io.relaymem.simulator.invariant;

import io.relaymem.simulator.cluster.ClusterObserver;
import io.relaymem.simulator.cluster.SimulatedCluster;
import io.relaymem.simulator.cluster.SimulatedRestore;
import io.relaymem.simulator.model.MemoryModel;
import java.util.List;

/** A property that is checked incrementally, on each event that can break it. */
public abstract class Invariant implements ClusterObserver {
    /** Adds every invariant to {@code cluster}, whose nodes must not have started yet. */
    public static void installAll(SimulatedCluster cluster) {
        MemoryModel model = new MemoryModel();
        List.of(
                        new SingleHistory(cluster),
                        new CommittedEntriesStay(cluster),
                        new OneLeaderPerEpoch(),
                        new FenceEndsLegacy(cluster),
                        new TruthfulWriteOutcomes(),
                        new SubmissionOrder(cluster),
                        new ExactlyOnce(cluster),
                        new JustifiedRequestIdRefusals(cluster),
                        new WritesMatchModel(model),
                        new SizesMatchModel(model),
                        new FreshExactRecalls(model),
                        new ReportsConfirmNoStaleState(cluster, model),
                        new CompleteOrderedPages(model),
                        new ConsistentViews(cluster),
                        new ReplacedLeaderYields(cluster),
                        new ReplacedMachineNeverCounts(),
                        new TruthfulMigrationOutcomes(cluster),
                        new KnownDifferenceBlocksHandoff(cluster),
                        new AnswersByDeadline(cluster),
                        new OneWrongClockIsHarmless(cluster),
                        new TimestampsCountElapsedTime(cluster),
                        new MarkPrecedesVersion(),
                        new EqualDigestSamples(cluster),
                        new CorrectDiskDiagnosis())
                .forEach(cluster::addObserver);
        SimulatedRestore restore = cluster.getRestore();
        if (restore != null) {
            cluster.addObserver(new LostIndexesStayUnused(cluster, restore));
        }
    }

    final InvariantViolation createViolation(String detail) {
        return new InvariantViolation(getClass().getSimpleName(), detail);
    }
}
