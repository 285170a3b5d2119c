package io.relaymem.consensus.state;

import io.relaymem.api.cluster.ClusterLimits;
import io.relaymem.api.cluster.DiskStatus;
import io.relaymem.consensus.log.Layer;
import io.relaymem.consensus.log.Position;
import io.relaymem.consensus.message.ClockReading;
import io.relaymem.consensus.message.DigestSample;
import io.relaymem.consensus.message.Envelope;
import io.relaymem.consensus.message.Message;
import io.relaymem.consensus.message.TimestampEcho;
import io.relaymem.consensus.port.StateMachine;
import io.relaymem.consensus.time.ClusterClock;
import io.relaymem.consensus.view.ClusterView;
import io.relaymem.consensus.view.Membership;
import java.util.Arrays;
import java.util.function.IntPredicate;

/** Exchanges periodic reports with the peers. Their content guides timing and diagnosis, never a safety decision. */
public final class PeerTable {
    private static final Message.PeerReport NO_REPORT = new Message.PeerReport(
            DiskStatus.STALE,
            DiskStatus.STALE,
            Position.ORIGIN,
            0,
            0,
            0,
            Message.PeerReport.NOT_COMPARED,
            ClockReading.NONE,
            TimestampEcho.NONE,
            DigestSample.NONE,
            false,
            false,
            false,
            false);

    private static final class Peer {
        Message.PeerReport report = NO_REPORT;
        long incarnation;
        long reportNanos;
        long comparedIndex = Message.PeerReport.NOT_COMPARED;
        boolean connected;
        boolean repliedAsCurrent;
        long replyNanos;
        int hints;
    }

    private final ReplicaState state;
    private final ReplicaContext context;
    private final Peer[] peers;
    private final ClusterClock clock;
    private final RoundTrips roundTrips;
    private final DigestSamples digestSamples;
    private long nextReportNanos;

    /** The history index at which this node waits for entries that a peer has applied, or -1. */
    private long waitingIndex = -1;

    private long waitStartNanos;
    private boolean replicationStalled;

    public PeerTable(ReplicaState state) {
        this.state = state;
        this.context = state.getContext();
        this.peers = new Peer[ClusterLimits.MAX_NODE_COUNT + 1];
        Arrays.setAll(peers, _ -> new Peer());
        this.clock = new ClusterClock(state, this::isQuorum);
        this.roundTrips = new RoundTrips(context.config(), context.incarnation());
        this.digestSamples = new DigestSamples(state);
        this.nextReportNanos = context.getNowNanos();
    }

    public void sendReportIfDue(long nowNanos) {
        Message.PeerReport last = peers[context.getNodeId()].report;
        if (nowNanos - nextReportNanos >= 0
                || clock.hasUnreportedStep()
                || clock.isEchoDue()
                || last.legacyStatus() != state.getStatus(Layer.LEGACY)
                || last.raftStatus() != state.getStatus(Layer.RAFT)
                || last.logFull() != state.getLogPressure().isFull()
                || last.mayLead() != state.mayLead()) {
            DigestSample sample = digestSamples.takeReportedSample();
            onReport(context.getNodeId(), context.incarnation(), createReport(context.getNodeId(), sample));
            for (int nodeId = 1; nodeId < peers.length; nodeId++) {
                // A node that catches up may not know yet that its leader is a member.
                if (nodeId != context.getNodeId()
                        && (context.getMembership().isMember(nodeId) || isReachable(nodeId, nowNanos))) {
                    context.send(nodeId, createReport(nodeId, sample));
                }
            }
            nextReportNanos = nowNanos + context.getTimeouts().getContactNanos() / 4;
        }
    }

    public void onReport(int nodeId, long incarnation, Message.PeerReport report) {
        Peer peer = peers[nodeId];
        long nowNanos = context.getNowNanos();
        if (peer.incarnation != incarnation || !isReachable(nodeId, nowNanos)) {
            nextReportNanos = nowNanos;
        }
        if (!state.hasApplyBacklog()) {
            peer.comparedIndex = report.appliedIndex();
        } else if (peer.incarnation != incarnation) {
            peer.comparedIndex = Message.PeerReport.NOT_COMPARED;
        }
        peer.report = report;
        peer.incarnation = incarnation;
        peer.reportNanos = nowNanos;
        peer.connected = true;
        clock.onReading(nodeId, incarnation, report.clock());
        if (nodeId != context.getNodeId()) {
            roundTrips.setMembership(context.getMembership());
            roundTrips.onEcho(nodeId, incarnation, report.echo(), nowNanos);
        }
    }

    public void onHints(int nodeId, int hints) {
        peers[nodeId].hints = hints;
    }

    /** Returns the {@link Envelope#hints} in the last message of {@code nodeId}, which may be this node. */
    public int getHints(int nodeId) {
        return peers[nodeId].hints;
    }

    public boolean hasHint(int nodeId, int hint) {
        return (peers[nodeId].hints & hint) != 0;
    }

    /** Returns the mask of the reachable nodes that have {@code hint}, which may include this one. */
    public int findNodesWithHint(int hint, long nowNanos) {
        int nodeMask = 0;
        for (int nodeId = 1; nodeId < peers.length; nodeId++) {
            nodeMask |= hasHint(nodeId, hint) && isReachable(nodeId, nowNanos) ? 1 << nodeId : 0;
        }
        return nodeMask;
    }

    /** A change makes a report due, so that every peer learns of it. */
    public void setOwnHint(int hint, boolean isSet) {
        if (isSet != hasHint(context.getNodeId(), hint)) {
            peers[context.getNodeId()].hints ^= hint;
            nextReportNanos = context.getNowNanos();
        }
    }

    public void onDisconnected(int nodeId) {
        peers[nodeId].connected = false;
        peers[nodeId].repliedAsCurrent = false;
    }

    public void onBarrierReply(int nodeId, Message.BarrierReply reply) {
        peers[nodeId].repliedAsCurrent = reply.status() == DiskStatus.CURRENT;
        peers[nodeId].replyNanos = context.getNowNanos();
    }

    /** On a new connection, a barrier reply can precede the first report. The view must count it, as the barrier does. */
    public boolean hasRecentCurrentReply(int nodeId, long nowNanos) {
        return peers[nodeId].repliedAsCurrent
                && nowNanos - peers[nodeId].replyNanos < context.getTimeouts().getContactNanos();
    }

    public boolean isReachable(int nodeId, long nowNanos) {
        return peers[nodeId].connected
                && nowNanos - peers[nodeId].reportNanos < context.getTimeouts().getContactNanos();
    }

    /** Counts the nodes that are reachable in both directions, by their reported status in {@code layer}. */
    public Quorum countReachable(Layer layer, long nowNanos) {
        return countReachable(context.getMembership(), layer, nowNanos);
    }

    public Quorum countReachable(Membership membership, Layer layer, long nowNanos) {
        Quorum quorum = new Quorum(membership);
        for (int nodeId = 1; nodeId < peers.length; nodeId++) {
            if (isReachable(nodeId, nowNanos) && getReport(nodeId).hasReceiverReport()) {
                quorum.add(nodeId, getReport(nodeId).getStatus(layer));
            }
        }
        return quorum;
    }

    /** Returns the last report of {@code nodeId}, which may be this node. A node that never reported appears empty. */
    public Message.PeerReport getReport(int nodeId) {
        return peers[nodeId].report;
    }

    /** Returns whether {@code nodeId} has reported a jump of the client index that this node has not applied. */
    public boolean hasLaterJump(int nodeId) {
        Message.PeerReport report = getReport(nodeId);
        return report.appliedIndex() - report.historyIndex()
                > state.getApplied().getNumbering().offsets().index();
    }

    /** Returns by how many entries a reachable node is known to have applied more than this one. */
    public long getApplyLag(long nowNanos) {
        long lag = 0;
        for (int nodeId = 1; nodeId < peers.length; nodeId++) {
            if (isReachable(nodeId, nowNanos)) {
                lag = Math.max(
                        lag,
                        peers[nodeId].report.historyIndex() - state.getApplied().getHistoryIndex());
            }
        }
        return lag;
    }

    /** Returns whether a leader supplies a peer with entries, but has not supplied this node for three contact timeouts. */
    public boolean isReplicationStalled() {
        return replicationStalled;
    }

    public void checkReplication(long nowNanos) {
        long index = state.getApplied().getHistoryIndex();
        boolean isWaiting = false;
        for (int nodeId = 1; nodeId < peers.length; nodeId++) {
            Message.PeerReport report = getReport(nodeId);
            isWaiting |= isReachable(nodeId, nowNanos) && report.hasLeader() && report.historyIndex() > index;
        }
        isWaiting &= !state.hasApplyBacklog();
        if (!isWaiting || index != waitingIndex) {
            waitStartNanos = nowNanos;
        }
        waitingIndex = isWaiting ? index : -1;
        replicationStalled =
                nowNanos - waitStartNanos > 3 * context.getTimeouts().getContactNanos();
    }

    /** Returns the entries that count as applied for the protocol, but whose effect is not in the state yet. */
    public long getPendingEntryCount() {
        StateMachine stateMachine = context.ports().stateMachine();
        return stateMachine.getPendingBytes() == 0
                ? 0
                : state.getApplied().getClientIndex() - stateMachine.getAppliedIndex();
    }

    public ClusterClock getClock() {
        return clock;
    }

    public RoundTrips getRoundTrips() {
        return roundTrips;
    }

    public DigestSamples getDigestSamples() {
        return digestSamples;
    }

    private Message.PeerReport createReport(int receiverId, DigestSample sample) {
        AppliedState applied = state.getApplied();
        return new Message.PeerReport(
                state.getStatus(Layer.LEGACY),
                state.getStatus(Layer.RAFT),
                applied.getPosition(),
                applied.getClientIndex(),
                applied.getHistoryIndex(),
                getPendingEntryCount(),
                peers[receiverId].comparedIndex,
                clock.createReading(receiverId),
                roundTrips.createEcho(receiverId, context.getNowNanos()),
                sample,
                state.getLogPressure().isFull(),
                state.mayLead(),
                state.getLayer(applied.hasFence() ? Layer.RAFT : Layer.LEGACY).getLeaderId() != ClusterView.NO_NODE,
                receiverId == context.getNodeId() || isReachable(receiverId, context.getNowNanos()));
    }

    /** Returns whether {@code nodeIds} can commit in either layer, according to their last reports. */
    private boolean isQuorum(IntPredicate nodeIds) {
        for (Layer layer : Layer.values()) {
            Quorum quorum = new Quorum(context.getMembership());
            for (int nodeId = 1; nodeId < peers.length; nodeId++) {
                if (nodeIds.test(nodeId)) {
                    quorum.add(nodeId, peers[nodeId].report.getStatus(layer));
                }
            }
            if (quorum.isReached()) {
                return true;
            }
        }
        return false;
    }
}
