package io.relaymem.consensus.time;

import io.relaymem.api.cluster.ClusterLimits;
import io.relaymem.consensus.message.Message;
import io.relaymem.consensus.state.ReplicaContext;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * Confirms in numbered rounds that this node's timestamps are not behind the time of a majority. A machine that was suspended
 * with all its clocks cannot detect that locally, and would start TTLs in the past.
 */
public final class TimeConfirmation {
    /** The round of a write that needs no confirmation. */
    public static final long NO_ROUND = 0;

    /** By how much a timestamp may precede the arrival of its write. */
    static final long MAX_LAG_MS = PeerClocks.MAX_BOOT_TIME_GAIN_MS;

    private static final long MIN_ROUND_INTERVAL_NANOS = 1_000_000;

    private final ReplicaContext context;
    private final ClusterClock clock;

    /** By node id, the highest round whose reply this node's time has reached. */
    private final long[] confirmedRounds;

    /** By node id, the reply with the earliest time that is still ahead. */
    private final Message.@Nullable TimeReply[] pendingReplies;

    private long requiredRound = NO_ROUND;
    private long startedRound = NO_ROUND;
    private long startNanos;

    public TimeConfirmation(ReplicaContext context, ClusterClock clock) {
        this.context = context;
        this.clock = clock;
        this.confirmedRounds = new long[ClusterLimits.MAX_NODE_COUNT + 1];
        this.pendingReplies = new Message.TimeReply[confirmedRounds.length];
        this.startNanos = context.getNowNanos() - MIN_ROUND_INTERVAL_NANOS;
        confirmedRounds[context.getNodeId()] = Long.MAX_VALUE;
    }

    /** Returns a round that starts after this call. */
    public long requireRound() {
        requiredRound = startedRound + 1;
        return requiredRound;
    }

    public void onRequest(int nodeId, long incarnation, Message.TimeRequest request) {
        context.send(nodeId, new Message.TimeReply(incarnation, request.round(), clock.estimateTimeMs()));
    }

    public void onReply(int nodeId, Message.TimeReply reply) {
        if (reply.incarnation() != context.incarnation()) {
            return;
        }
        Message.TimeReply pending = pendingReplies[nodeId];
        if (!tryConfirm(nodeId, reply) && (pending == null || reply.timeMs() < pending.timeMs())) {
            pendingReplies[nodeId] = reply;
        }
    }

    /** Returns the highest round that a majority, including this node, has confirmed, or {@link Long#MAX_VALUE} if none is required. */
    public long getConfirmedRound() {
        if (requiredRound == NO_ROUND) {
            return Long.MAX_VALUE;
        }
        for (int nodeId = 1; nodeId < pendingReplies.length; nodeId++) {
            Message.TimeReply pending = pendingReplies[nodeId];
            if (pending != null && tryConfirm(nodeId, pending)) {
                pendingReplies[nodeId] = null;
            }
        }
        long[] rounds = new long[confirmedRounds.length];
        Arrays.setAll(rounds, nodeId -> context.getMembership().isVoter(nodeId) ? confirmedRounds[nodeId] : NO_ROUND);
        Arrays.sort(rounds);
        long confirmedRound = rounds[rounds.length - context.getMembership().getMajority()];
        if (confirmedRound >= requiredRound) {
            requiredRound = NO_ROUND;
        }
        return confirmedRound;
    }

    /** Starts a round if a required one is not confirmed. Returns the nanoseconds until the next is due. */
    public long startRoundIfDue(long nowNanos) {
        if (requiredRound == NO_ROUND) {
            return Long.MAX_VALUE;
        }
        long retryNanos = context.getTimeouts().heartbeatNanos() / 2;
        long delayNanos =
                startNanos + (requiredRound > startedRound ? MIN_ROUND_INTERVAL_NANOS : retryNanos) - nowNanos;
        if (delayNanos > 0) {
            return delayNanos;
        }
        startNanos = nowNanos;
        context.broadcast(new Message.TimeRequest(++startedRound));
        return retryNanos;
    }

    private boolean tryConfirm(int nodeId, Message.TimeReply reply) {
        boolean isReached = reply.timeMs() <= clock.getTimestampMs() + MAX_LAG_MS;
        if (isReached) {
            confirmedRounds[nodeId] = Math.max(confirmedRounds[nodeId], reply.round());
        }
        return isReached;
    }
}
