package io.relaymem.cluster.repair;

import io.relaymem.admin.NodeStatus;
import io.relaymem.cluster.fleet.ClusterAdmin;
import io.relaymem.cluster.fleet.ClusterHealth;
import io.relaymem.cluster.support.ParallelTasks;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.function.Consumer;
import java.util.function.Predicate;

/**
 * Finds the step with which a cluster without a quorum gets one again, and takes it if it loses no data. It stores nothing, so a
 * run may be killed and repeated.
 */
public final class FleetRepair {
    /** An election, and the 5 s in which a rebooted node reports a stale disk, end within this time. */
    private static final Duration ELECTION_TIMEOUT = Duration.ofSeconds(10);

    private static final Duration RECOVERY_TIMEOUT = Duration.ofMinutes(5);

    private FleetRepair() {}

    /** Returns each cluster's health once it accepts writes, or has had the time for an election. */
    public static List<ClusterHealth> querySettledHealth(List<ClusterAdmin> clusters) {
        return ParallelTasks.mapAll(
                clusters,
                ClusterAdmin.QUERY_CONCURRENCY,
                cluster -> waitForLeader(cluster, ELECTION_TIMEOUT, _ -> false));
    }

    /** Returns no step if the cluster accepts writes. */
    public static List<RepairStep> planSteps(ClusterAdmin cluster, ClusterHealth health, Machines machines) {
        if (health.findLeader().isPresent()) {
            return List.of();
        }
        Optional<String> originConflict = NodeStatus.findOriginConflict(health.statuses());
        if (originConflict.isPresent()) {
            return List.of(RepairStep.ofOperator("restore all nodes from one backup: " + originConflict.get()));
        }
        List<RepairStep> steps = new ArrayList<>();
        health.listUnreachableIds().forEach(nodeId -> steps.add(machines.planReturn(cluster, health, nodeId)));
        if (steps.isEmpty()) {
            steps.add(planOperatorStep(health));
        }
        return steps.stream().distinct().toList();
    }

    /** Takes the steps that have an action, and returns why the cluster still accepts no writes, if it does not. */
    public static Optional<String> takeSteps(ClusterAdmin cluster, List<RepairStep> steps, Consumer<String> progress) {
        List<String> remainingSteps = new ArrayList<>();
        boolean hasStartedNode = false;
        for (RepairStep step : steps) {
            Runnable action = step.action();
            try {
                if (action == null) {
                    remainingSteps.add(step.description());
                    continue;
                }
                action.run();
                progress.accept("done: " + step.description());
                hasStartedNode |= step.startsNode();
                if (!step.startsNode()) {
                    remainingSteps.add("install and start the new machine, without `init-node`");
                }
            } catch (RuntimeException e) {
                remainingSteps.add("could not " + step.description() + ": " + e.getMessage());
            }
        }
        if (hasStartedNode) {
            ClusterHealth health = waitForLeader(cluster, ELECTION_TIMEOUT, _ -> false);
            if (remainingSteps.isEmpty()) {
                health = waitForLeader(cluster, RECOVERY_TIMEOUT, FleetRepair::hasLostDisks);
            }
            if (health.findLeader().isPresent()) {
                return Optional.empty();
            }
            if (remainingSteps.isEmpty()) {
                remainingSteps.add(planOperatorStep(health).description());
            }
        }
        return Optional.of(String.join("; ", remainingSteps));
    }

    private static RepairStep planOperatorStep(ClusterHealth health) {
        if (!hasLostDisks(health)) {
            return RepairStep.ofOperator(
                    "wait, or check the network between the nodes: " + String.join("; ", health.listFailures()));
        }
        NodeStatus candidate = health.statuses().stream()
                .filter(status -> !status.isDiskCurrent())
                .max(Comparator.comparing((NodeStatus status) -> !status.isDiskStale())
                        .thenComparingLong(NodeStatus::appliedIndex))
                .orElseThrow();
        return RepairStep.ofOperator(
                ("put back the nodes' disks, because every other step can lose acknowledged writes; if they"
                                + " are gone, run `relaymem recover declare-current --endpoint %s`")
                        .formatted(health.cluster().getNode(candidate.node()).formatHttpAddress()));
    }

    /** Returns whether all nodes are present, but too few of their disks qualify for any quorum. */
    private static boolean hasLostDisks(ClusterHealth health) {
        return health.errorsByNodeId().isEmpty()
                && health.statuses().stream().noneMatch(NodeStatus::isLoading)
                && !health.needsOnlyPresence()
                && health.statuses().stream().filter(NodeStatus::isDiskCurrent).count() < health.computeMajority();
    }

    /** Returns the last health, at the latest after {@code timeout}, and at once if it {@code isFinal}. */
    private static ClusterHealth waitForLeader(
            ClusterAdmin cluster, Duration timeout, Predicate<ClusterHealth> isFinal) {
        return cluster.pollHealth(timeout, health -> health.findLeader().isPresent() || isFinal.test(health));
    }
}
