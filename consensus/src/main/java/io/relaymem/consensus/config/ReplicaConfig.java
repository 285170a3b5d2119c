package io.relaymem.consensus.config;

import io.relaymem.consensus.view.NodeVersions;

/**
 * The configuration of one replica. Node ids run from 1 to {@code nodeCount}.
 *
 * @param maxClusterVersion below {@link NodeVersions#NEWEST_VERSION} only where the simulator models an earlier release
 */
public record ReplicaConfig(int nodeId, int nodeCount, Timeouts timeouts, LogLimits limits, int maxClusterVersion) {
    public static final int MAX_NODE_COUNT = 7;

    public ReplicaConfig {
        if (nodeCount < 1 || nodeCount > MAX_NODE_COUNT || nodeId < 1 || nodeId > nodeCount) {
            throw new IllegalArgumentException("expected 1 <= nodeId <= nodeCount <= %d, got nodeId=%d, nodeCount=%d"
                    .formatted(MAX_NODE_COUNT, nodeId, nodeCount));
        }
    }

    public ReplicaConfig(int nodeId, int nodeCount, Timeouts timeouts, LogLimits limits) {
        this(nodeId, nodeCount, timeouts, limits, NodeVersions.NEWEST_VERSION);
    }

    public int getMajority() {
        return nodeCount / 2 + 1;
    }
}
