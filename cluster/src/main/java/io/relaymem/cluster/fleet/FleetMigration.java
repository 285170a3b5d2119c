package io.relaymem.cluster.fleet;

import static io.relaymem.cluster.fleet.MigrationPolicy.formatName;

import io.relaymem.admin.ClusterException;
import io.relaymem.admin.DigestReport;
import io.relaymem.admin.MigrationTarget;
import io.relaymem.admin.NodeStatus;
import io.relaymem.admin.support.Polling;
import io.relaymem.api.cluster.MigrationStep;
import io.relaymem.api.cluster.Phase;
import io.relaymem.cluster.support.ParallelTasks;
import java.util.List;
import java.util.Optional;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.stream.Collectors;
import java.util.stream.Gatherers;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * Brings the clusters of a fleet to one phase: it checks all, migrates one canary, and then the rest in waves. It stores
 * nothing. Each decision follows from what the clusters report, and each step is idempotent, so a run may be killed,
 * repeated, or overlap with another.
 */
public final class FleetMigration {
    private final List<ClusterAdmin> clusters;
    private final MigrationPolicy policy;
    private final Consumer<String> progress;

    /** {@code progress} receives lines of text, from several threads. */
    public FleetMigration(List<ClusterAdmin> clusters, MigrationPolicy policy, Consumer<String> progress) {
        this.clusters = clusters;
        this.policy = policy;
        this.progress = progress;
    }

    /** Checks every cluster without changing its phase, and returns the remaining waves. The first is the canary. */
    public List<List<ClusterAdmin>> planWaves() {
        progress.accept("Checking " + clusters.size() + " clusters");
        // The migrated clusters are checked too, so that a canary that has failed since an earlier run stops this one.
        List<Boolean> needsSteps = applyToClusters(
                clusters, cluster -> !listSteps(checkCluster(cluster).phase()).isEmpty());
        List<ClusterAdmin> remaining = IntStream.range(0, clusters.size())
                .filter(needsSteps::get)
                .mapToObj(clusters::get)
                .toList();
        reportDoneCount(clusters.size() - remaining.size());
        return Stream.concat(
                        remaining.stream().limit(1).map(List::of),
                        remaining.stream()
                                .skip(1)
                                .gather(Gatherers.windowFixed(Math.clamp(remaining.size(), 1, policy.waveSize()))))
                .toList();
    }

    /** Runs the result of {@link #planWaves}. After a failure, the rest of that wave finishes and no other starts. */
    public void runWaves(List<List<ClusterAdmin>> waves) {
        int doneCount = clusters.size() - waves.stream().mapToInt(List::size).sum();
        for (int index = 0; index < waves.size(); index++) {
            List<ClusterAdmin> wave = waves.get(index);
            progress.accept(describeWave(waves, index));
            applyToClusters(wave, this::migrateCluster);
            Polling.sleepFor(policy.observationTime());
            applyToClusters(wave, this::verifyMigratedCluster);
            doneCount += wave.size();
            reportDoneCount(doneCount);
        }
    }

    public static String describeWave(List<List<ClusterAdmin>> waves, int index) {
        return (index == 0 ? "Canary: " : "Wave " + index + " of " + (waves.size() - 1) + ": ")
                + waves.get(index).stream().map(ClusterAdmin::getName).collect(Collectors.joining(", "));
    }

    private NodeStatus migrateCluster(ClusterAdmin cluster) {
        NodeStatus status = waitUntilHealthy(cluster);
        for (MigrationStep step : listSteps(status.phase())) {
            if (step == MigrationStep.HANDOFF) {
                requireEqualDigests(cluster);
            }
            status = cluster.migrate(step);
            progress.accept("  %s: %s done; phase %s, epoch %d"
                    .formatted(cluster.getName(), formatName(step), formatName(status.phase()), status.epoch()));
        }
        return status;
    }

    private NodeStatus verifyMigratedCluster(ClusterAdmin cluster) {
        NodeStatus leader = checkCluster(cluster);
        if (!listSteps(leader.phase()).isEmpty()) {
            throw new ClusterException("another command has changed its phase to " + formatName(leader.phase()));
        }
        return leader;
    }

    private NodeStatus checkCluster(ClusterAdmin cluster) {
        NodeStatus leader = waitUntilHealthy(cluster);
        // Different digests are a reason to return to legacy, so they must not prevent it.
        if (policy.targetPhase() != Phase.LEGACY) {
            requireEqualDigests(cluster);
        }
        return leader;
    }

    /** Returns the leader's status. */
    private NodeStatus waitUntilHealthy(ClusterAdmin cluster) {
        ClusterHealth health = cluster.queryHealth();
        Optional<String> violation = policy.findViolation(health);
        if (violation.isPresent() && policy.healthTimeout().isPositive()) {
            progress.accept("  " + cluster.getName() + ": waiting until it is healthy; " + violation.get());
            health = cluster.pollHealth(
                    policy.healthTimeout(),
                    latest -> policy.findViolation(latest).isEmpty());
            violation = policy.findViolation(health);
        }
        if (violation.isPresent()) {
            throw new ClusterException("it is unhealthy: " + violation.get());
        }
        return health.findLeader().orElseThrow();
    }

    private static void requireEqualDigests(ClusterAdmin cluster) {
        DigestReport report = cluster.checkDigests();
        if (report.hasDifference()) {
            throw new ClusterException("its nodes' state digests differ (" + report.formatUnresolvedNodes()
                    + "); `relaymem migrate check` lists the digests");
        }
    }

    private List<MigrationStep> listSteps(Phase phase) {
        if (policy.targetPhase() != Phase.LEGACY || phase == Phase.LEGACY) {
            return MigrationTarget.listSteps(phase, policy.targetPhase());
        }
        if (phase != Phase.SHADOW) {
            throw new ClusterException("its phase is " + formatName(phase) + ", and a handoff cannot be undone");
        }
        return List.of(MigrationStep.ABORT);
    }

    private void reportDoneCount(int doneCount) {
        progress.accept("%d of %d clusters have reached %s"
                .formatted(doneCount, clusters.size(), formatName(policy.targetPhase())));
    }

    private static <T> List<T> applyToClusters(List<ClusterAdmin> selection, Function<ClusterAdmin, T> action) {
        return ParallelTasks.mapAll(selection, ClusterAdmin.QUERY_CONCURRENCY, cluster -> {
            try {
                return action.apply(cluster);
            } catch (ClusterException e) {
                throw new ClusterException(
                        "the migration stopped at cluster " + cluster.getName() + ": " + e.getMessage(), e);
            }
        });
    }
}
