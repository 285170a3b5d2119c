package io.relaymem.consensus.state;

import io.relaymem.consensus.config.ReplicaConfig;
import io.relaymem.consensus.view.DiskStatus;

/** Counts distinct nodes by status. A quorum is a majority of current nodes, or a majority plus one of any but stale. */
public final class Quorum {
    private final int majority;
    private int currentNodes;
    private int qualifiedNodes;

    public Quorum(ReplicaConfig config) {
        this.majority = config.getMajority();
    }

    public void add(int nodeId, DiskStatus status) {
        if (status != DiskStatus.STALE) {
            qualifiedNodes |= 1 << nodeId;
        }
        if (status == DiskStatus.CURRENT) {
            currentNodes |= 1 << nodeId;
        }
    }

    public void remove(int nodeId) {
        currentNodes &= ~(1 << nodeId);
        qualifiedNodes &= ~(1 << nodeId);
    }

    public boolean isReached() {
        return hasCurrentMajority() || Integer.bitCount(qualifiedNodes) > majority;
    }

    public boolean hasCurrentMajority() {
        return Integer.bitCount(currentNodes) >= majority;
    }
}
