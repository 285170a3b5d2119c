package io.relaymem.consensus.state;

import io.relaymem.consensus.log.Layer;
import io.relaymem.consensus.log.Position;
import io.relaymem.consensus.message.Message;
import io.relaymem.consensus.view.DiskStatus;
import java.util.Arrays;

/** Exchanges periodic reports with the peers. Their content guides timing and diagnosis, never a safety decision. */
public final class PeerTable {
    private static final Message.PeerReport NO_REPORT =
            new Message.PeerReport(DiskStatus.STALE, DiskStatus.STALE, Position.ORIGIN, 0, 0, false, false);

    private static final class Peer {
        Message.PeerReport report = NO_REPORT;
        long incarnation;
        long reportNanos;
        boolean connected;
        boolean repliedAsCurrent;
        long replyNanos;
    }

    private final ReplicaState state;
    private final ReplicaContext context;
    private final Peer[] peers;
    private long nextReportNanos;

    public PeerTable(ReplicaState state) {
        this.state = state;
        this.context = state.getContext();
        this.peers = new Peer[context.getNodeCount() + 1];
        Arrays.setAll(peers, _ -> new Peer());
        this.nextReportNanos = context.getNowNanos();
    }

    public void sendReportIfDue(long nowNanos) {
        Message.PeerReport last = peers[context.getNodeId()].report;
        if (nowNanos - nextReportNanos >= 0
                || last.legacyStatus() != state.getStatus(Layer.LEGACY)
                || last.raftStatus() != state.getStatus(Layer.RAFT)
                || last.logFull() != state.getLogPressure().isFull()
                || last.mayLead() != state.mayLead()) {
            AppliedState applied = state.getApplied();
            Message.PeerReport report = new Message.PeerReport(
                    state.getStatus(Layer.LEGACY),
                    state.getStatus(Layer.RAFT),
                    applied.getPosition(),
                    applied.getClientIndex(),
                    context.ports().clock().getWallClockMs(),
                    state.getLogPressure().isFull(),
                    state.mayLead());
            onReport(context.getNodeId(), context.incarnation(), report);
            context.broadcast(report);
            nextReportNanos = nowNanos + context.getTimeouts().getContactNanos() / 4;
        }
    }

    public void onReport(int nodeId, long incarnation, Message.PeerReport report) {
        Peer peer = peers[nodeId];
        long nowNanos = context.getNowNanos();
        if (peer.incarnation != incarnation || !isReachable(nodeId, nowNanos)) {
            nextReportNanos = nowNanos;
        }
        peer.report = report;
        peer.incarnation = incarnation;
        peer.reportNanos = nowNanos;
        peer.connected = true;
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

    /** Returns the last report of {@code nodeId}, which may be this node. A node that never reported appears empty. */
    public Message.PeerReport getReport(int nodeId) {
        return peers[nodeId].report;
    }

    /** Returns by how many entries a reachable node is known to have applied more than this one. */
    public long getApplyLag(long nowNanos) {
        long lag = 0;
        for (int nodeId = 1; nodeId < peers.length; nodeId++) {
            if (isReachable(nodeId, nowNanos)) {
                lag = Math.max(
                        lag,
                        peers[nodeId].report.appliedIndex() - state.getApplied().getClientIndex());
            }
        }
        return lag;
    }

    /** Returns whether a majority has reported its clock, as {@link #estimateClusterTimeMs} requires. */
    public boolean hasClockMajority() {
        int clockCount = 0;
        for (Peer peer : peers) {
            clockCount += peer.incarnation == 0 ? 0 : 1;
        }
        return clockCount >= context.config().getMajority();
    }

    /** Returns the lower median of the nodes' wall clocks, which one wrong clock cannot move, or 0 without a majority. */
    public long estimateClusterTimeMs() {
        if (!hasClockMajority()) {
            return 0;
        }
        long nowNanos = context.getNowNanos();
        long[] clocks = new long[peers.length];
        int clockCount = 0;
        for (Peer peer : peers) {
            if (peer.incarnation != 0) {
                clocks[clockCount++] = peer.report.wallClockMs() + (nowNanos - peer.reportNanos) / 1_000_000;
            }
        }
        Arrays.sort(clocks, 0, clockCount);
        return clocks[(clockCount - 1) / 2];
    }
}
