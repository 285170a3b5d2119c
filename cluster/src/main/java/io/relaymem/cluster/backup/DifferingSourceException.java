package io.relaymem.cluster.backup;

import io.relaymem.admin.ClusterException;

/** The refusal to take a backup from a node whose state digest is not the majority's. */
final class DifferingSourceException extends ClusterException {
    private static final long serialVersionUID = 1;

    private final int alternativeNodeId;

    DifferingSourceException(int nodeId, int alternativeNodeId) {
        super(
                "the state digest of node %d differs from the majority's; take the backup from node %d, or pass --local to save this state"
                        .formatted(nodeId, alternativeNodeId));
        this.alternativeNodeId = alternativeNodeId;
    }

    int getAlternativeNodeId() {
        return alternativeNodeId;
    }
}
