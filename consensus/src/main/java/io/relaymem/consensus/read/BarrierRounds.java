package io.relaymem.consensus.read;

import io.relaymem.api.cluster.ClusterLimits;
import io.relaymem.consensus.message.Message;
import io.relaymem.consensus.request.ReadSubmission;
import io.relaymem.consensus.state.ReplicaContext;
import io.relaymem.consensus.state.ReplicaState;
import io.relaymem.consensus.state.RoundTrips;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.function.BiConsumer;
import java.util.function.Function;

/** Groups linearizable recalls into rounds, several of which can be in flight, until each has its barrier. */
final class BarrierRounds {
    private static final int MAX_ROUND_COUNT = 32;
    private static final long[] NO_NAMESPACES = {};

    /** Decides whether a recall that has waited since {@code startNanos} is removed. */
    @FunctionalInterface
    interface ReadFilter {
        boolean matches(ReadSubmission read, long startNanos);
    }

    private static final class ActiveRound {
        final EndBarrierRound reports;
        final List<ReadSubmission> reads;
        final long startNanos;
        /** The nodes that the last attempt selected, and when. */
        int selectedMask;

        long selectedNanos;

        /** The selected nodes that are so near that their request can wait, and serve later rounds too. */
        int deferredMask;

        ActiveRound(EndBarrierRound reports, List<ReadSubmission> reads, long startNanos) {
            this.reports = reports;
            this.reads = reads;
            this.startNanos = startNanos;
        }
    }

    private final ReplicaState state;
    private final ReplicaContext context;
    private final RoundPolicy policy;
    private final Function<Message.Barrier, Message.BarrierReply> ownReplyFactory;
    private final Deque<ActiveRound> activeRounds = new ArrayDeque<>();

    /** Their late replies can still release blocked recalls. */
    private final Deque<EndBarrierRound> finishedRounds = new ArrayDeque<>();

    /** Recalls that arrived after the last round was sent. Its replies may predate them, so they need the next. */
    private List<ReadSubmission> nextRoundReads = new ArrayList<>();

    private long lastRoundId;
    private int readCount;

    BarrierRounds(
            ReplicaState state,
            RoundTrips roundTrips,
            Function<Message.Barrier, Message.BarrierReply> ownReplyFactory) {
        this.state = state;
        this.context = state.getContext();
        this.policy = new RoundPolicy(state, roundTrips);
        this.ownReplyFactory = ownReplyFactory;
        // A random start keeps a reply to an earlier process of this node from matching a new round.
        this.lastRoundId = context.ports().random().nextLong();
    }

    int getReadCount() {
        return readCount;
    }

    void addRead(ReadSubmission read) {
        nextRoundReads.add(read);
        readCount++;
    }

    void onReply(int nodeId, Message.BarrierReply reply) {
        if (lastRoundId - reply.roundId() < 0) { // It answers an earlier process.
            return;
        }
        activeRounds.forEach(round -> round.reports.onReply(nodeId, reply));
        finishedRounds.forEach(round -> round.onReply(nodeId, reply));
    }

    void discardReplies(int nodeId) {
        activeRounds.forEach(round -> round.reports.discardReply(nodeId));
        finishedRounds.forEach(round -> round.discardReply(nodeId));
    }

    /** Ignores further replies to the finished rounds, because no recall is blocked. */
    void forgetFinishedRounds() {
        finishedRounds.clear();
    }

    void removeReads(ReadFilter filter, long nowNanos) {
        nextRoundReads.removeIf(read -> filter.matches(read, nowNanos));
        readCount = nextRoundReads.size();
        for (ActiveRound round : activeRounds) {
            round.reads.removeIf(read -> filter.matches(read, round.startNanos));
            readCount += round.reads.size();
        }
        activeRounds.removeIf(round -> round.reads.isEmpty());
    }

    /**
     * Sends the requests that are due, and passes each round that has its barrier to {@code consumer}.
     *
     * @return the nanoseconds until the next request is due
     */
    long poll(long nowNanos, BiConsumer<EndBarrierRound, List<ReadSubmission>> consumer) {
        finishRounds(consumer);
        long delayNanos = Long.MAX_VALUE;
        if (!nextRoundReads.isEmpty() && activeRounds.size() < MAX_ROUND_COUNT) {
            delayNanos = Math.max(
                    policy.getPauseNanos(nowNanos), activeRounds.isEmpty() ? 0 : policy.getOverlapDelayNanos(nowNanos));
            if (delayNanos == 0) {
                startRound(nowNanos);
                finishRounds(consumer);
                delayNanos = Long.MAX_VALUE;
            }
        }
        for (ActiveRound round : activeRounds) {
            if (getRetryDelayNanos(round, nowNanos) <= 0) {
                selectNodes(round, RoundPolicy.ALL_NODES, nowNanos);
            }
            delayNanos = Math.min(delayNanos, sendDeferredRequests(round, nowNanos));
            delayNanos = Math.min(delayNanos, getRetryDelayNanos(round, nowNanos));
        }
        boolean hasBarrier =
                !activeRounds.isEmpty() && activeRounds.getFirst().reports.getBarrier() != null;
        return hasBarrier ? 0 : delayNanos;
    }

    private void startRound(long nowNanos) {
        ActiveRound round = new ActiveRound(new EndBarrierRound(state, ++lastRoundId), nextRoundReads, nowNanos);
        nextRoundReads = new ArrayList<>(round.reads.size());
        activeRounds.add(round);
        policy.onRoundStarted(round.reads.size(), nowNanos);
        selectNodes(round, policy.selectNodes(round.reads.size()), nowNanos);
    }

    private long getRetryDelayNanos(ActiveRound round, long nowNanos) {
        return round.selectedNanos
                + policy.getTimeoutNanos(round.selectedMask, round.reports.getReporterMask())
                - nowNanos;
    }

    private void selectNodes(ActiveRound round, int nodeMask, long nowNanos) {
        round.selectedMask = nodeMask;
        round.selectedNanos = nowNanos;
        round.deferredMask = 0;
        int silentMask = nodeMask & state.getDurableMembership().voterMask() & ~round.reports.getReporterMask();
        for (int nodeId = 1; nodeId <= ClusterLimits.MAX_NODE_COUNT; nodeId++) {
            if (nodeId == context.getNodeId()) {
                onReply(nodeId, ownReplyFactory.apply(createRequest()));
            } else if ((silentMask & (1 << nodeId)) != 0) {
                if (policy.getDeferralNanos(nodeMask, nodeId) == 0) {
                    sendRequest(nodeId);
                } else {
                    round.deferredMask |= 1 << nodeId;
                }
            }
        }
    }

    /** Returns the nanoseconds until the round's next request is due. */
    private long sendDeferredRequests(ActiveRound round, long nowNanos) {
        long delayNanos = Long.MAX_VALUE;
        for (int mask = round.deferredMask; mask != 0; mask &= mask - 1) {
            int nodeId = Integer.numberOfTrailingZeros(mask);
            long remainingNanos = round.selectedNanos + policy.getDeferralNanos(round.selectedMask, nodeId) - nowNanos;
            if (remainingNanos <= 0) {
                sendRequest(nodeId);
            } else {
                delayNanos = Math.min(delayNanos, remainingNanos);
            }
        }
        return delayNanos;
    }

    private void sendRequest(int nodeId) {
        context.send(nodeId, createRequest());
        activeRounds.forEach(round -> round.deferredMask &= ~(1 << nodeId));
    }

    /** A request names the latest round, so that its reply serves all rounds in flight. */
    private Message.Barrier createRequest() {
        return new Message.Barrier(lastRoundId, NO_NAMESPACES);
    }

    private void finishRounds(BiConsumer<EndBarrierRound, List<ReadSubmission>> consumer) {
        while (!activeRounds.isEmpty() && activeRounds.getFirst().reports.getBarrier() != null) {
            ActiveRound round = activeRounds.removeFirst();
            policy.onRoundFinished(round.reports.getFirstMajorityMask());
            readCount -= round.reads.size();
            if (finishedRounds.size() == MAX_ROUND_COUNT) {
                finishedRounds.removeFirst();
            }
            finishedRounds.add(round.reports);
            consumer.accept(round.reports, round.reads);
        }
    }
}
