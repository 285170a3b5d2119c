package io.relaymem.consensus.membership;

import io.relaymem.consensus.config.Generations;
import io.relaymem.consensus.log.EntryType;
import io.relaymem.consensus.log.Layer;
import io.relaymem.consensus.log.MembershipChange;
import io.relaymem.consensus.replication.Leader;
import io.relaymem.consensus.state.AppliedState;
import io.relaymem.consensus.state.PeerTable;
import io.relaymem.consensus.state.ReplicaState;
import io.relaymem.consensus.view.Exclusion;
import io.relaymem.consensus.view.Membership;

/** The leader's rules for a change of the membership, and the promotion of learners. See journal/membership.md. */
public final class MembershipProposer {
    /** The first cluster version whose builds know {@link EntryType#MEMBERSHIP}. */
    static final int MIN_CLUSTER_VERSION = 2;

    private final ReplicaState state;
    private final PeerTable peers;
    private final Leader leader;
    private final Runnable resignation;

    /** Until this time, a change of the nodes is about to be repeated, and a new recovery quorum would delay it again. */
    private long changeWaitEndNanos;

    public MembershipProposer(ReplicaState state, PeerTable peers, Leader leader, Runnable resignation) {
        this.state = state;
        this.peers = peers;
        this.leader = leader;
        this.resignation = resignation;
        this.changeWaitEndNanos = state.getContext().getNowNanos();
    }

    /** Appends {@code change} if it is safe now. Otherwise its sender repeats it. */
    public void proposeChange(MembershipChange change) {
        Membership next = change.next();
        if (!mayChangeMembership()
                || next.revision() != state.getMembership().revision() + 1
                || !leader.hasCurrentMajority(next)) {
            return;
        }
        if (state.getMembership().exclusion().allowsRecovery()) {
            // A recovery quorum need not meet a majority of other voters.
            changeWaitEndNanos = state.getContext().getNowNanos()
                    + state.getContext().getTimeouts().getContactNanos();
            proposeExclusion(0);
        } else if (next.isVoter(state.getContext().getNodeId())) {
            leader.appendMembershipChange(change);
        } else {
            // The successor appends the change, so no leader is ever outside its own configuration.
            resignation.run();
        }
    }

    /** Appends the next step towards the exclusion of the one or two voters in {@code targetMask}, or of none, if that is safe now. */
    public void proposeExclusion(int targetMask) {
        Membership membership = state.getMembership();
        Membership next = membership.withExclusion(membership.exclusion().stepTowards(targetMask));
        if (!membership.exclusion().hasReached(targetMask)
                && membership.countVoters() == Exclusion.VOTER_COUNT
                && mayChangeMembership()
                && leader.hasCurrentMajority(next)) {
            leader.appendMembershipChange(new MembershipChange(next, Generations.INITIAL));
        }
    }

    boolean isChangeWaiting(long nowNanos) {
        return nowNanos - changeWaitEndNanos < 0;
    }

    /** Promotes a learner that is current and caught up. */
    public void promoteLearner() {
        Membership membership = state.getMembership();
        for (int nodeId : membership.listLearners()) {
            if (state.isLeader(Layer.RAFT)
                    && leader.isCaughtUp(nodeId)
                    && peers.getReport(nodeId).mayLead()) {
                proposeChange(new MembershipChange(membership.withVoter(nodeId), Generations.INITIAL));
            }
        }
    }

    /**
     * The majorities of two configurations intersect only if those differ by one voter. So the last change must be committed, and an
     * entry of this term too, which rules out any uncommitted change of an earlier leader.
     */
    private boolean mayChangeMembership() {
        AppliedState applied = state.getApplied();
        return leader.isEstablished()
                && applied.getMembership().equals(state.getMembership())
                && applied.hasFence()
                && applied.getClusterVersion() >= MIN_CLUSTER_VERSION;
    }
}
