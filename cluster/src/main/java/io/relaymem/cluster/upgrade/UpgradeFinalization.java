package io.relaymem.cluster.upgrade;

import static io.relaymem.consensus.view.NodeVersions.NEWEST_VERSION;

import io.relaymem.admin.ClusterException;
import io.relaymem.admin.NodeStatus;
import io.relaymem.admin.support.Polling;
import io.relaymem.cluster.fleet.ClusterAdmin;
import io.relaymem.cluster.fleet.ClusterHealth;
import java.time.Duration;
import java.util.List;
import java.util.function.Consumer;

/** Raises a cluster's version to the newest one. It stores nothing and each step is idempotent, so it may be killed and repeated. */
public final class UpgradeFinalization {
    /** Long enough for an election, or for a node that has just been started. */
    private static final Duration HEALTH_TIMEOUT = Duration.ofSeconds(15);

    private static final Duration APPLY_TIMEOUT = Duration.ofMinutes(1);

    private UpgradeFinalization() {}

    /** Throws unless the cluster has the newest version, or can get it now. It changes nothing. */
    public static void checkCluster(ClusterAdmin cluster, Consumer<String> progress) {
        ClusterHealth health = cluster.queryHealth();
        if (isFinalized(health)) {
            return;
        }
        requireUpgradedNodes(health);
        if (!health.listFailures().isEmpty()) {
            progress.accept("Waiting until all nodes serve: " + String.join("; ", health.listFailures()));
            health = cluster.pollHealth(
                    HEALTH_TIMEOUT, latest -> latest.listFailures().isEmpty());
            requireUpgradedNodes(health);
            if (!health.listFailures().isEmpty()) {
                throw new ClusterException(String.join("; ", health.listFailures())
                        + ", but finalizing needs all nodes; start or replace them first");
            }
        }
    }

    /** Returns a node's status once every node that answers has applied the newest version. */
    public static NodeStatus finalizeCluster(ClusterAdmin cluster, Consumer<String> progress) {
        checkCluster(cluster, progress);
        if (!isFinalized(cluster.queryHealth())) {
            progress.accept("Raising the cluster version to " + NEWEST_VERSION + ".");
            var _ = cluster.finalizeUpgrade();
        }
        return Polling.waitForValue("all nodes to apply cluster version " + NEWEST_VERSION, APPLY_TIMEOUT, () -> {
            ClusterHealth health = cluster.queryHealth();
            return health.findBestStatus()
                    .filter(_ ->
                            health.statuses().stream().allMatch(node -> node.getClusterVersion() >= NEWEST_VERSION));
        });
    }

    private static boolean isFinalized(ClusterHealth health) {
        return health.findClusterVersion().orElse(0) >= NEWEST_VERSION;
    }

    private static void requireUpgradedNodes(ClusterHealth health) {
        List<Integer> outdatedIds = health.statuses().stream()
                .filter(status -> status.getMaxClusterVersion() < NEWEST_VERSION)
                .map(NodeStatus::node)
                .toList();
        if (!outdatedIds.isEmpty()) {
            throw new ClusterException("the nodes " + outdatedIds
                    + " run an earlier release; upgrade them first with `cluster restart` or `fleet restart`");
        }
    }
}
