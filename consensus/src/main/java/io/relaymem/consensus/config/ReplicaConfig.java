package io.relaymem.consensus.config;

/** The configuration of one replica. Node ids run from 1 to {@code nodeCount}. */
public record ReplicaConfig(int nodeId, int nodeCount, Timeouts timeouts, LogLimits limits) {
    public static final int MAX_NODE_COUNT = 7;

    public ReplicaConfig {
        if (nodeCount < 1 || nodeCount > MAX_NODE_COUNT || nodeId < 1 || nodeId > nodeCount) {
            throw new IllegalArgumentException("expected 1 <= nodeId <= nodeCount <= %d, got nodeId=%d, nodeCount=%d"
                    .formatted(MAX_NODE_COUNT, nodeId, nodeCount));
        }
    }

    public int getMajority() {
        return nodeCount / 2 + 1;
    }
}
