package io.relaymem.cluster.upgrade;

import io.relaymem.admin.ClusterException;
import io.relaymem.cluster.fleet.ClusterAdmin;
import io.relaymem.cluster.support.ParallelTasks;
import java.util.List;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.BiConsumer;
import java.util.function.Consumer;

/**
 * Applies a change to every cluster of a fleet: it checks all, changes one as a canary, and then the others.
 *
 * @param concurrency the most clusters that change at once
 * @param progress receives lines of text, from several threads
 */
public record FleetRollout(List<ClusterAdmin> clusters, int concurrency, Consumer<String> progress) {
    public FleetRollout {
        if (concurrency < 1) {
            throw new ClusterException("--wave-size must be at least 1, got " + concurrency);
        }
    }

    /** Each step gets a cluster and the receiver of its progress. After a failure, the running steps finish and no other begins. */
    public void runSteps(
            BiConsumer<ClusterAdmin, Consumer<String>> check, BiConsumer<ClusterAdmin, Consumer<String>> change) {
        progress.accept("Checking " + clusters.size() + " clusters");
        applyStep(clusters, ClusterAdmin.QUERY_CONCURRENCY, check);
        AtomicInteger doneCount = new AtomicInteger();
        BiConsumer<ClusterAdmin, Consumer<String>> countedChange = change.andThen((_, _) ->
                progress.accept(doneCount.incrementAndGet() + " of " + clusters.size() + " clusters are done"));
        applyStep(clusters.stream().limit(1).toList(), 1, countedChange);
        applyStep(clusters.stream().skip(1).toList(), concurrency, countedChange);
    }

    private void applyStep(List<ClusterAdmin> selection, int limit, BiConsumer<ClusterAdmin, Consumer<String>> step) {
        AtomicBoolean hasFailed = new AtomicBoolean();
        ParallelTasks.runAll(selection, limit, cluster -> {
            try {
                if (!hasFailed.get()) {
                    step.accept(cluster, line -> progress.accept("  " + cluster.getName() + ": " + line));
                }
            } catch (RuntimeException e) {
                hasFailed.set(true);
                throw new ClusterException("stopped at cluster " + cluster.getName() + ": " + e.getMessage(), e);
            }
        });
    }
}
