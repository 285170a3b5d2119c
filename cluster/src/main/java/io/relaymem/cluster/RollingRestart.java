package io.relaymem.cluster;

import java.time.Duration;
import java.util.Comparator;
import java.util.function.Consumer;

/** Restarts the nodes of a local cluster one at a time, so that it serves throughout. */
public final class RollingRestart {
    private static final Duration CATCH_UP_TIMEOUT = Duration.ofMinutes(5);

    private RollingRestart() {}

    /** The leader is last, so that the write authority moves only once. {@code progress} receives a line for each node. */
    public static void restartAllNodes(LocalCluster cluster, Consumer<String> progress) {
        new ClusterDirectory(cluster.getDirectory())
                .runExclusiveRestart(() -> restartNodesSequentially(cluster, progress));
    }

    private static void restartNodesSequentially(LocalCluster cluster, Consumer<String> progress) {
        requireAllServing(cluster);
        int leaderId = cluster.waitForLeader(CATCH_UP_TIMEOUT);
        for (int nodeId : cluster.getNodeIds().stream()
                .sorted(Comparator.comparing(id -> id == leaderId))
                .toList()) {
            cluster.stopNode(nodeId);
            cluster.startNode(nodeId);
            cluster.waitUntilServing(CATCH_UP_TIMEOUT);
            requireAllRunning(cluster);
            progress.accept("Node " + nodeId + " has restarted and serves.");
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
