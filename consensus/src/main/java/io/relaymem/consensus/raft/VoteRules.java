package io.relaymem.consensus.raft;

import io.relaymem.consensus.config.Timeouts;
import io.relaymem.consensus.election.ElectionRules;
import io.relaymem.consensus.log.Layer;
import io.relaymem.consensus.log.Position;
import io.relaymem.consensus.message.RoundKind;
import io.relaymem.consensus.port.HardState;
import io.relaymem.consensus.state.ReplicaState;
import io.relaymem.consensus.view.ClusterView;

/** Raft's election: one vote in each term, for a process whose log is at least as new as the voter's. */
public final class VoteRules implements ElectionRules {
    private final ReplicaState state;

    public VoteRules(ReplicaState state) {
        this.state = state;
    }

    @Override
    public RoundKind getKind() {
        return RoundKind.VOTE;
    }

    @Override
    public boolean canCampaign() {
        return state.isRaftKnownEnabled();
    }

    @Override
    public long getSupportNanos(long silenceTimeoutNanos) {
        return silenceTimeoutNanos;
    }

    @Override
    public boolean endsSupportOnDisconnect() {
        return true;
    }

    /** The lease holder campaigns last, so that one failure does not remove the leaders of both layers. So does an excluded voter, which could not commit with a recovery quorum. */
    @Override
    public long getCampaignDelayNanos() {
        Timeouts timeouts = state.getContext().getTimeouts();
        if (state.getMembership().isExcluded(state.getContext().getNodeId())) {
            return timeouts.getContactNanos() + timeouts.electionNanos();
        }
        return state.isLeader(Layer.LEGACY) ? timeouts.electionNanos() : 0;
    }

    @Override
    public boolean acceptsCandidateLog(Position candidateEnd) {
        return candidateEnd.isAtLeast(state.getLog(Layer.RAFT).getEnd());
    }

    @Override
    public boolean decideRequest(
            int candidateId, long incarnation, long epoch, Position candidateEnd, boolean supportsOther) {
        state.observeEpoch(Layer.RAFT, epoch);
        HardState hardState = state.getHardState();
        // The vote is for an incarnation: a candidate restored from an old disk must not lead its term again.
        boolean isVoteAvailable = hardState.votedFor() == ClusterView.NO_NODE
                || (hardState.votedFor() == candidateId && hardState.votedIncarnation() == incarnation);
        boolean granted = epoch == hardState.raftTerm() && isVoteAvailable && acceptsCandidateLog(candidateEnd);
        if (granted) {
            state.recordHardState(hardState.withVote(candidateId, incarnation));
        }
        return granted;
    }
}
