package io.relaymem.consensus.election;

import io.relaymem.api.cluster.DiskStatus;
import io.relaymem.consensus.log.Layer;
import io.relaymem.consensus.log.Position;
import io.relaymem.consensus.message.Message;
import io.relaymem.consensus.message.RoundKind;
import io.relaymem.consensus.state.LayerState;
import io.relaymem.consensus.state.Quorum;
import io.relaymem.consensus.state.ReplicaContext;
import io.relaymem.consensus.state.ReplicaState;
import io.relaymem.consensus.view.ClusterView;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Consumer;

/**
 * Collects a quorum of grants, votes or seals, confirms that the same processes still stand behind them, and then, for
 * grants and seals, fetches the highest legacy log reported. A lost message ends in a timeout and a new round.
 */
public final class QuorumRound {
    private static final int MAX_BACKOFF_SHIFT = 3;

    /** The result of a completed round: the highest log end and the highest epoch among the replies. */
    public record Outcome(Position highestEnd, long highestEpoch) {}

    private enum Stage {
        IDLE,
        COLLECTING,
        CONFIRMING,
        FETCHING
    }

    private record Reply(long incarnation, Message.RoundReply content) {}

    private final ReplicaState state;
    private final ReplicaContext context;
    private final RoundKind kind;
    private final StepDuration stepDuration;

    /** The layer in which the round depends on this node's role: a seal round needs Raft leadership. */
    private final LayerState roleLayer;

    private final Consumer<Outcome> completionListener;
    private final Map<Integer, Reply> replies = new TreeMap<>();

    /** The replies of quarantined nodes that do not count yet, because the round would have to fetch their entries. */
    private final Map<Integer, Reply> deferredReplies = new TreeMap<>();

    private final LegacyFetch fetch;
    private Quorum quorum;
    private Stage stage = Stage.IDLE;
    private long roundId;
    private long roleVersion;
    private long highestEpoch;
    private long progressNanos;
    private int unfinishedCount;

    public QuorumRound(
            ReplicaState state, RoundKind kind, StepDuration stepDuration, Consumer<Outcome> completionListener) {
        this.state = state;
        this.context = state.getContext();
        this.kind = kind;
        this.stepDuration = stepDuration;
        this.roleLayer = state.getLayer(kind == RoundKind.GRANT ? Layer.LEGACY : Layer.RAFT);
        this.completionListener = completionListener;
        this.fetch = new LegacyFetch(state, kind);
        this.quorum = new Quorum(context.getMembership());
    }

    /** Creates this node's reply to a round, from its state after it granted or refused. */
    public static Message.RoundReply createReply(ReplicaState state, RoundKind kind, long roundId, boolean granted) {
        Layer layer = kind.getLayer();
        return new Message.RoundReply(
                kind,
                roundId,
                isCounted(state, layer, granted),
                state.getEpoch(layer),
                state.getLog(layer).getEnd(),
                state.getStatus(layer),
                state.isQuarantined());
    }

    /**
     * Returns whether a candidate counts this node's answer. A stale disk counts as present, whatever it holds. An unverified
     * node that acts as stale does not, because its log may be the only complete one.
     */
    static boolean isCounted(ReplicaState state, Layer layer, boolean granted) {
        return state.getStatus(layer) == DiskStatus.STALE ? state.hasStaleDisk(layer) : granted;
    }

    /** Answers {@code request} once everything that this node has recorded is durable. */
    public static void sendReply(ReplicaState state, int nodeId, Message.RoundRequest request, boolean granted) {
        if (state.getSnapshotReads().isStalled() || !state.canSupplyLog(request.logEnd())) {
            // A reply could make this node the source of a fetch that it cannot serve.
            return;
        }
        Message reply = createReply(state, request.kind(), request.roundId(), granted);
        state.getSyncQueue().runWhenDurable(() -> state.getContext().send(nodeId, reply));
    }

    /** Starts a round, after the caller has recorded its own grant, vote or seal. */
    public void start() {
        unfinishedCount = isActive() ? unfinishedCount + 1 : 0;
        roundId = context.ports().random().nextLong();
        roleVersion = roleLayer.getRoleVersion();
        replies.clear();
        deferredReplies.clear();
        enterStage(Stage.COLLECTING);
        Message.RoundReply ownReply = createReply(state, kind, roundId, true);
        state.getSyncQueue().runWhenDurable(() -> {
            if (isInStage(Stage.COLLECTING, ownReply.roundId())) {
                context.broadcast(new Message.RoundRequest(kind, roundId, ownReply.epoch(), ownReply.logEnd()));
                onReply(context.getNodeId(), context.incarnation(), ownReply);
            }
        });
    }

    /** Returns whether a round is active and has not timed out. The timeout doubles, so slow disks can finish. */
    public boolean isProgressing(long nowNanos) {
        long baseNanos = (context.getTimeouts().electionNanos() / 2) << Math.min(unfinishedCount, MAX_BACKOFF_SHIFT);
        return isActive() && nowNanos - progressNanos < baseNanos + stepDuration.getRoundAllowanceNanos();
    }

    /** Repeats an unanswered fetch, as is necessary while a snapshot is in transfer. */
    public void retryFetch(long nowNanos) {
        if (isInStage(Stage.FETCHING, roundId)) {
            fetch.retryIfDue(nowNanos);
        }
    }

    public void onReply(int nodeId, long incarnation, Message.RoundReply reply) {
        if (!reply.granted()
                || !context.getMembership().isVoter(nodeId)
                || !isInStage(Stage.COLLECTING, reply.roundId())
                || replies.containsKey(nodeId)) {

            return;
        }
        deferredReplies.remove(nodeId);
        if (needsQuarantinedLog(reply)) {
            deferredReplies.put(nodeId, new Reply(incarnation, reply));
        } else {
            countReply(nodeId, new Reply(incarnation, reply));
        }
        countDeferredReplies();
        if (quorum.isReached()) {
            enterStage(Stage.CONFIRMING);
            context.broadcast(new Message.Confirm(kind, roundId));
            onConfirmation(
                    context.getNodeId(),
                    context.incarnation(),
                    new Message.ConfirmReply(kind, roundId, state.getStatus(kind.getLayer())));
        }
    }

    /** Counts a confirmation. A node that restarted since its reply may have lost the promise with its disk. */
    public void onConfirmation(int nodeId, long incarnation, Message.ConfirmReply confirmation) {
        Reply reply = replies.get(nodeId);
        if (!isInStage(Stage.CONFIRMING, confirmation.roundId())
                || reply == null
                || reply.incarnation != incarnation
                || reply.content.status() != confirmation.status()) {
            return;
        }
        quorum.add(nodeId, confirmation.status());
        if (quorum.isReached()) {
            onQuorumConfirmed();
        }
    }

    public void discardReply(int nodeId) {
        replies.remove(nodeId);
        deferredReplies.remove(nodeId);
        quorum.remove(nodeId);
    }

    public void onFetchReply(Message.FetchReply reply) {
        if (!isInStage(Stage.FETCHING, reply.roundId())) {
            return;
        }
        long previousIndex = fetch.getPreviousIndex();
        if (fetch.mergeReply(reply)) {
            complete(fetch.getTarget());
        } else if (fetch.getPreviousIndex() != previousIndex) {
            progressNanos = context.getNowNanos();
        }
    }

    /** A reply whose bytes are arriving from {@code nodeId} is not lost, however long it takes. */
    public void onPartialFetchReply(int nodeId) {
        if (nodeId == fetch.getSourceId() && acceptFetchProgress(roundId)) {
            fetch.onPartialReply();
        }
    }

    /** Returns the source of the active fetch, or {@link ClusterView#NO_NODE}. */
    public int getFetchSourceId() {
        return isInStage(Stage.FETCHING, roundId) ? fetch.getSourceId() : ClusterView.NO_NODE;
    }

    /** Returns whether the active fetch should download the offered snapshot. With a faulty disk, the round times out. */
    public boolean acceptSnapshotOffer(long replyRoundId) {
        return !state.hasDiskFault() && acceptFetchProgress(replyRoundId);
    }

    /** Returns whether {@code replyRoundId} names the active fetch, and if so, restarts the timeout. */
    private boolean acceptFetchProgress(long replyRoundId) {
        boolean fetching = isInStage(Stage.FETCHING, replyRoundId);
        if (fetching) {
            progressNanos = context.getNowNanos();
        }
        return fetching;
    }

    private void countReply(int nodeId, Reply reply) {
        replies.put(nodeId, reply);
        quorum.add(nodeId, reply.content.status());
    }

    /** Counts a deferred reply once another node has its entries, or once all nodes have replied and form no quorum without it. */
    private void countDeferredReplies() {
        boolean isLastResort = !quorum.isReached()
                && replies.size() + deferredReplies.size()
                        == context.getMembership().countVoters();
        deferredReplies.forEach((nodeId, reply) -> {
            if (isLastResort || !needsQuarantinedLog(reply.content)) {
                countReply(nodeId, reply);
            }
        });
        deferredReplies.keySet().removeAll(replies.keySet());
    }

    /** Returns whether counting {@code reply} would make a quarantined node, whose entries may be damaged, the fetch source. */
    private boolean needsQuarantinedLog(Message.RoundReply reply) {
        return reply.quarantined()
                && reply.status() != DiskStatus.STALE
                && replies.values().stream()
                        .map(Reply::content)
                        .noneMatch(counted -> counted.status() != DiskStatus.STALE
                                && counted.logEnd().isAtLeast(reply.logEnd()));
    }

    private void onQuorumConfirmed() {
        Position highestEnd = Position.ORIGIN;
        int sourceId = context.getNodeId();
        boolean isSourceQuarantined = false;
        highestEpoch = 0;
        for (Map.Entry<Integer, Reply> reply : replies.entrySet()) {
            Message.RoundReply content = reply.getValue().content;
            if (content.status() == DiskStatus.STALE) {
                continue;
            }
            highestEpoch = Math.max(highestEpoch, content.epoch());
            boolean replacesQuarantinedSource =
                    isSourceQuarantined && content.logEnd().isAtLeast(highestEnd);
            if (!highestEnd.isAtLeast(content.logEnd()) || replacesQuarantinedSource) {
                isSourceQuarantined = content.quarantined();
                highestEnd = content.logEnd();
                sourceId = reply.getKey();
            }
        }
        if (kind == RoundKind.VOTE || state.getLog(Layer.LEGACY).contains(highestEnd)) {
            complete(highestEnd);
        } else {
            enterStage(Stage.FETCHING);
            fetch.start(roundId, sourceId, highestEnd);
        }
    }

    private void complete(Position highestEnd) {
        stage = Stage.IDLE;
        completionListener.accept(new Outcome(highestEnd, highestEpoch));
    }

    private void enterStage(Stage nextStage) {
        stage = nextStage;
        quorum = new Quorum(context.getMembership());
        progressNanos = context.getNowNanos();
    }

    boolean isActive() {
        return stage != Stage.IDLE && roleVersion == roleLayer.getRoleVersion();
    }

    private boolean isInStage(Stage expectedStage, long replyRoundId) {
        return isActive() && stage == expectedStage && replyRoundId == roundId;
    }
}
