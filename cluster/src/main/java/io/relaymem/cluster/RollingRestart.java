package io.relaymem.cluster;

import io.relaymem.cluster.admin.NodeStatus;
import io.relaymem.cluster.support.Polling;
import io.relaymem.consensus.config.NodeVersions;
import io.relaymem.consensus.message.MessageCodec;
import java.time.Duration;
import java.util.Comparator;
import java.util.List;
import java.util.function.Consumer;

/** Restarts the nodes of a local cluster one at a time, so that it serves throughout. */
public final class RollingRestart {
    private static final Duration CATCH_UP_TIMEOUT = Duration.ofMinutes(5);

    /** A single slow fsync also counts as a disk fault. */
    private static final Duration DISK_FAULT_TIMEOUT = Duration.ofSeconds(5);

    private RollingRestart() {}

    /** The leader is last, so that the write authority moves only once. {@code progress} receives a line for each node. */
    public static void restartAllNodes(LocalCluster cluster, Consumer<String> progress) {
        new ClusterDirectory(cluster.getDirectory())
                .runExclusiveRestart(() -> restartNodesSequentially(cluster, progress));
    }

    private static void restartNodesSequentially(LocalCluster cluster, Consumer<String> progress) {
        requireOwnMessageFormat(cluster.getStatuses());
        requireAllServing(cluster);
        int leaderId = cluster.waitForLeader(CATCH_UP_TIMEOUT);
        for (int nodeId : cluster.getNodeIds().stream()
                .sorted(Comparator.comparing(id -> id == leaderId))
                .toList()) {
            requireWorkingDisks(cluster);
            cluster.stopNode(nodeId);
            cluster.startNode(nodeId);
            cluster.waitUntilServing(CATCH_UP_TIMEOUT);
            requireAllRunning(cluster);
            progress.accept("Node " + nodeId + " has restarted and serves.");
        }
    }

    /** Refuses before any node has converted its files, because a restarted node could not rejoin the others. */
    static void requireOwnMessageFormat(List<NodeStatus> statuses) {
        for (NodeStatus status : statuses) {
            int version = status.json().path("message_format_version").asInt();
            if (version < MessageCodec.VERSION
                    || version > MessageCodec.getFormatVersion(NodeVersions.NEWEST_VERSION)) {
                throw new ClusterException(
                        ("node %d runs a build with another message format version than this build's %d;"
                                        + " upgrade with `cluster down` and `cluster up`")
                                .formatted(status.node(), MessageCodec.VERSION));
            }
        }
    }

    private static void requireWorkingDisks(LocalCluster cluster) {
        for (int nodeId : cluster.getNodeIds()) {
            if (!Polling.pollUntil(
                    DISK_FAULT_TIMEOUT,
                    () -> cluster.getAdmin(nodeId)
                            .findStatus()
                            .filter(status -> !status.isUnavailable())
                            .isPresent())) {
                throw new ClusterException("node " + nodeId
                        + " has a stalled disk or does not answer, but a rolling restart needs all nodes");
            }
        }
    }

    private static void requireAllServing(LocalCluster cluster) {
        requireAllRunning(cluster);
        cluster.waitUntilServing(CATCH_UP_TIMEOUT);
    }

    private static void requireAllRunning(LocalCluster cluster) {
        for (ClusterStatus.Member member : cluster.getClusterStatus().members()) {
            if (member.processState() != ClusterStatus.ProcessState.RUNNING) {
                throw new ClusterException("node %d is %s, but a rolling restart needs all nodes"
                        .formatted(member.node().id(), member.describeState()));
            }
        }
    }
}
