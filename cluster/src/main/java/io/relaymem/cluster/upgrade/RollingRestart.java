package io.relaymem.cluster.upgrade;

import io.relaymem.admin.ClusterException;
import io.relaymem.admin.NodeStatus;
import io.relaymem.cluster.LocalCluster;
import io.relaymem.cluster.fleet.ClusterAdmin;
import io.relaymem.cluster.fleet.ClusterHealth;
import io.relaymem.cluster.support.NodeShellCommand;
import io.relaymem.consensus.message.MessageCodec;
import io.relaymem.consensus.view.NodeVersions;
import io.relaymem.server.status.BuildInfo;
import java.time.Duration;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.stream.Collectors;

/** Restarts the nodes of a cluster one at a time, so that it serves throughout. It stops no node unless all others serve. */
public final class RollingRestart {
    /** A single slow fsync also makes a node unavailable. */
    private static final Duration FAULT_TIMEOUT = Duration.ofSeconds(5);

    private final ClusterAdmin admin;
    private final NodeRestarter restarter;
    private final RestartFiles files;
    private final RestartOptions options;

    RollingRestart(ClusterAdmin admin, NodeRestarter restarter, RestartOptions options) {
        this.admin = admin;
        this.restarter = restarter;
        this.options = options;
        files = new RestartFiles(restarter.getStateDirectory());
    }

    /** Returns a restart with the calling build. */
    public static RollingRestart ofLocalCluster(LocalCluster cluster, RestartOptions options) {
        return new RollingRestart(cluster.createClusterAdmin(), new LocalRestarter(cluster), options);
    }

    /** Returns a restart that runs the shell command {@code command} for each node. */
    public static RollingRestart ofCommand(ClusterAdmin admin, String command, RestartOptions options) {
        return new RollingRestart(
                admin,
                new CommandRestarter(admin.cluster(), new NodeShellCommand(command, options.nodeTimeout())),
                options);
    }

    /** Throws if the restart cannot begin. It restarts only the node that an interrupted run has left stopped. */
    public void prepareCluster(Consumer<String> progress) {
        files.runLocked(() -> checkCluster(progress));
    }

    /** {@code progress} receives a line before and after each node. */
    public void restartNodes(Consumer<String> progress) {
        files.runLocked(() -> {
            Set<Integer> remainingIds = checkCluster(progress).statuses().stream()
                    .filter(status ->
                            !options.onlyOutdated() || !status.getBuild().equals(BuildInfo.getBuild()))
                    .map(NodeStatus::node)
                    .collect(Collectors.toCollection(HashSet::new));
            while (!remainingIds.isEmpty()) {
                // The leader is last, so that the write authority moves only once.
                NodeStatus next = waitUntilHealthy().statuses().stream()
                        .filter(status -> remainingIds.contains(status.node()))
                        .min(Comparator.comparing(NodeStatus::acceptsWrites))
                        .orElseThrow();
                restartNode(next.node(), Optional.of(next), progress);
                remainingIds.remove(next.node());
            }
        });
    }

    /** Refuses before any node has converted its files, because a restarted node could not rejoin the others. */
    static void requireCompatibleBuilds(List<NodeStatus> statuses) {
        for (NodeStatus status : statuses) {
            int version = status.json().path("message_format_version").asInt();
            if (version < MessageCodec.VERSION) {
                throw new ClusterException(
                        ("node %d runs a release before 1da26b19, whose message format version is below"
                                        + " this build's %d; upgrade with `cluster down` and `cluster up`")
                                .formatted(status.node(), MessageCodec.VERSION));
            }
            if (version > MessageCodec.getFormatVersion(NodeVersions.NEWEST_VERSION)) {
                throw new ClusterException("node %d has message format version %d, which needs a later build than %s"
                        .formatted(status.node(), version, BuildInfo.getBuild()));
            }
        }
    }

    private ClusterHealth checkCluster(Consumer<String> progress) {
        ClusterHealth health = admin.queryHealth();
        requireCompatibleBuilds(health.statuses());
        files.findRestartingNode().ifPresent(nodeId -> {
            Optional<NodeStatus> status = health.findStatus(nodeId);
            if (status.map(NodeStatus::isUnavailable).orElse(true)) {
                restartNode(nodeId, status, progress);
            }
        });
        ClusterHealth finalHealth = waitUntilHealthy();
        requireCompatibleBuilds(finalHealth.statuses());
        files.clearRestartingNode();
        return finalHealth;
    }

    private void restartNode(int nodeId, Optional<NodeStatus> formerStatus, Consumer<String> progress) {
        progress.accept("Restarting node " + nodeId + ".");
        files.recordRestartingNode(nodeId);
        restarter.restartNode(nodeId);
        waitForNewProcess(nodeId, formerStatus);
        long commitIndex = waitUntilHealthy().findLeader().orElseThrow().commitIndex();
        NodeStatus status = waitForHealth(
                        options.nodeTimeout(),
                        health -> health.findStatus(nodeId)
                                .filter(node -> node.appliedIndex() >= commitIndex)
                                .map(_ -> List.<String>of())
                                .orElse(List.of("node " + nodeId + " has not applied index " + commitIndex)))
                .findStatus(nodeId)
                .orElseThrow();
        files.clearRestartingNode();
        progress.accept("Node " + nodeId + " has restarted and serves, with build " + status.getBuild() + ".");
    }

    /** A command may return before it has stopped the node, whose former process would then pass for the restarted one. */
    private void waitForNewProcess(int nodeId, Optional<NodeStatus> formerStatus) {
        waitForHealth(options.nodeTimeout(), health -> {
            Optional<Long> startTimeMs = health.findStatus(nodeId).map(NodeStatus::getStartTimeMs);
            if (startTimeMs.isEmpty()) {
                return List.of("node " + nodeId + " " + health.errorsByNodeId().get(nodeId));
            }
            return startTimeMs.equals(formerStatus.map(NodeStatus::getStartTimeMs))
                    ? List.of("node " + nodeId + " still runs "
                            + (startTimeMs.get() == 0 ? "the previous release" : "its former process"))
                    : List.of();
        });
    }

    /** Gives a node that recovers the whole timeout, but one that has failed only a short one. */
    private ClusterHealth waitUntilHealthy() {
        return waitForHealth(options.nodeTimeout(), health -> {
            if (!listFaults(health).isEmpty()) {
                waitForHealth(FAULT_TIMEOUT, RollingRestart::listFaults);
            }
            return health.listFailures();
        });
    }

    private static List<String> listFaults(ClusterHealth health) {
        return health.errorsByNodeId().isEmpty() && health.statuses().stream().noneMatch(NodeStatus::isUnavailable)
                ? List.of()
                : health.listFailures();
    }

    /** Returns the first health for which {@code listObstacles} is empty. */
    private ClusterHealth waitForHealth(Duration timeout, Function<ClusterHealth, List<String>> listObstacles) {
        ClusterHealth health = admin.pollHealth(timeout, latest -> {
            restarter.requireAllRunning();
            return listObstacles.apply(latest).isEmpty();
        });
        List<String> obstacles = listObstacles.apply(health);
        if (!obstacles.isEmpty()) {
            throw new ClusterException("after %d s, %s, but a rolling restart needs all nodes"
                    .formatted(timeout.toSeconds(), String.join("; ", obstacles)));
        }
        return health;
    }
}
