package io.relaymem.consensus.status;

import io.relaymem.api.cluster.DiskStatus;
import io.relaymem.api.cluster.Owner;
import io.relaymem.api.cluster.Phase;
import io.relaymem.consensus.config.Generations;
import io.relaymem.consensus.log.Fence;
import io.relaymem.consensus.log.Layer;
import io.relaymem.consensus.message.Message;
import io.relaymem.consensus.numbering.ClientNumbering;
import io.relaymem.consensus.port.ReplicaListener;
import io.relaymem.consensus.read.ReadBarrier;
import io.relaymem.consensus.replication.Leader;
import io.relaymem.consensus.snapshot.Snapshots;
import io.relaymem.consensus.state.AppliedState;
import io.relaymem.consensus.state.PeerTable;
import io.relaymem.consensus.state.Quorum;
import io.relaymem.consensus.state.ReplicaContext;
import io.relaymem.consensus.state.ReplicaState;
import io.relaymem.consensus.view.ClusterView;
import io.relaymem.consensus.view.Membership;
import java.util.List;
import java.util.Locale;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** The only writer of the {@link ClusterView}: it reduces the two layers' opinions to one answer. */
public final class ViewPublisher {
    /** A reader may already have seen a view expire that this thread finds to have this long left. */
    private static final long EXPIRY_MARGIN_NANOS = 10_000_000;

    private final ReplicaState state;
    private final ReplicaContext context;
    private final PeerTable peers;
    private final Function<Layer, Leader> leaders;
    private final Snapshots snapshots;
    private volatile ClusterView view;
    private long publishedNanos;
    private long pauseCount;

    public ViewPublisher(ReplicaState state, PeerTable peers, Function<Layer, Leader> leaders, Snapshots snapshots) {
        this.state = state;
        this.context = state.getContext();
        this.peers = peers;
        this.leaders = leaders;
        this.snapshots = snapshots;
        this.publishedNanos = context.getNowNanos();
        this.view = deriveView(2, publishedNanos);
    }

    long getPauseCount() {
        return pauseCount;
    }

    public ClusterView getView() {
        return view;
    }

    /** Publishes the current view, under a new version if its content changed or the previous one expired. */
    public ClusterView publishView(long nowNanos) {
        if (nowNanos - publishedNanos > context.getTimeouts().getContactNanos()) {
            pauseCount++;
        }
        publishedNanos = nowNanos;
        ClusterView previous = view;
        ClusterView next = deriveView(previous.version(), nowNanos);
        boolean isUnchanged =
                next.withValidity(previous.version(), previous.deadlineNanos()).equals(previous);
        if (!isUnchanged || previous.deadlineNanos() - nowNanos < EXPIRY_MARGIN_NANOS) {
            next = next.withValidity(previous.version() + 2, next.deadlineNanos());
        }
        view = next;
        if (next.phase() != previous.phase()) {
            context.reportEvent(ReplicaListener.Event.PHASE_CHANGED, "phase=" + next.phase());
        }
        return next;
    }

    private ClusterView deriveView(long version, long nowNanos) {
        AppliedState applied = state.getApplied();
        Phase phase = derivePhase();
        Layer layer = state.getRecordedPhase().getOwner() == Owner.LEGACY ? Layer.LEGACY : Layer.RAFT;
        int leaderId = phase.getOwner() == Owner.NONE
                ? ClusterView.NO_NODE
                : state.getLayer(layer).getLeaderId();
        long deadlineNanos = nowNanos + context.getTimeouts().getContactNanos();
        if (leaderId == context.getNodeId()) {
            Leader leader = leaders.apply(layer);
            long authorityEndNanos =
                    leader.getQuorumContactNanos() + context.getTimeouts().getContactNanos();
            if (leader.isEstablished()
                    && nowNanos - authorityEndNanos < 0
                    && peers.getClock().isSynchronized()
                    && !snapshots.isLoading()) {
                deadlineNanos = authorityEndNanos;
            } else {
                leaderId = ClusterView.NO_NODE;
            }
        } else if (leaderId != ClusterView.NO_NODE
                && (state.getOrigins().isUnconfirmed() || peers.hasLaterJump(leaderId))) {
            // The leader's client epoch is unknown until the jump is applied.
            leaderId = ClusterView.NO_NODE;
        }
        Fence fence = applied.hasFence() ? state.getFence() : null;
        long leaderEpoch = fence == null ? state.getEpoch(layer) : fence.toHistoryEpoch(state.getEpoch(layer));
        return new ClusterView(
                version,
                phase,
                leaderId == ClusterView.NO_NODE
                        ? applied.getClientEpoch()
                        : leaderEpoch + applied.getNumbering().offsets().epoch(),
                leaderId,
                leaderId == context.getNodeId(),
                canServeRecalls(nowNanos),
                fence == null ? null : createFenceView(fence),
                deriveLayers(),
                findUnavailableNodes(nowNanos),
                findQuorumProblem(layer, nowNanos),
                applied.getClusterVersion(),
                deadlineNanos);
    }

    /** A node that may not lead has closed its client ports, is about to, or has a faulty disk or state. A generation can precede its membership. */
    private int findUnavailableNodes(long nowNanos) {
        int mask = 0;
        Membership membership = context.getMembership();
        Generations generations = state.getHardState().generations();
        for (int nodeId = 1;
                nodeId <= membership.highestId() || generations.replacements().containsKey(nodeId);
                nodeId++) {
            Message.PeerReport report = peers.getReport(nodeId);
            if (!membership.isVoter(nodeId)
                    || !peers.isReachable(nodeId, nowNanos)
                    || !report.mayLead()
                    || report.legacyStatus() != DiskStatus.CURRENT) {
                mask |= 1 << nodeId;
            }
        }
        return mask;
    }

    private ClusterView.Layers deriveLayers() {
        return new ClusterView.Layers(
                state.getLayer(Layer.LEGACY).getLeaderId(),
                state.getHardState().sealed(),
                state.getStatus(Layer.LEGACY),
                state.getLayer(Layer.RAFT).getLeaderId(),
                state.getStatus(Layer.RAFT));
    }

    private ClusterView.FenceView createFenceView(Fence fence) {
        ClientNumbering.Offsets offsets = state.getApplied().getNumbering().fenceOffsets();
        return new ClusterView.FenceView(
                fence.epoch() + offsets.epoch(),
                fence.toHistoryIndex(fence.position().index()) + offsets.index());
    }

    /** A stale disk may have lost the fence, so only a working lease holder proves that there is none. */
    private Phase derivePhase() {
        boolean isKnown = state.getHardState().legacyStatus() != DiskStatus.STALE
                || state.getApplied().hasFence()
                || state.hasObservedLegacyQuorum();
        return isKnown ? state.getRecordedPhase() : Phase.UNKNOWN;
    }

    private boolean canServeRecalls(long nowNanos) {
        return state.getStatus(Layer.LEGACY) == DiskStatus.CURRENT
                && !snapshots.isLoading()
                && !state.getOrigins().isUnconfirmed()
                && !state.isQuarantined()
                && hasBarrierQuorum(nowNanos)
                && !peers.isReplicationStalled()
                && peers.getApplyLag(nowNanos) <= ReadBarrier.MAX_LAG;
    }

    private boolean hasBarrierQuorum(long nowNanos) {
        Quorum quorum = peers.countReachable(Layer.LEGACY, nowNanos);
        for (int nodeId = 1; nodeId <= context.getMembership().highestId(); nodeId++) {
            if (peers.hasRecentCurrentReply(nodeId, nowNanos)) {
                quorum.add(nodeId, DiskStatus.CURRENT);
            }
        }
        return quorum.removeExcluded().hasCurrentMajority();
    }

    /** Until the fence, a handoff needs a quorum of seals as well as one in Raft. */
    private @Nullable String findQuorumProblem(Layer layer, long nowNanos) {
        if (!peers.countReachable(layer, nowNanos).isReached()) {
            return describeQuorumProblem(layer, nowNanos);
        }
        if (peers.getClock().isTimeContested()) {
            return "the reachable nodes disagree on the time, as after a suspension; correct their wall clocks, or start an absent node";
        }
        return layer == Layer.RAFT && state.getFence() == null ? findQuorumProblem(Layer.LEGACY, nowNanos) : null;
    }

    private static String describeExclusion(Membership membership) {
        if (membership.exclusion().nodeMask() == 0) {
            return "";
        }
        return " (the nodes %s are excluded, so the current ones may miss only one of %s%s)"
                .formatted(
                        membership.listExcluded(),
                        membership.listIncluded(),
                        membership.exclusion().allowsRecovery()
                                ? "; two current ones suffice if the rest of those are present and not stale"
                                : "");
    }

    private String describeQuorumProblem(Layer layer, long nowNanos) {
        int majority = context.getMembership().getMajority();
        StringBuilder text = new StringBuilder("a quorum needs ")
                .append(majority)
                .append(" current nodes, or all ")
                .append(context.getMembership().countVoters())
                .append(" nodes with ")
                .append(Quorum.countRequiredDisks(context.getMembership()))
                .append(" that are not stale")
                .append(describeExclusion(context.getMembership()));
        List<Integer> voterIds = context.getMembership().listVoters();
        for (int nodeId : voterIds) {
            text.append(nodeId == voterIds.getFirst() ? ": node " : ", node ")
                    .append(nodeId)
                    .append(" is ")
                    .append(
                            peers.isReachable(nodeId, nowNanos)
                                    ? peers.getReport(nodeId)
                                            .getStatus(layer)
                                            .name()
                                            .toLowerCase(Locale.ROOT)
                                    : state.getOrigins().isRefused(nodeId) ? "of another origin" : "unreachable");
            if (peers.isReachable(nodeId, nowNanos) && !peers.getReport(nodeId).hasReceiverReport()) {
                text.append(" but receives nothing from this node");
            }
        }
        if (peers.countReachable(layer, nowNanos).hasRequiredDisks()) {
            text.append(
                    "; start or reconnect each absent node, which may hold the only copy of a write, and replace it only if its disk is gone");
        }
        return text.toString();
    }
}
