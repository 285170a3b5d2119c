package io.relaymem.consensus.election;

import io.relaymem.consensus.log.Layer;
import io.relaymem.consensus.message.Message;
import io.relaymem.consensus.read.ReadBarrier;
import io.relaymem.consensus.request.MaintenanceOutcome;
import io.relaymem.consensus.request.Refusal;
import io.relaymem.consensus.state.PeerTable;
import io.relaymem.consensus.state.ReplicaContext;
import io.relaymem.consensus.state.ReplicaState;
import io.relaymem.consensus.view.ClusterView;
import java.util.ArrayList;
import java.util.List;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.function.IntPredicate;
import org.jspecify.annotations.Nullable;

/**
 * Repeats a transfer of leadership until the view shows its result: for an operator's command, which any node takes, and
 * for the stop of this node.
 */
public final class LeadershipTransfers {
    private static final int MAX_PENDING_COUNT = 64;

    /** The timeout of a command, as a multiple of the time for which a write is held. */
    private static final int TIMEOUT_FACTOR = 3;

    private record Command(
            int formerLeaderId, int targetId, long deadlineNanos, Consumer<MaintenanceOutcome> callback) {
        boolean isDone(ClusterView view) {
            return targetId == ClusterView.NO_NODE
                    ? view.leader() != ClusterView.NO_NODE && view.leader() != formerLeaderId
                    : view.leader() == targetId;
        }
    }

    private final ReplicaState state;
    private final ReplicaContext context;
    private final PeerTable peers;
    private final BiConsumer<Layer, IntPredicate> transferAttempt;
    private final List<Command> pending = new ArrayList<>();
    private @Nullable Runnable stopCallback;
    private long stopDeadlineNanos;

    /** {@code transferAttempt} resigns a layer in favour of one of the given candidates, if one is caught up. */
    public LeadershipTransfers(ReplicaState state, PeerTable peers, BiConsumer<Layer, IntPredicate> transferAttempt) {
        this.state = state;
        this.context = state.getContext();
        this.peers = peers;
        this.transferAttempt = transferAttempt;
    }

    /** Moves the write authority to {@code targetId}, or to any other node if that is {@link ClusterView#NO_NODE}. */
    public void submitCommand(int targetId, ClusterView view, Consumer<MaintenanceOutcome> callback) {
        if (view.leader() == ClusterView.NO_NODE) {
            callback.accept(new MaintenanceOutcome.Unavailable(Refusal.NO_LEADER, "this node knows no leader"));
        } else if (pending.size() >= MAX_PENDING_COUNT) {
            callback.accept(new MaintenanceOutcome.Unavailable(
                    Refusal.OVERLOADED, MAX_PENDING_COUNT + " transfers are in progress"));
        } else if (targetId != ClusterView.NO_NODE && !peers.isReachable(targetId, context.getNowNanos())) {
            callback.accept(new MaintenanceOutcome.Rejected("node " + targetId + " is unreachable, so it cannot lead"));
        } else {
            pending.add(new Command(
                    view.leader(),
                    targetId,
                    context.getNowNanos()
                            + TIMEOUT_FACTOR * context.getTimeouts().holdNanos(),
                    callback));
            requestTransfers(view);
        }
    }

    /** Resigns both layers for the rest of this process. {@code callback} runs once another node leads or none can. */
    public void prepareStop(ClusterView view, Runnable callback) {
        state.markStopping();
        stopCallback = callback;
        stopDeadlineNanos = context.getNowNanos() + context.getTimeouts().holdNanos();
        requestTransfers(view);
    }

    /** The epoch makes a repeated or late request harmless. */
    public void onRequest(Message.TransferRequest request) {
        if (request.epoch() == state.getEpoch(request.layer())) {
            attemptTransfer(request.layer(), request.targetId());
        }
    }

    /** Makes one attempt for the oldest command. The caller must publish a new view before it routes writes. */
    public void requestTransfers(ClusterView view) {
        if (state.isStopping()) {
            attemptTransfer(Layer.LEGACY, ClusterView.NO_NODE);
            attemptTransfer(Layer.RAFT, ClusterView.NO_NODE);
        }
        Layer layer = Layer.ofOwner(view.owner());
        if (state.getLogPressure().yieldsLeadership()) {
            // A leader whose snapshots fail would otherwise refuse all writes, although the others can take them.
            attemptTransfer(layer, nodeId -> !peers.getReport(nodeId).logFull());
        }
        int leaderId = state.getLayer(layer).getLeaderId();
        if (pending.isEmpty() || leaderId != view.leader() || pending.getFirst().isDone(view)) {
            return;
        }
        requestTransfer(layer, pending.getFirst().targetId);
    }

    void requestRaftTransfer(int targetId) {
        requestTransfer(Layer.RAFT, targetId);
    }

    private void requestTransfer(Layer layer, int targetId) {
        int leaderId = state.getLayer(layer).getLeaderId();
        if (leaderId == context.getNodeId()) {
            attemptTransfer(layer, targetId);
        } else if (leaderId != ClusterView.NO_NODE) {
            context.send(leaderId, new Message.TransferRequest(layer, state.getEpoch(layer), targetId));
        }
    }

    /** Answers the commands that {@code view}, which has been published, decides. */
    public void completeCommands(ClusterView view, long nowNanos) {
        if (!pending.isEmpty()) {
            pending.removeIf(command -> answerIfDecided(command, view, nowNanos));
        }
        if (stopCallback != null && isReadyToStop(view, nowNanos)) {
            stopCallback.run();
            stopCallback = null;
        }
    }

    private void attemptTransfer(Layer layer, int targetId) {
        attemptTransfer(layer, nodeId -> targetId == ClusterView.NO_NODE || nodeId == targetId);
    }

    private void attemptTransfer(Layer layer, IntPredicate isCandidate) {
        transferAttempt.accept(layer, nodeId -> isCandidate.test(nodeId) && !hasApplyBacklog(nodeId));
    }

    /** A node accepts writes only after it has applied its whole log, which takes long just after a restart. */
    private boolean hasApplyBacklog(int nodeId) {
        return peers.getReport(context.getNodeId()).appliedIndex()
                        - peers.getReport(nodeId).appliedIndex()
                > ReadBarrier.MAX_LAG;
    }

    private boolean isReadyToStop(ClusterView view, long nowNanos) {
        boolean hasSuccessors =
                view.leader() != ClusterView.NO_NODE && !state.isLeader(Layer.LEGACY) && !state.isLeader(Layer.RAFT);
        return hasSuccessors || view.quorumProblem() != null || nowNanos - stopDeadlineNanos >= 0;
    }

    private static boolean answerIfDecided(Command command, ClusterView view, long nowNanos) {
        if (command.isDone(view)) {
            command.callback.accept(new MaintenanceOutcome.Done());
            return true;
        }
        boolean isTimedOut = nowNanos - command.deadlineNanos >= 0;
        if (isTimedOut) {
            command.callback.accept(
                    new MaintenanceOutcome.Unavailable(
                            Refusal.REPLICA_BEHIND,
                            "the transfer timed out; a successor must accept clients, and be current, caught up and connected to the leader"));
        }
        return isTimedOut;
    }
}
