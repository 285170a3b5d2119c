package io.relaymem.consensus.replication;

import io.relaymem.api.cluster.ClusterLimits;
import io.relaymem.consensus.log.Fence;
import io.relaymem.consensus.log.Layer;
import io.relaymem.consensus.message.Envelope;
import io.relaymem.consensus.message.Message;
import io.relaymem.consensus.state.ReplicaContext;
import io.relaymem.consensus.state.ReplicaState;
import java.util.Arrays;
import java.util.function.Consumer;

/** The follower's side of replication, for both layers. */
public final class Follower {
    /** After this many contact timeouts of slow messages, a node with a faster link should get the chance to lead. */
    private static final int MAX_SLOW_CONTACT_COUNT = 4;

    private final ReplicaState state;
    private final ReplicaContext context;
    private final Consumer<Layer> leaderContactListener;

    /** By node id, the first and the last report of its latest series of partial messages. */
    private final long[] slowStartNanos;

    private final long[] slowEndNanos;

    public Follower(ReplicaState state, Consumer<Layer> leaderContactListener) {
        this.state = state;
        this.context = state.getContext();
        this.leaderContactListener = leaderContactListener;
        this.slowStartNanos = new long[ClusterLimits.MAX_NODE_COUNT + 1];
        Arrays.fill(slowStartNanos, context.getNowNanos());
        this.slowEndNanos = slowStartNanos.clone();
    }

    /** Follows the sender of {@code envelope} and returns true, unless its epoch is old or the seal forbids it. */
    public boolean acceptLeader(Envelope envelope, Layer layer, long epoch) {
        if (state.isLayerSealed(layer) || epoch < state.getEpoch(layer)) {
            return false;
        }
        state.observeEpoch(layer, epoch);
        state.setLeader(layer, envelope.sender(), envelope.incarnation());
        leaderContactListener.accept(layer);
        return true;
    }

    public void onAppend(Envelope envelope, Message.Append append) {
        Layer layer = append.previous().layer();
        if (!acceptLeader(envelope, layer, append.epoch())) {
            if (append.epoch() < state.getEpoch(layer)) {
                sendReply(
                        envelope.sender(),
                        layer,
                        new LogMerger.Result(Message.AppendResult.OLD_EPOCH, 0),
                        append.attempt(),
                        append.sentNanos());
            }
            return;
        }
        if (append.hasCurrentQuorum()) {
            state.onCurrentQuorumContact(layer);
        }
        if (state.getLogPressure().refusesEntries() && append.entries().entryCount() > 0) {
            // Like a lost message: the next heartbeat makes the leader send the entries again.
            return;
        }
        LogMerger.Result result = LogMerger.merge(state, append.previous(), append.entries());
        if (result.isMatched()) {
            state.getLayer(layer).advanceCommitIndex(Math.min(append.commitIndex(), result.index()));
        }
        if (append.needsReply()) {
            sendReply(envelope.sender(), layer, result, append.attempt(), append.sentNanos());
        }
    }

    /** Counts the bytes of an incomplete message from a leader as contact, and tells it that they arrive. */
    public void onPartialMessage(int nodeId) {
        long nowNanos = context.getNowNanos();
        long contactNanos = context.getTimeouts().getContactNanos();
        if (nowNanos - slowEndNanos[nodeId] > contactNanos) {
            slowStartNanos[nodeId] = nowNanos;
        }
        slowEndNanos[nodeId] = nowNanos;
        if (nowNanos - slowStartNanos[nodeId] > MAX_SLOW_CONTACT_COUNT * contactNanos) {
            return;
        }
        for (Layer layer : Layer.values()) {
            if (state.getLayer(layer).getLeaderId() == nodeId && !state.isLayerSealed(layer)) {
                leaderContactListener.accept(layer);
                if (!state.getSyncQueue().isStalled()) {
                    context.send(
                            nodeId, new Message.AppendProgress(layer, state.getEpoch(layer), state.getStatus(layer)));
                }
            }
        }
    }

    /** Takes the legacy entries that a Raft leader's fence includes. */
    public void onCopy(Envelope envelope, Message.Copy copy) {
        if (!acceptLeader(envelope, Layer.RAFT, copy.term())) {
            return;
        }
        state.seal();
        removeOtherFence(copy.fence());
        LogMerger.Result merged = LogMerger.merge(state, copy.previous(), copy.entries());
        // Once the copy is complete, the leader resumes the Raft log from the fence.
        LogMerger.Result result = state.getLog(Layer.LEGACY)
                        .contains(copy.fence().lastLegacy())
                ? new LogMerger.Result(
                        Message.AppendResult.MISMATCHED, copy.fence().position().index() - 1)
                : new LogMerger.Result(Message.AppendResult.NEEDS_COPY, merged.index());
        sendReply(envelope.sender(), Layer.RAFT, result, copy.attempt(), copy.sentNanos());
    }

    /** A fence must not outlive the legacy entries that it includes, and the copy may overwrite them. */
    private void removeOtherFence(Fence leaderFence) {
        Fence ownFence = state.getFence();
        if (ownFence != null && ownFence.position().compareTo(leaderFence.position()) != 0) {
            long lastIndex = ownFence.position().index() - 1;
            LogMerger.truncateConflict(state, Layer.RAFT, lastIndex);
            state.recordLogChange(Layer.RAFT, lastIndex);
        }
    }

    private void sendReply(int leaderId, Layer layer, LogMerger.Result result, int attempt, long sentNanos) {
        // Replies must not accumulate behind a hung disk. The first heartbeat after the stall replaces them.
        if (!state.getSyncQueue().isStalled()) {
            Message reply = new Message.AppendReply(
                    layer,
                    state.getEpoch(layer),
                    result.kind(),
                    result.index(),
                    attempt,
                    sentNanos,
                    state.getStatus(layer));
            state.getSyncQueue().runWhenDurable(() -> context.send(leaderId, reply));
        }
    }
}
