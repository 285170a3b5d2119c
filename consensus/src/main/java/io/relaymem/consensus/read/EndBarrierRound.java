package io.relaymem.consensus.read;

import io.relaymem.consensus.log.Position;
import io.relaymem.consensus.message.Message;
import io.relaymem.consensus.state.Quorum;
import io.relaymem.consensus.state.ReplicaContext;
import io.relaymem.consensus.state.ReplicaState;
import io.relaymem.consensus.view.DiskStatus;
import org.jspecify.annotations.Nullable;

/** Obtains a barrier: the highest durable end position in the first majority of current nodes to reply. */
final class EndBarrierRound {
    private static final long[] NO_NAMESPACES = {};

    private final ReplicaState state;
    private final ReplicaContext context;
    private Quorum quorum;
    private Position barrier = Position.ORIGIN;
    private long roundId;
    private long requestNanos;

    EndBarrierRound(ReplicaState state) {
        this.state = state;
        this.context = state.getContext();
        this.quorum = new Quorum(context.config());
        this.roundId = context.ports().random().nextLong();
    }

    void start(long nowNanos) {
        roundId++;
        quorum = new Quorum(context.config());
        barrier = Position.ORIGIN;
        requestNanos = nowNanos;
        requestIfDue(nowNanos);
    }

    /** Asks all nodes, at first and after each timeout. Returns the nanoseconds until it would do so again. */
    long requestIfDue(long nowNanos) {
        if (nowNanos - requestNanos >= 0) {
            countReply(context.getNodeId(), state.getDurableLegacyStatus(), state.getDurableEnd());
            context.broadcast(new Message.Barrier(roundId, NO_NAMESPACES));
            requestNanos = nowNanos + context.getTimeouts().heartbeatNanos();
        }
        return requestNanos - nowNanos;
    }

    void onReply(int nodeId, Message.BarrierReply reply) {
        if (reply.roundId() == roundId) {
            countReply(nodeId, reply.status(), reply.durableEnd());
        }
    }

    void discardReply(int nodeId) {
        quorum.remove(nodeId);
    }

    /** Returns the barrier, or null while replies are missing. */
    @Nullable
    Position getBarrier() {
        return quorum.hasCurrentMajority() ? barrier : null;
    }

    private void countReply(int nodeId, DiskStatus status, Position durableEnd) {
        if (status == DiskStatus.CURRENT && !quorum.hasCurrentMajority()) {
            quorum.add(nodeId, status);
            barrier = Position.max(barrier, durableEnd);
        }
    }
}
