package io.relaymem.consensus.write;

import io.relaymem.consensus.log.Checksums;
import io.relaymem.consensus.log.EntryLog;
import io.relaymem.consensus.log.EntryType;
import io.relaymem.consensus.log.ExpirySlots;
import io.relaymem.consensus.log.Layer;
import io.relaymem.consensus.log.Position;
import io.relaymem.consensus.message.Envelope;
import io.relaymem.consensus.message.Message;
import io.relaymem.consensus.port.StateMachine;
import io.relaymem.consensus.replication.Leader;
import io.relaymem.consensus.request.NamespaceHashes;
import io.relaymem.consensus.request.Refusal;
import io.relaymem.consensus.request.WriteOutcome;
import io.relaymem.consensus.request.WriteSubmission;
import io.relaymem.consensus.state.PeerTable;
import io.relaymem.consensus.state.ReplicaContext;
import io.relaymem.consensus.state.ReplicaState;
import io.relaymem.consensus.time.TimeConfirmation;
import io.relaymem.consensus.view.ClusterView;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Deque;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * Takes each write from submission to outcome. According to the view, it proposes the write, forwards it, redirects the
 * client, or holds it through a handoff or an election.
 */
public final class WriteRouter {
    private static final int MAX_WAITING_COUNT = 1 << 18;

    private static final int MAX_FORWARDING_INCARNATIONS = 64;

    /** Bounds the time for which applying one expiry entry holds the engine's locks. */
    private static final int MAX_SLOTS_PER_EXPIRY = 128;

    /** Well below the lead over the timestamp at which the state machine refuses a request id. */
    private static final long MAX_UNCONFIRMED_ID_LEAD_MS = 60_000;

    /** A {@link WriteBarrier} that this node took as the leader, when its log ended at {@code logEnd}. */
    private record AcceptedBarrier(RoutedWrite write, Position logEnd) {}

    private record ArrivalTime(long monotonicNanos, long wallTimeMs) {}

    private final ReplicaState state;
    private final ReplicaContext context;
    private final PeerTable peers;
    private final TimeConfirmation timeConfirmation;
    private final Function<Layer, Leader> leaders;
    private final WriteForwarder forwarder;
    private final AbandonedWrites<Position> abandoned;
    private final Deque<RoutedWrite> held = new ArrayDeque<>();

    /** The writes in this node's log, in order. All were appended in the layer and epoch of {@link #batchEnd}. */
    private final Deque<RoutedWrite> appended = new ArrayDeque<>();

    /** The committed writes that await their results, in log order, and later ones that are answered. */
    private final Deque<RoutedWrite> committed = new ArrayDeque<>();

    private final TimeWaits timeWaits = new TimeWaits();
    private final WriteBarrier barrier = new WriteBarrier();
    private final Deque<AcceptedBarrier> acceptedBarriers = new ArrayDeque<>();
    private final LinkedHashMap<Long, Long> lastForwardIdByIncarnation = new LinkedHashMap<>();
    private Position batchEnd = Position.ORIGIN;
    private Position lastExpiry = Position.ORIGIN;
    private BatchPacer pacer = new BatchPacer();
    private UpdateBacklog updates = new UpdateBacklog();
    private long reconciledEpoch;

    /** The clocks at the first submission since the last {@link #routeWrites}, or null. Earlier times only make a write more cautious. */
    private @Nullable ArrivalTime arrivalTime;

    public WriteRouter(
            ReplicaState state, PeerTable peers, TimeConfirmation timeConfirmation, Function<Layer, Leader> leaders) {
        this.state = state;
        this.context = state.getContext();
        this.peers = peers;
        this.timeConfirmation = timeConfirmation;
        this.leaders = leaders;
        this.abandoned = new AbandonedWrites<>(context.ports().stateMachine());
        this.forwarder = new WriteForwarder(context);
    }

    public void submit(WriteSubmission submission) {
        hold(submission, RoutedWrite.ANY_EPOCH);
    }

    /** Takes each forward at most once, so that a refusal cannot be followed by the append of a duplicate. */
    public void onForward(Envelope envelope, Message.Forward forward) {
        Long lastForwardId = lastForwardIdByIncarnation.get(envelope.incarnation());
        if (lastForwardId != null && forward.forwardId() - lastForwardId <= 0) {
            return;
        }
        lastForwardIdByIncarnation.putLast(envelope.incarnation(), forward.forwardId());
        if (lastForwardIdByIncarnation.size() > MAX_FORWARDING_INCARNATIONS) {
            lastForwardIdByIncarnation.pollFirstEntry();
        }
        long deadlineNanos = context.getNowNanos() + 2 * context.getTimeouts().holdNanos();
        hold(
                new ForwardedWrite(
                        context,
                        envelope.sender(),
                        forward,
                        deadlineNanos,
                        Checksums.computeChecksum(forward.command())),
                forward.epoch());
    }

    public void onForwardReply(Envelope envelope, Message.ForwardReply reply) {
        forwarder.onReply(envelope.incarnation(), reply);
    }

    /**
     * Returns the callback that acknowledges the write whose own entry is {@code position}, or null if this node has none. An
     * equal index in another epoch is another entry.
     */
    public @Nullable Consumer<WriteOutcome.Applied> onWriteCommitted(Position position) {
        if (!appended.isEmpty()
                && appended.getFirst().index == position.index()
                && position.layer() == batchEnd.layer()
                && position.epoch() == batchEnd.epoch()) {
            RoutedWrite write = appended.removeFirst();
            committed.add(write);
            return new ResultCallback(write, position);
        }
        return abandoned.containsWrite(position) ? result -> abandoned.recordResult(position, result) : null;
    }

    /** A snapshot does not tell which of the appended writes it contains. */
    public void onSnapshotInstalled() {
        abandoned.clear();
        updates = new UpdateBacklog();
        while (!appended.isEmpty()) {
            appended.removeFirst().refuse(Refusal.OUTCOME_UNKNOWN);
        }
    }

    /** Routes the held writes according to {@code view}. Returns the nanoseconds until the next batch is due. */
    public long routeWrites(ClusterView view, long nowNanos) {
        arrivalTime = null;
        reclaimSupersededWrites();
        answerBarriers();
        while (!committed.isEmpty() && committed.getFirst().isAnswered) {
            committed.removeFirst();
        }
        pacer.observeCommit(
                state.getLayer(batchEnd.layer()).getCommitIndex(),
                peers.getRoundTrips().getMinMajorityNanos(),
                nowNanos);
        if ((held.isEmpty() && timeWaits.getWaitingCount() == 0) || view.leader() == ClusterView.NO_NODE) {
            return Long.MAX_VALUE;
        }
        Layer layer = Layer.ofOwner(view.owner());
        if (!view.acceptsWrites()) {
            timeWaits.releaseWrites(Long.MAX_VALUE, held);
            passToLeader(view, layer);
            return Long.MAX_VALUE;
        }
        if (peers.getClock().needsNewerReports()) {
            return Long.MAX_VALUE;
        }
        long confirmedRound = timeConfirmation.getConfirmedRound();
        long roundDelayNanos = timeConfirmation.startRoundIfDue(nowNanos);
        timeWaits.releaseWrites(confirmedRound, held);
        long remainingNanos = pacer.getDelayNanos(held.size(), state.isBusy(), nowNanos);
        if (remainingNanos > 0) {
            return Math.min(remainingNanos, roundDelayNanos);
        }
        proposeBatch(view, layer, confirmedRound, nowNanos);
        return roundDelayNanos;
    }

    /**
     * Appends expiry entries for all slots with a due memory, once the previous such entries have been applied. A new
     * leader calls it before {@link #routeWrites}, so that no due memory counts towards {@code max-memory} for its writes.
     */
    public void proposeExpiry(ClusterView view) {
        if (!view.acceptsWrites() || !state.getApplied().getPosition().isAtLeast(lastExpiry)) {
            return;
        }
        long nextExpiryMs = context.ports().stateMachine().getNextExpiryMs();
        if (nextExpiryMs != Long.MAX_VALUE && nextExpiryMs <= peers.getClock().getTimestampMs()) {
            Layer layer = Layer.ofOwner(view.owner());
            int[] slots =
                    context.ports().stateMachine().findDueSlots(peers.getClock().getTimestampMs());
            for (int start = 0; start < slots.length; start += MAX_SLOTS_PER_EXPIRY) {
                int[] entrySlots =
                        Arrays.copyOfRange(slots, start, Math.min(slots.length, start + MAX_SLOTS_PER_EXPIRY));
                leaders.apply(layer).appendControlEntry(EntryType.EXPIRE, 0, ExpirySlots.encodePayload(entrySlots));
            }
            lastExpiry = state.getLog(layer).getEnd();
        }
    }

    public void expireWrites(ClusterView view, long nowNanos) {
        Refusal unavailability = view.quorumProblem() == null ? Refusal.NO_LEADER : Refusal.NO_QUORUM;
        // A node that accepts writes holds them only until its next batch.
        Refusal refusal = view.acceptsWrites() ? Refusal.OVERLOADED : unavailability;
        held.removeIf(write -> write.refuseIfHeldTooLong(nowNanos, refusal));
        timeWaits.expireWrites(nowNanos, refusal);
        appended.removeIf(write -> {
            boolean isAbandoned = abandonIfPastDeadline(write, nowNanos);
            if (isAbandoned) {
                updates.removeWrite(write);
            }
            return isAbandoned;
        });
        committed.removeIf(write -> write.isAnswered || abandonIfPastDeadline(write, nowNanos));
        forwarder.expireWrites(nowNanos);
        acceptedBarriers.removeIf(accepted -> accepted.write.abandonIfPastDeadline(nowNanos));
        if (barrier.tryStartRound(nowNanos + context.getTimeouts().holdNanos())) {
            submit(barrier);
        }
    }

    private boolean abandonIfPastDeadline(RoutedWrite write, long nowNanos) {
        boolean isAbandoned = write.abandonIfPastDeadline(nowNanos);
        if (isAbandoned && write.largeEntryPosition != null) {
            abandoned.addWrite(write.largeEntryPosition, write.submission.getCommand());
        }
        return isAbandoned;
    }

    private void hold(WriteSubmission submission, long requiredEpoch) {
        RoutedWrite write = new RoutedWrite(
                submission,
                getArrivalTime().monotonicNanos + context.getTimeouts().holdNanos(),
                requiredEpoch,
                barrier);
        if (held.size() + timeWaits.getWaitingCount() + forwarder.getPendingCount() < MAX_WAITING_COUNT) {
            if (context.ports().stateMachine().hasTtl(submission.getCommand())) {
                timeWaits.addTtlWrite(write);
            }
            if (dependsOnTime(submission)) {
                write.timeRound = timeConfirmation.requireRound();
            }
            write.rewrittenBytes = context.ports().stateMachine().estimateRewrittenBytes(submission.getCommand());
            if (!timeWaits.tryAddWrite(write)) {
                held.add(write);
            }
        } else {
            write.refuse(Refusal.OVERLOADED);
        }
    }

    private ArrivalTime getArrivalTime() {
        if (arrivalTime == null) {
            arrivalTime = new ArrivalTime(
                    context.getNowNanos(),
                    peers.getClock().getTimestampMs()
                            + context.ports().stateMachine().getWallOffsetMs());
        }
        return arrivalTime;
    }

    /** Returns whether {@code submission} may start a TTL, meet an expired memory, or be refused for its request id's time. */
    private boolean dependsOnTime(WriteSubmission submission) {

        if (WriteBarrier.isBarrier(submission)) {
            return false;
        }
        StateMachine stateMachine = context.ports().stateMachine();
        long wallTimeMs = getArrivalTime().wallTimeMs;
        return timeWaits.hasUnansweredTtlWrite(submission.getNamespaceHash())
                || stateMachine.getNextExpiryMs(NamespaceHashes.getSlot(submission.getNamespaceHash()))
                        != Long.MAX_VALUE
                || stateMachine.readRequestTimeMs(submission.getCommand()) > wallTimeMs + MAX_UNCONFIRMED_ID_LEAD_MS;
    }

    private void answerBarriers() {
        var applied = state.getApplied();
        Position position = applied.getPosition();
        while (!acceptedBarriers.isEmpty() && position.isAtLeast(acceptedBarriers.getFirst().logEnd)) {
            WriteOutcome outcome = new WriteOutcome.Applied(0, applied.getClientEpoch(), applied.getClientIndex(), 0);
            acceptedBarriers.removeFirst().write.answer(outcome);
        }
    }

    /** Once a later epoch is applied without a write, that attempt can never commit, and the write is routed anew. */
    private void reclaimSupersededWrites() {
        long appliedEpoch = state.getApplied().getHistoryEpoch();
        if (appliedEpoch > reconciledEpoch) {
            reconciledEpoch = appliedEpoch;
            pacer = new BatchPacer();
            abandoned.clear();
            updates = new UpdateBacklog();
            while (!appended.isEmpty()) {
                held.addFirst(appended.removeLast());
            }
            held.addAll(forwarder.removeSuperseded(appliedEpoch));
        }
    }

    /** A jump raises the client epoch under one leader, and supersedes none of its writes. */
    private long toHistoryEpoch(ClusterView view) {
        return view.epoch() - state.getApplied().getNumbering().offsets().epoch();
    }

    private void passToLeader(ClusterView view, Layer layer) {
        WriteOutcome redirect = new WriteOutcome.Redirected(view.leader());
        for (int remaining = held.size(); remaining > 0; remaining--) {
            RoutedWrite write = held.removeFirst();
            if (write.submission.isForwardable()) {
                forwarder.forward(
                        write,
                        view.leader(),
                        toHistoryEpoch(view),
                        state.getLayer(layer).getLeaderIncarnation());
            } else if (appended.isEmpty()) {
                write.answer(redirect);
            } else {
                // A redirected write could overtake an earlier one whose outcome is still open.
                held.add(write);
            }
        }
    }

    private void proposeBatch(ClusterView view, Layer layer, long confirmedRound, long nowNanos) {
        EntryLog log = state.getLog(layer);
        long unappliedBytes = log.getByteCount(state.getLayer(layer).getAppliedIndex(), log.getLastIndex());
        // Followers commit without this node's fsync, so applied entries may still await its disk.
        long freeWalBytes =
                context.getLimits().unappliedBytes() - context.ports().wal().getUnwrittenBytes();
        List<WriteSubmission> batch = new ArrayList<>(held.size());
        List<RoutedWrite> deferred = new ArrayList<>();
        Set<Long> deferredNamespaces = new HashSet<>();
        while (!held.isEmpty() && held.getFirst().timeRound <= confirmedRound) {
            RoutedWrite write = held.removeFirst();
            if (!updates.canAddWrite(write) || mustFollowDeferredWrite(write, deferredNamespaces)) {
                deferred.add(write);
                deferredNamespaces.add(write.submission.getNamespaceHash());
                continue;
            }
            boolean isLarge =
                    write.submission.getCommand().length > context.getLimits().batchBytes();
            WriteOutcome firstOutcome = isLarge ? abandoned.findOutcome(write.submission.getCommand()) : null;
            if (write.requiredEpoch != RoutedWrite.ANY_EPOCH && write.requiredEpoch != toHistoryEpoch(view)) {
                write.refuse(Refusal.NO_LEADER);
            } else if (firstOutcome != null) {
                write.answer(firstOutcome);
            } else if (WriteBarrier.isBarrier(write.submission)) {
                Position logEnd = new Position(layer, state.getEpoch(layer), log.getLastIndex() + batch.size());
                acceptedBarriers.add(new AcceptedBarrier(write, logEnd));
            } else if (unappliedBytes >= context.getLimits().unappliedBytes()
                    || freeWalBytes <= 0
                    || state.getLogPressure().refusesWrites()) {
                write.refuse(Refusal.OVERLOADED);
            } else {
                batch.add(write.submission);
                unappliedBytes += write.submission.getCommand().length;
                freeWalBytes -= write.submission.getCommand().length;
                write.index = log.getLastIndex() + batch.size();
                write.largeEntryPosition = isLarge ? new Position(layer, state.getEpoch(layer), write.index) : null;
                appended.add(write);
                updates.addWrite(write);
            }
        }
        deferred.reversed().forEach(held::addFirst);
        if (!batch.isEmpty()) {
            leaders.apply(layer).appendWrites(batch);
            batchEnd = log.getEnd();
            pacer.onBatchAppended(batchEnd.index(), nowNanos);
            pacer.recordBatchSize(batch.size());
        }
    }

    private static boolean mustFollowDeferredWrite(RoutedWrite write, Set<Long> deferredNamespaces) {
        return !deferredNamespaces.isEmpty()
                && (WriteBarrier.isBarrier(write.submission)
                        || deferredNamespaces.contains(write.submission.getNamespaceHash()));
    }

    /** A class, because the nodes' JIT options make the creation of each lambda a call into the JVM. */
    private final class ResultCallback implements Consumer<WriteOutcome.Applied> {
        private final RoutedWrite write;
        private final Position position;
        private final UpdateBacklog backlog = updates;

        ResultCallback(RoutedWrite write, Position position) {
            this.write = write;
            this.position = position;
        }

        @Override
        public void accept(WriteOutcome.Applied result) {
            backlog.removeWrite(write);
            if (state.isQuarantined()) {
                write.refuse(Refusal.OUTCOME_UNKNOWN);
            } else {
                if (write.isAnswered) {
                    abandoned.recordResult(position, result);
                }
                write.answer(result);
            }
        }
    }
}
