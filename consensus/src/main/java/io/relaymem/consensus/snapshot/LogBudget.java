package io.relaymem.consensus.snapshot;

import io.relaymem.api.cluster.ClusterLimits;
import io.relaymem.api.cluster.DiskStatus;
import io.relaymem.api.cluster.SnapshotLimits;
import io.relaymem.consensus.log.EntryLog;
import io.relaymem.consensus.log.Fence;
import io.relaymem.consensus.log.Layer;
import io.relaymem.consensus.log.Position;
import io.relaymem.consensus.message.Message;
import io.relaymem.consensus.port.SnapshotDescriptor;
import io.relaymem.consensus.state.LayerState;
import io.relaymem.consensus.state.LogPressure;
import io.relaymem.consensus.state.PeerTable;
import io.relaymem.consensus.state.ReplicaContext;
import io.relaymem.consensus.state.ReplicaState;
import java.util.Arrays;
import java.util.List;
import java.util.function.ToLongFunction;
import org.jspecify.annotations.Nullable;

/** Keeps the in-memory logs bounded: it drops covered entries, and applies backpressure if too many are uncovered. */
final class LogBudget {
    /** A peer that has been silent for this many contact timeouts is not merely restarting. */
    static final int ABSENCE_CONTACT_COUNT = 32;

    /** For an absent peer, the log is retained only up to the snapshot's size divided by this. */
    private static final int ABSENT_RETENTION_DIVISOR = 32;

    private final ReplicaState state;
    private final ReplicaContext context;
    private final SnapshotLimits limits;
    private final PeerTable peers;
    private final ChunkServer server;
    private final long[] lastReachableNanos;
    private long lastWritableNanos;

    LogBudget(ReplicaState state, PeerTable peers, ChunkServer server) {
        this.server = server;
        this.state = state;
        this.context = state.getContext();
        this.limits = context.getLimits().snapshots();
        this.peers = peers;
        this.lastReachableNanos = new long[ClusterLimits.MAX_NODE_COUNT + 1];
        Arrays.fill(lastReachableNanos, context.getNowNanos());
        this.lastWritableNanos = context.getNowNanos();
    }

    /** Returns the memory of the history's entries after {@code snapshot}, through each layer's {@code lastIndex}. */
    static long getUncoveredBytes(
            ReplicaState state, @Nullable SnapshotDescriptor snapshot, ToLongFunction<LayerState> lastIndex) {
        Fence fence = state.getFence();
        long byteCount = 0;
        for (Layer layer : Layer.values()) {
            long startIndex = snapshot == null
                    ? 0
                    : snapshot.metadata().getLastPosition(layer).index();
            if (layer == Layer.RAFT) {
                startIndex = Math.max(
                        startIndex,
                        fence == null ? Long.MAX_VALUE : fence.position().index());
            }
            long endIndex = Math.max(startIndex, lastIndex.applyAsLong(state.getLayer(layer)));
            byteCount += state.getLog(layer).getBufferByteCount(startIndex, endIndex);
        }
        return byteCount;
    }

    void enforceLimits(@Nullable SnapshotDescriptor latest, long nowNanos) {
        for (int nodeId : context.getMembership().listMembers()) {
            if (peers.isReachable(nodeId, nowNanos)) {
                lastReachableNanos[nodeId] = nowNanos;
            }
        }
        // Only committed entries count, because this node can free them without any peer.
        long uncoveredBytes =
                getUncoveredBytes(state, latest, layer -> Math.max(layer.getCommitIndex(), layer.getAppliedIndex()));
        boolean isFull = uncoveredBytes >= limits.maxLogBytes();
        if (!isFull) {
            lastWritableNanos = nowNanos;
        }
        // Peers that became full through the same entries need a commit index, a tick and a report to tell so.
        boolean hasAwaitedPeers =
                nowNanos - lastWritableNanos > 2 * context.getTimeouts().heartbeatNanos();
        state.setLogPressure(new LogPressure(
                isFull,
                isFull || isFullPeerNeeded(nowNanos),
                uncoveredBytes >= limits.maxLogBytes() * 5 / 4,
                hasAwaitedPeers && hasWritablePeerMajority(nowNanos)));
        if (latest != null) {
            long freeBytes = Math.max(0, limits.maxLogBytes() - uncoveredBytes);
            long retentionBytes = Math.min(freeBytes, limits.maxBytes());
            long keptBytes = dropCoveredEntries(latest, Layer.RAFT, retentionBytes, freeBytes, nowNanos);
            if (latest.metadata().finalized()) {
                dropCoveredEntries(latest, Layer.LEGACY, 0, 0, nowNanos);
            } else {
                dropCoveredEntries(
                        latest, Layer.LEGACY, Math.max(0, retentionBytes - keptBytes), freeBytes - keptBytes, nowNanos);
            }
            server.releaseTransfersWithoutLog();
        }
    }

    private boolean isFullPeerNeeded(long nowNanos) {
        int reachableCount = 0;
        int fullCount = 0;
        for (int nodeId : context.getMembership().listVoters()) {
            if (peers.isReachable(nodeId, nowNanos)) {
                reachableCount++;
                fullCount += peers.getReport(nodeId).logFull() ? 1 : 0;
            }
        }
        return fullCount > 0
                && reachableCount - fullCount < context.getMembership().getMajority();
    }

    private boolean hasWritablePeerMajority(long nowNanos) {
        Layer layer = state.getHardState().sealed() ? Layer.RAFT : Layer.LEGACY;
        List<Message.PeerReport> writablePeers = context.getMembership().listVoters().stream()
                .filter(nodeId -> nodeId != context.getNodeId() && peers.isReachable(nodeId, nowNanos))
                .map(peers::getReport)
                .filter(report -> !report.logFull() && report.getStatus(layer) == DiskStatus.CURRENT)
                .toList();
        return writablePeers.size() >= context.getMembership().getMajority()
                && writablePeers.stream().anyMatch(Message.PeerReport::mayLead);
    }

    /**
     * Keeps at most {@code retentionBytes} for peers that have not applied them, and {@code transferBytes} for those that
     * download an earlier snapshot. Returns the size that remains.
     */
    private long dropCoveredEntries(
            SnapshotDescriptor snapshot, Layer layer, long retentionBytes, long transferBytes, long nowNanos) {
        EntryLog log = state.getLog(layer);
        long coveredIndex = snapshot.metadata().getLastPosition(layer).index();
        long absentRetentionBytes = Math.min(retentionBytes, snapshot.byteCount() / ABSENT_RETENTION_DIVISOR);
        long index = coveredIndex;
        for (int nodeId : context.getMembership().listMembers()) {
            Position applied = server.getPositionAfterTransfer(
                    nodeId, peers.getReport(nodeId).applied());
            if (applied.layer().compareTo(layer) <= 0) {
                long neededIndex = applied.layer() == layer ? applied.index() : 0;
                long presentBytes = server.hasTransfer(nodeId) ? transferBytes : retentionBytes;
                long maxBytes = isAbsent(nodeId, nowNanos) ? absentRetentionBytes : presentBytes;
                if (log.getBufferByteCount(neededIndex, coveredIndex) <= maxBytes) {
                    index = Math.min(index, neededIndex);
                }
            }
        }
        log.compactThrough(index);
        return log.getBufferByteCount(index, coveredIndex);
    }

    private boolean isAbsent(int nodeId, long nowNanos) {
        return nowNanos - lastReachableNanos[nodeId]
                > ABSENCE_CONTACT_COUNT * context.getTimeouts().getContactNanos();
    }
}
