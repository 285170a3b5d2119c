package io.relaymem.consensus.read;

import io.relaymem.consensus.log.Position;
import io.relaymem.consensus.message.Message;
import io.relaymem.consensus.state.PeerTable;
import io.relaymem.consensus.state.ReplicaContext;
import io.relaymem.consensus.state.ReplicaState;
import io.relaymem.consensus.view.DiskStatus;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Experiment: batched ReadIndex. The leader answers a batch of requests with its commit position, once a majority has
 * shown that it holds no entry of a later epoch. In every other case it answers with the majority's end position.
 */
final class ReadIndexRound extends EndBarrierRound {
    static final long[] REQUEST_MARKER = {Long.MIN_VALUE, Long.MIN_VALUE};

    private record Request(int nodeId, long roundId) {}

    private final ReplicaState state;
    private final ReplicaContext context;
    private List<Request> nextRequests = new ArrayList<>();
    private List<Request> activeRequests = new ArrayList<>();
    private @Nullable Position commitPosition;
    private @Nullable Position readIndex;
    private long requestId;
    private long retryNanos;

    ReadIndexRound(ReplicaState state, PeerTable peers) {
        super(state, peers);
        this.state = state;
        this.context = state.getContext();
        this.requestId = context.ports().random().nextLong();
    }

    @Override
    void start(long nowNanos) {
        requestId++;
        readIndex = null;
        retryNanos = nowNanos + context.getTimeouts().heartbeatNanos();
        int leaderId = state.getLayer(state.getEnd().layer()).getLeaderId();
        if (leaderId < 1 || leaderId == context.getNodeId()) {
            addRequest(context.getNodeId(), requestId);
        } else {
            context.send(leaderId, new Message.Barrier(requestId, REQUEST_MARKER));
        }
    }

    @Override
    long hedgeIfDue(long nowNanos) {
        if (nowNanos - retryNanos >= 0) {
            addRequest(context.getNodeId(), requestId);
            retryNanos = nowNanos + context.getTimeouts().heartbeatNanos();
        }
        return retryNanos - nowNanos;
    }

    @Override
    void onReply(int nodeId, Message.BarrierReply reply) {
        if (reply.roundId() == requestId) {
            readIndex = reply.durableEnd();
            return;
        }
        super.onReply(nodeId, reply);
        Position end = super.getBarrier();
        if (end != null) {
            boolean isConfirmed = commitPosition != null
                    && commitPosition.layer() == end.layer()
                    && commitPosition.epoch() == end.epoch();
            answerRequests(isConfirmed && commitPosition != null ? commitPosition : end);
        }
    }

    @Override
    @Nullable
    Position getBarrier() {
        return readIndex;
    }

    void addRequest(int nodeId, long roundId) {
        nextRequests.add(new Request(nodeId, roundId));
    }

    /** Starts the next confirmation round. Returns the nanoseconds until its hedge is due. */
    long pollConfirmation(long nowNanos) {
        if (activeRequests.isEmpty() && !nextRequests.isEmpty()) {
            activeRequests = nextRequests;
            nextRequests = new ArrayList<>();
            var layer = state.getEnd().layer();
            Position committed =
                    state.getLog(layer).getPosition(state.getLayer(layer).getCommitIndex());
            commitPosition = state.isLeader(layer) && committed.epoch() == state.getEpoch(layer) ? committed : null;
            super.start(nowNanos);
        }
        return activeRequests.isEmpty() ? Long.MAX_VALUE : super.hedgeIfDue(nowNanos);
    }

    private void answerRequests(Position position) {
        for (Request request : activeRequests) {
            if (request.nodeId() != context.getNodeId()) {
                context.send(
                        request.nodeId(),
                        new Message.BarrierReply(request.roundId(), DiskStatus.CURRENT, position, List.of()));
            } else if (request.roundId() == requestId) {
                readIndex = position;
            }
        }
        activeRequests.clear();
    }
}
