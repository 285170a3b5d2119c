package io.relaymem.consensus.membership;

import io.relaymem.consensus.replication.Leader;
import io.relaymem.consensus.state.ReplicaState;
import io.relaymem.consensus.view.Exclusion;
import io.relaymem.consensus.view.Membership;

/** Decides which voters the leader excludes. The decision affects only availability. */
public final class ExclusionProposer {
    private final ReplicaState state;
    private final Leader leader;
    private final MembershipProposer changes;

    public ExclusionProposer(ReplicaState state, Leader leader, MembershipProposer changes) {
        this.state = state;
        this.leader = leader;
        this.changes = changes;
    }

    /** Excludes each voter that has been silent for the exclusion timeout while a quorum answered, and includes it again once it is current. */
    public void proposeExclusion(long nowNanos) {
        Membership membership = state.getMembership();
        if (!leader.isEstablished() || changes.isChangeWaiting(nowNanos)) {
            return;
        }
        long timeoutNanos = state.getContext().getTimeouts().exclusionNanos();
        int targetMask = 0;
        for (int nodeId : membership.listVoters()) {
            boolean isAbsent = membership.isExcluded(nodeId)
                    ? !leader.isCaughtUp(nodeId)
                    : nodeId != state.getContext().getNodeId()
                            && leader.getQuorumContactNanos() - leader.getAnswerNanos(nodeId) > timeoutNanos;
            targetMask |= isAbsent ? 1 << nodeId : 0;
        }
        if (Integer.bitCount(targetMask) <= Exclusion.MAX_NODE_COUNT) {
            changes.proposeExclusion(targetMask);
        }
    }
}
