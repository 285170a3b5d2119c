package io.relaymem.consensus.read;

import io.relaymem.api.cluster.ClusterLimits;
import io.relaymem.api.cluster.DiskStatus;
import io.relaymem.consensus.log.Layer;
import io.relaymem.consensus.log.Position;
import io.relaymem.consensus.message.Message;
import io.relaymem.consensus.numbering.ClientNumbering;
import io.relaymem.consensus.request.ReadSubmission;
import io.relaymem.consensus.request.Refusal;
import io.relaymem.consensus.state.AppliedState;
import io.relaymem.consensus.state.LayerState;
import io.relaymem.consensus.state.PeerTable;
import io.relaymem.consensus.state.Quorum;
import io.relaymem.consensus.state.ReplicaContext;
import io.relaymem.consensus.state.ReplicaState;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Comparator;
import java.util.List;
import java.util.Objects;
import java.util.PriorityQueue;
import java.util.Queue;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;

/** Decides when a recall may read the applied state. It needs no leader and no lease, in any phase. */
public final class ReadBarrier {
    /** A node that has this many entries to apply refuses recalls at once, so that clients ask another. */
    public static final long MAX_LAG = 16_384;

    private static final int MAX_WAITING_COUNT = 1 << 19;
    private static final long NAMESPACE_ROUND_DELAY_NANOS = 10_000_000;

    private record IndexRead(ReadSubmission submission, long submittedNanos) {}

    private final ReplicaState state;
    private final ReplicaContext context;
    private final AppliedState applied;
    private final PeerTable peers;
    private final BooleanSupplier isLoadingSnapshot;

    private final List<BlockedRead> blockedReads = new ArrayList<>();

    /**
     * Recalls that wait only for committed entries to be applied, in roughly the order of those entries. Only the first
     * is checked, because checking all would slow a node more the further it is behind.
     */
    private final Queue<BlockedRead> committedReads = new ArrayDeque<>();

    private final PriorityQueue<IndexRead> indexReads =
            new PriorityQueue<>(Comparator.comparingLong(read -> read.submission.getMinIndex()));

    private final BarrierRounds rounds;

    /** By node id, whether the time in that peer's last reply was well ahead of this node's. */
    private final boolean[] isPeerAhead;

    private boolean hasUncheckedReply;
    private @Nullable NamespaceBarrierRound namespaceRound;
    private long namespaceRoundNanos;
    private Position checkedApplied = Position.ORIGIN;
    private Position checkedEnd = Position.ORIGIN;

    public ReadBarrier(ReplicaState state, PeerTable peers, BooleanSupplier isLoadingSnapshot) {
        this.state = state;
        this.context = state.getContext();
        this.applied = state.getApplied();
        this.peers = peers;
        this.isLoadingSnapshot = isLoadingSnapshot;
        this.rounds = new BarrierRounds(state, peers.getRoundTrips(), this::createReply);
        this.isPeerAhead = new boolean[ClusterLimits.MAX_NODE_COUNT + 1];
        this.namespaceRoundNanos = context.getNowNanos();
    }

    public void submit(ReadSubmission read) {
        long minIndex = read.getMinIndex();
        if (state.getStatus(Layer.LEGACY) != DiskStatus.CURRENT
                || isLoadingSnapshot.getAsBoolean()
                || state.isQuarantined()) {
            read.refuse(Refusal.RECOVERING);
        } else if (state.getOrigins().isUnconfirmed()) {
            read.refuse(Refusal.NO_QUORUM);
        } else if (namesLostIndex(read)) {
            read.refuse(Refusal.INDEX_LOST);
        } else if (rounds.getReadCount() + blockedReads.size() + committedReads.size() + indexReads.size()
                >= MAX_WAITING_COUNT) {
            read.refuse(Refusal.OVERLOADED);
        } else if (minIndex < 0 && peers.isReplicationStalled()) {
            read.refuse(Refusal.REPLICA_BEHIND);
        } else if (minIndex < 0) {
            rounds.addRead(read);
        } else if (minIndex <= applied.getClientIndex()) {
            read.allow();
        } else if (minIndex - applied.getClientIndex() <= MAX_LAG) {
            indexReads.add(new IndexRead(read, context.getNowNanos()));
        } else if (applied.getNumbering().lostRanges().isEmpty()) {
            read.refuse(Refusal.REPLICA_BEHIND);
        } else {
            rounds.addRead(new UnassignedIndexRead(read, applied));
        }
    }

    public void onRequest(int nodeId, Message.Barrier request) {
        context.send(nodeId, createReply(request));
    }

    public void onReply(int nodeId, Message.BarrierReply reply) {
        // This machine may have been suspended with all its clocks, and would then miss an expiry that no leader has
        // committed.
        isPeerAhead[nodeId] = peers.getClock().isBehind(reply.clusterTimeMs());
        if (isPeerAhead[nodeId]) {
            if (hasQuorumWithoutPeersAhead()) {
                return;
            }
            // Nodes that hear different peers can keep different times for good.
            peers.getClock().recordLeadingTime(nodeId, reply.clusterTimeMs());
        }
        if (reply.lastWrites().isEmpty()) {
            rounds.onReply(nodeId, reply);
            hasUncheckedReply = true;
        } else if (namespaceRound != null) {
            namespaceRound.onReply(nodeId, reply);
            if (!isLoadingSnapshot.getAsBoolean()) {
                allowFreshReads(state.getEnd());
            }
        }
    }

    /** Refuses every waiting recall, because this node is no longer current. */
    public void refuseWaitingReads() {
        List<ReadSubmission> waiting = new ArrayList<>();
        rounds.removeReads((read, _) -> waiting.add(read), context.getNowNanos());
        blockedReads.forEach(read -> waiting.add(read.submission));
        committedReads.forEach(read -> waiting.add(read.submission));
        indexReads.forEach(read -> waiting.add(read.submission));
        List.of(blockedReads, committedReads, indexReads).forEach(Collection::clear);
        waiting.forEach(read -> read.refuse(Refusal.RECOVERING));
    }

    public void discardReplies(int nodeId) {
        rounds.discardReplies(nodeId);
        if (namespaceRound != null) {
            namespaceRound.discardReply(nodeId);
        }
    }

    /** Allows the recalls that are ready and starts the next round. Returns the nanoseconds until a timer is due. */
    public long poll(long nowNanos) {
        if (isLoadingSnapshot.getAsBoolean()) {
            return Long.MAX_VALUE;
        }
        while (!indexReads.isEmpty() && indexReads.element().submission.getMinIndex() <= applied.getClientIndex()) {
            indexReads.remove().submission.allow();
        }
        while (!committedReads.isEmpty() && committedReads.element().isFreshAt(applied.getPosition())) {
            committedReads.remove().submission.allow();
        }
        Position end = state.getEnd();
        if (hasUncheckedReply
                || applied.getPosition().compareTo(checkedApplied) != 0
                || end.compareTo(checkedEnd) != 0) {
            allowFreshReads(end);
        }
        long delayNanos = rounds.poll(nowNanos, (round, reads) -> finishRound(round, reads, end, nowNanos));
        if (blockedReads.isEmpty()) {
            rounds.forgetFinishedRounds();
        }
        return Math.min(delayNanos, startNamespaceRoundIfDue(nowNanos));
    }

    public void expireReads(long nowNanos) {
        rounds.removeReads(
                (read, startNanos) -> refuseIfExpired(read, startNanos, nowNanos, Refusal.NO_QUORUM), nowNanos);
        blockedReads.removeIf(
                read -> refuseIfExpired(read.submission, read.blockedNanos, nowNanos, Refusal.REPLICA_BEHIND));
        committedReads.removeIf(
                read -> refuseIfExpired(read.submission, read.blockedNanos, nowNanos, Refusal.REPLICA_BEHIND));
        indexReads.removeIf(
                read -> refuseIfExpired(read.submission, read.submittedNanos, nowNanos, Refusal.REPLICA_BEHIND));
    }

    private boolean hasQuorumWithoutPeersAhead() {
        Quorum quorum = peers.countReachable(Layer.LEGACY, context.getNowNanos());
        for (int nodeId = 1; nodeId < isPeerAhead.length; nodeId++) {
            if (isPeerAhead[nodeId]) {
                quorum.remove(nodeId);
            }
        }
        return quorum.removeExcluded().isReached();
    }

    /** Only a history's first entry loses indexes, and no recall waits for that one, so one check suffices. */
    private boolean namesLostIndex(ReadSubmission read) {
        ClientNumbering numbering = applied.getNumbering();
        return !numbering.lostRanges().isEmpty() && read.namesIndex(numbering::isLost);
    }

    private boolean refuseIfExpired(ReadSubmission read, long waitStartNanos, long nowNanos, Refusal refusal) {
        boolean expired = nowNanos - waitStartNanos >= context.getTimeouts().holdNanos()
                || nowNanos - read.getDeadlineNanos() >= 0;
        if (expired) {
            read.refuse(refusal);
        }
        return expired;
    }

    private void finishRound(EndBarrierRound round, List<ReadSubmission> roundReads, Position end, long nowNanos) {
        Position barrier = Objects.requireNonNull(round.getBarrier());
        boolean isApplied = applied.getPosition().isAtLeast(barrier);
        boolean isFarBehind = barrier.index() - state.getLayer(barrier.layer()).getAppliedIndex() > MAX_LAG;
        Position committed = getCommittedPosition();
        for (ReadSubmission submission : roundReads) {
            if (isApplied) {
                submission.allow();
            } else if (isFarBehind) {
                submission.refuse(Refusal.REPLICA_BEHIND);
            } else {
                BlockedRead read = new BlockedRead(submission, round, nowNanos);
                if (!tryUnblockRead(read, end, committed)) {
                    blockedReads.add(read);
                }
            }
        }
    }

    private void allowFreshReads(Position end) {
        checkedApplied = applied.getPosition();
        checkedEnd = end;
        hasUncheckedReply = false;
        Position committed = getCommittedPosition();
        blockedReads.removeIf(read -> tryUnblockRead(read, end, committed));
    }

    /** Allows {@code read} or adds it to {@link #committedReads}. Returns false if it still depends on other nodes. */
    private boolean tryUnblockRead(BlockedRead read, Position end, Position committed) {
        read.updateTarget(state, end);
        if (read.isFreshAt(applied.getPosition())) {
            read.submission.allow();
            return true;
        }
        return read.isFreshAt(committed) && committedReads.add(read);
    }

    /** Returns a position that this node will apply without any further message. */
    private Position getCommittedPosition() {
        LayerState layer = state.getLayer(applied.getPosition().layer());
        return layer.getCommitIndex() > layer.getAppliedIndex()
                ? layer.getLog().getPosition(layer.getCommitIndex())
                : applied.getPosition();
    }

    private long startNamespaceRoundIfDue(long nowNanos) {
        if (blockedReads.isEmpty()) {
            namespaceRound = null;
            return Long.MAX_VALUE;
        }
        long remainingNanos = Math.max(
                blockedReads.getFirst().blockedNanos + NAMESPACE_ROUND_DELAY_NANOS - nowNanos,
                namespaceRoundNanos - nowNanos);
        if (remainingNanos > 0) {
            return remainingNanos;
        }
        namespaceRound = new NamespaceBarrierRound(state, blockedReads);
        Message.Barrier request = namespaceRound.createRequest();
        namespaceRound.onReply(context.getNodeId(), createReply(request));
        context.broadcast(request);
        // The next round discards the replies to this one.
        namespaceRoundNanos = nowNanos
                + context.getTimeouts().heartbeatNanos() / 2
                + 2 * peers.getRoundTrips().getMajorityNanos();
        return namespaceRoundNanos - nowNanos;
    }

    private Message.BarrierReply createReply(Message.Barrier request) {
        List<Position> lastWrites = new ArrayList<>(request.namespaceHashes().length);
        for (long namespaceHash : request.namespaceHashes()) {
            lastWrites.add(LastWrites.find(state, namespaceHash, state.getEnd()));
        }
        return new Message.BarrierReply(
                request.roundId(),
                state.getDurableLegacyStatus(),
                state.getDurableEnd(),
                findLeaderCommit(),
                peers.getClock().readAnchorTimeMs(),
                lastWrites,
                state.getReportedVoterMask());
    }

    /** A leader knows every commit of its epoch first, and those of earlier epochs once it has committed an entry. */
    private @Nullable Position findLeaderCommit() {
        Position committed = getCommittedPosition();
        return state.isLeader(committed.layer()) && committed.epoch() == state.getEpoch(committed.layer())
                ? committed
                : null;
    }
}
