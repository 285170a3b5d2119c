package io.relaymem.consensus.lease;

import io.relaymem.consensus.config.Timeouts;
import io.relaymem.consensus.election.ElectionRules;
import io.relaymem.consensus.log.Layer;
import io.relaymem.consensus.log.Position;
import io.relaymem.consensus.message.RoundKind;
import io.relaymem.consensus.state.ReplicaState;

/** The legacy layer's election: a node grants one lease at a time, whatever the candidate's log holds. */
public final class LeaseRules implements ElectionRules {
    private final ReplicaState state;

    public LeaseRules(ReplicaState state) {
        this.state = state;
    }

    @Override
    public RoundKind getKind() {
        return RoundKind.GRANT;
    }

    @Override
    public boolean canCampaign() {
        return !state.isLayerSealed(Layer.LEGACY);
    }

    @Override
    public long getSupportNanos(long silenceTimeoutNanos) {
        Timeouts timeouts = state.getContext().getTimeouts();
        return Math.max(timeouts.leaseNanos(), silenceTimeoutNanos);
    }

    @Override
    public boolean endsSupportOnDisconnect() {
        return false;
    }

    @Override
    public long getCampaignDelayNanos() {
        return 0;
    }

    @Override
    public boolean acceptsCandidateLog(Position candidateEnd) {
        return true;
    }

    @Override
    public boolean decideRequest(
            int candidateId, long incarnation, long epoch, Position candidateEnd, boolean supportsOther) {
        boolean granted = !supportsOther && epoch > state.getEpoch(Layer.LEGACY);
        state.observeEpoch(Layer.LEGACY, epoch);
        return granted;
    }
}
