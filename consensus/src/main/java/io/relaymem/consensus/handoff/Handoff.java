package io.relaymem.consensus.handoff;

import io.relaymem.api.cluster.Phase;
import io.relaymem.consensus.election.QuorumRound;
import io.relaymem.consensus.election.StepDuration;
import io.relaymem.consensus.log.EntryFormat;
import io.relaymem.consensus.log.EntryType;
import io.relaymem.consensus.log.Layer;
import io.relaymem.consensus.message.Message;
import io.relaymem.consensus.message.RoundKind;
import io.relaymem.consensus.port.ReplicaListener;
import io.relaymem.consensus.replication.Leader;
import io.relaymem.consensus.state.ReplicaState;
import io.relaymem.consensus.view.ClusterView;
import java.util.function.Consumer;
import java.util.function.IntPredicate;

/** The Raft leader's part of the handoff: seal a quorum, fetch the highest legacy log, and append the fence. */
public final class Handoff {
    private final ReplicaState state;
    private final Leader raftLeader;
    private final QuorumRound sealRound;
    private final Consumer<IntPredicate> transferAttempt;

    /** When this node last had no seal round to lead. */
    private long idleNanos;

    /** {@code transferAttempt} resigns Raft's leadership in favour of one of the given candidates, if one is caught up. */
    public Handoff(
            ReplicaState state, Leader raftLeader, StepDuration stepDuration, Consumer<IntPredicate> transferAttempt) {
        this.transferAttempt = transferAttempt;
        this.state = state;
        this.raftLeader = raftLeader;
        this.sealRound = new QuorumRound(state, RoundKind.SEAL, stepDuration, this::appendFence);
    }

    public QuorumRound getSealRound() {
        return sealRound;
    }

    /** Starts or repeats the seal round. The intent must be applied: one that is only appended can still be lost. */
    public void poll(long nowNanos) {
        if (!state.isLeader(Layer.RAFT) || state.getApplied().getPhase() != Phase.SEALING || state.getFence() != null) {
            idleNanos = nowNanos;
            return;
        }
        if (resignIfFetchIsSlow(nowNanos)) {
            return;
        }
        if (sealRound.isProgressing(nowNanos)) {
            sealRound.retryFetch(nowNanos);
        } else {
            state.seal();
            sealRound.start();
            state.getContext()
                    .reportEvent(ReplicaListener.Event.SEAL_ROUND_STARTED, "term=" + state.getEpoch(Layer.RAFT));
        }
    }

    /** Seals this node. The sender's term does not matter, because any sender has applied the intent. */
    public void onSealRequest(int nodeId, Message.RoundRequest request) {
        state.seal();
        QuorumRound.sendReply(state, nodeId, request, true);
    }

    /** Writes wait for the fetch, which its source does not need. If the fetch has stalled, any successor is better. */
    private boolean resignIfFetchIsSlow(long nowNanos) {
        int sourceId = sealRound.getFetchSourceId();
        if (sourceId != ClusterView.NO_NODE
                && nowNanos - idleNanos > state.getContext().getTimeouts().getContactNanos()) {
            transferAttempt.accept(nodeId -> nodeId == sourceId || !sealRound.isProgressing(nowNanos));
        }
        return !state.isLeader(Layer.RAFT);
    }

    private void appendFence(QuorumRound.Outcome outcome) {
        long fenceEpoch = outcome.highestEpoch() + 1;
        raftLeader.appendControlEntry(
                EntryType.FENCE, 0, EntryFormat.encodeFencePayload(fenceEpoch, outcome.highestEnd()));
        state.getContext()
                .reportEvent(
                        ReplicaListener.Event.FENCE_APPENDED,
                        "epoch=" + fenceEpoch + " lastLegacyIndex="
                                + outcome.highestEnd().index());
    }
}
