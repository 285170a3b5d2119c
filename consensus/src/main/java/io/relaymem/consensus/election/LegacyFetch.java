package io.relaymem.consensus.election;

import io.relaymem.consensus.log.EntryBatch;
import io.relaymem.consensus.log.EntryLog;
import io.relaymem.consensus.log.Layer;
import io.relaymem.consensus.log.Position;
import io.relaymem.consensus.message.Message;
import io.relaymem.consensus.message.RoundKind;
import io.relaymem.consensus.port.ReplicaListener;
import io.relaymem.consensus.port.SnapshotDescriptor;
import io.relaymem.consensus.replication.LogMerger;
import io.relaymem.consensus.state.ReplicaContext;
import io.relaymem.consensus.state.ReplicaState;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** Pulls a peer's legacy log up to a target position, for a new lease holder or for the leader of a handoff. */
public final class LegacyFetch {
    private final ReplicaState state;
    private final ReplicaContext context;
    private final RoundKind kind;
    private Position target = Position.ORIGIN;
    private long roundId;
    private int sourceId;
    private long previousIndex;
    private long requestNanos;

    /** No request is repeated before this time, because a reply may still be crossing a slow link. */
    private long earliestRetryNanos;

    LegacyFetch(ReplicaState state, RoundKind kind) {
        this.state = state;
        this.context = state.getContext();
        this.kind = kind;
    }

    /** Serves a peer's fetch, but only while this node holds the target: its disk may have been replaced. */
    public static void serveRequest(
            ReplicaState state, int nodeId, Message.Fetch request, @Nullable SnapshotDescriptor snapshot) {
        EntryLog log = state.getLog(Layer.LEGACY);
        if (!log.contains(request.target())
                || state.getSnapshotReads().isStalled()
                || !state.canSupplyLog(request.target())) {
            return;
        }
        ReplicaContext context = state.getContext();
        long previousIndex = Math.min(request.previousIndex(), request.target().index());
        if (state.isQuarantined()) {
            previousIndex = Math.max(previousIndex, log.getBase().index());
        }
        if (previousIndex < log.getBase().index()) {
            context.send(
                    nodeId,
                    new Message.FetchSnapshot(request.kind(), request.roundId(), Objects.requireNonNull(snapshot)));
        } else {
            EntryBatch batch = log.getVerifiedBatch(
                    previousIndex, request.target().index(), context.getLimits().batchBytes());
            context.send(
                    nodeId,
                    new Message.FetchReply(request.kind(), request.roundId(), log.getPosition(previousIndex), batch));
        }
    }

    void start(long newRoundId, int newSourceId, Position newTarget) {
        roundId = newRoundId;
        sourceId = newSourceId;
        target = newTarget;
        earliestRetryNanos = context.getNowNanos();
        requestAfter(LogMerger.getRetryIndex(state, target));
        context.reportEvent(
                ReplicaListener.Event.FETCH_STARTED,
                "kind=" + kind + " source=" + sourceId + " targetIndex=" + target.index());
    }

    long getPreviousIndex() {
        return previousIndex;
    }

    int getSourceId() {
        return sourceId;
    }

    void onPartialReply() {
        earliestRetryNanos = context.getNowNanos() + context.getTimeouts().getContactNanos();
    }

    Position getTarget() {
        return target;
    }

    /** Merges {@code reply}. Returns true if the log now holds the target, and otherwise requests the next entries. */
    boolean mergeReply(Message.FetchReply reply) {
        long nextPreviousIndex =
                LogMerger.merge(state, reply.previous(), reply.entries()).index();
        if (state.getLog(Layer.LEGACY).contains(target)) {
            return true;
        }
        if (nextPreviousIndex != previousIndex) {
            requestAfter(nextPreviousIndex);
        }
        return false;
    }

    void retryIfDue(long nowNanos) {
        if (nowNanos - requestNanos >= context.getTimeouts().heartbeatNanos() && nowNanos - earliestRetryNanos >= 0) {
            requestAfter(Math.max(previousIndex, state.getLayer(Layer.LEGACY).getCommitIndex()));
        }
    }

    private void requestAfter(long index) {
        previousIndex = index;
        requestNanos = context.getNowNanos();
        if (context.ports().wal().getUnwrittenBytes() >= context.getLimits().inFlightBytes()) {
            // The request stays due, so the poll after the next fsync sends it.
            requestNanos -= context.getTimeouts().heartbeatNanos();
            earliestRetryNanos = requestNanos;
            return;
        }
        // The source is this node if a snapshot replaced its log during the round. That round can only time out.
        if (sourceId != context.getNodeId()) {
            context.send(sourceId, new Message.Fetch(kind, roundId, index, target));
        }
    }
}
