package io.relaymem.consensus.state;

import io.relaymem.consensus.config.ReplicaConfig;
import io.relaymem.consensus.view.DiskStatus;

/**
 * Counts distinct nodes by status. A quorum is a majority of current nodes, or all nodes if a majority plus one of them are
 * not stale. Any unverified disk may be old, so an absent node may hold the only copy of a promise.
 */
public final class Quorum {
    private final int majority;
    private final int nodeCount;
    private int presentNodes;
    private int currentNodes;
    private int qualifiedNodes;

    public Quorum(ReplicaConfig config) {
        this.majority = config.getMajority();
        this.nodeCount = config.nodeCount();
    }

    public void add(int nodeId, DiskStatus status) {
        presentNodes |= 1 << nodeId;
        if (status != DiskStatus.STALE) {
            qualifiedNodes |= 1 << nodeId;
        }
        if (status == DiskStatus.CURRENT) {
            currentNodes |= 1 << nodeId;
        }
    }

    public void remove(int nodeId) {
        presentNodes &= ~(1 << nodeId);
        currentNodes &= ~(1 << nodeId);
        qualifiedNodes &= ~(1 << nodeId);
    }

    public boolean isReached() {
        return hasCurrentMajority() || (Integer.bitCount(presentNodes) == nodeCount && hasMajorityPlusOne());
    }

    /** Returns whether a majority plus one are not stale. */
    public boolean hasMajorityPlusOne() {
        return Integer.bitCount(qualifiedNodes) > majority;
    }

    public boolean hasCurrentMajority() {
        return Integer.bitCount(currentNodes) >= majority;
    }
}
