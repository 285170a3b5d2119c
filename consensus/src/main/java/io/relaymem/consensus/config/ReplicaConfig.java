package io.relaymem.consensus.config;

import static io.relaymem.api.cluster.ClusterLimits.MAX_NODE_COUNT;

import io.relaymem.consensus.view.Membership;
import io.relaymem.consensus.view.NodeVersions;

/**
 * The configuration of one replica.
 *
 * @param initialNodeCount the voters with which the cluster was created, whose ids start at 1. It is equal on all nodes, for good.
 * @param maxClusterVersion below {@link NodeVersions#NEWEST_VERSION} only where the simulator models an earlier release
 */
public record ReplicaConfig(
        int nodeId, int initialNodeCount, Timeouts timeouts, LogLimits limits, int maxClusterVersion) {
    public ReplicaConfig {
        if (initialNodeCount < 1 || initialNodeCount > MAX_NODE_COUNT || nodeId < 1 || nodeId > MAX_NODE_COUNT) {
            throw new IllegalArgumentException("expected values from 1 to %d, got nodeId=%d, initialNodeCount=%d"
                    .formatted(MAX_NODE_COUNT, nodeId, initialNodeCount));
        }
    }

    public ReplicaConfig(int nodeId, int initialNodeCount, Timeouts timeouts, LogLimits limits) {
        this(nodeId, initialNodeCount, timeouts, limits, NodeVersions.NEWEST_VERSION);
    }

    public Membership getInitialMembership() {
        return Membership.createInitial(initialNodeCount);
    }
}
