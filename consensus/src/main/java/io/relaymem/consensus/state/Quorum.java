package io.relaymem.consensus.state;

import io.relaymem.api.cluster.DiskStatus;
import io.relaymem.consensus.view.Membership;

/**
 * Counts distinct voters by status. A quorum is a majority of current voters, or all voters if a majority plus one of them are
 * not stale. Any unverified disk may be old, so an absent node may hold the only copy of a promise. An
 * {@link io.relaymem.consensus.view.Exclusion} restricts the first kind, and adds the recovery quorum.
 */
public final class Quorum {
    /** Two included voters meet every quorum that misses at most one of them. */
    public static final int RECOVERY_CURRENT_COUNT = 2;

    private final Membership membership;
    private final int majority;
    private final int nodeCount;
    private int presentNodes;
    private int currentNodes;
    private int qualifiedNodes;

    public Quorum(Membership membership) {
        this.membership = membership;
        this.majority = membership.getMajority();
        this.nodeCount = membership.countVoters();
    }

    /** Returns how many nodes must not be stale. The stale ones and one old disk then cannot hide a promise, even one of a neighbouring membership, which an even count of voters may hold on only half of them. */
    public static int countRequiredDisks(Membership membership) {
        return membership.getMajority() + 1;
    }

    public void add(int nodeId, DiskStatus status) {
        if (!membership.isVoter(nodeId)) {
            return;
        }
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
        return hasCurrentMajority()
                || (Integer.bitCount(presentNodes) == nodeCount && hasRequiredDisks())
                || isRecoveryQuorum();
    }

    /** Returns whether enough nodes are not stale for a quorum of all. */
    public boolean hasRequiredDisks() {
        return Integer.bitCount(qualifiedNodes) >= countRequiredDisks(membership);
    }

    public boolean hasCurrentMajority() {
        return Integer.bitCount(currentNodes) >= majority && meetsEveryRecoveryQuorum();
    }

    /** Removes the excluded voters, whose replies count in no read barrier. */
    public Quorum removeExcluded() {
        for (int mask = membership.exclusion().nodeMask(); mask != 0; mask &= mask - 1) {
            remove(Integer.numberOfTrailingZeros(mask));
        }
        return this;
    }

    private boolean meetsEveryRecoveryQuorum() {
        return membership.exclusion().nodeMask() == 0
                || Integer.bitCount(membership.getIncludedMask() & ~currentNodes) < RECOVERY_CURRENT_COUNT;
    }

    /** All included voters, none of them stale and two of them current. */
    private boolean isRecoveryQuorum() {
        return membership.exclusion().allowsRecovery()
                && (membership.getIncludedMask() & ~qualifiedNodes) == 0
                && Integer.bitCount(membership.getIncludedMask() & currentNodes) >= RECOVERY_CURRENT_COUNT;
    }
}
