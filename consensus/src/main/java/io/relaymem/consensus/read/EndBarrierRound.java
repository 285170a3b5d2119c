package io.relaymem.consensus.read;

import io.relaymem.consensus.log.Position;
import io.relaymem.consensus.message.Message;
import io.relaymem.consensus.state.PeerTable;
import io.relaymem.consensus.state.Quorum;
import io.relaymem.consensus.state.ReplicaContext;
import io.relaymem.consensus.state.ReplicaState;
import io.relaymem.consensus.view.DiskStatus;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * Obtains a barrier: the highest durable end position in a majority of current nodes. It asks only as many peers as it
 * needs, and the others if those are slow.
 */
final class EndBarrierRound {
    private static final long HEDGE_DELAY_NANOS = 2_000_000;
    private static final long[] NO_NAMESPACES = {};

    private final ReplicaState state;
    private final ReplicaContext context;
    private final PeerTable peers;

    /** Ring neighbours come first. They also ask this node, so requests and replies share packets. */
    private final int[] peersByPreference;

    /** Whether a peer owes a reply. Such a peer is asked again only by a hedge. */
    private final boolean[] awaited;

    private Quorum quorum;
    private Position barrier = Position.ORIGIN;
    private long roundId;
    private long hedgeNanos;

    EndBarrierRound(ReplicaState state, PeerTable peers) {
        this.state = state;
        this.context = state.getContext();
        this.peers = peers;
        this.quorum = new Quorum(context.config());
        this.roundId = context.ports().random().nextLong();
        this.awaited = new boolean[context.getNodeCount() + 1];
        this.peersByPreference = new int[context.getNodeCount() - 1];
        Arrays.setAll(peersByPreference, rank -> {
            int distance = rank % 2 == 0 ? rank / 2 + 1 : -(rank / 2 + 1);
            return Math.floorMod(context.getNodeId() - 1 + distance, context.getNodeCount()) + 1;
        });
    }

    void start(long nowNanos) {
        roundId++;
        quorum = new Quorum(context.config());
        barrier = Position.ORIGIN;
        countReply(context.getNodeId(), state.getDurableLegacyStatus(), state.getDurableEnd());
        int missingCount = context.config().getMajority() - 1;
        for (int nodeId : peersByPreference) {
            if (missingCount > 0
                    && !awaited[nodeId]
                    && peers.isReachable(nodeId, nowNanos)
                    && peers.getReport(nodeId).legacyStatus() == DiskStatus.CURRENT) {
                sendRequest(nodeId);
                missingCount--;
            }
        }
        hedgeNanos = missingCount > 0 ? nowNanos : nowNanos + HEDGE_DELAY_NANOS;
    }

    /** Asks all peers if the replies are overdue. Returns the nanoseconds until it would do so again. */
    long hedgeIfDue(long nowNanos) {
        if (nowNanos - hedgeNanos >= 0) {
            countReply(context.getNodeId(), state.getDurableLegacyStatus(), state.getDurableEnd());
            for (int nodeId : peersByPreference) {
                sendRequest(nodeId);
            }
            hedgeNanos = nowNanos + context.getTimeouts().heartbeatNanos();
        }
        return hedgeNanos - nowNanos;
    }

    void onReply(int nodeId, Message.BarrierReply reply) {
        awaited[nodeId] = false;
        if (reply.roundId() == roundId) {
            countReply(nodeId, reply.status(), reply.durableEnd());
        }
    }

    /** Returns the barrier, or null while replies are missing. */
    @Nullable
    Position getBarrier() {
        return quorum.hasCurrentMajority() ? barrier : null;
    }

    private void sendRequest(int nodeId) {
        awaited[nodeId] = true;
        context.send(nodeId, new Message.Barrier(roundId, NO_NAMESPACES));
    }

    private void countReply(int nodeId, DiskStatus status, Position durableEnd) {
        if (status == DiskStatus.CURRENT && !quorum.hasCurrentMajority()) {
            quorum.add(nodeId, status);
            barrier = Position.max(barrier, durableEnd);
        }
    }
}
