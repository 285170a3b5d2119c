package io.relaymem.consensus.snapshot;

import io.relaymem.api.cluster.ClusterLimits;
import io.relaymem.consensus.log.Layer;
import io.relaymem.consensus.log.Position;
import io.relaymem.consensus.port.SnapshotDescriptor;
import io.relaymem.consensus.port.StoredLog;
import io.relaymem.consensus.state.PeerTable;
import io.relaymem.consensus.state.ReplicaContext;
import io.relaymem.consensus.state.ReplicaState;
import java.util.Arrays;

/**
 * Keeps the entries below the snapshot in the WAL while a peer needs them. Every node does, so that a new leader can continue a
 * catch-up. The storage bounds this by the free disk space, and a compaction ends it.
 */
final class WalRetention {
    private final ReplicaContext context;
    private final ReplicaState state;
    private final StoredLog storedLog;
    private final PeerTable peers;
    private final ChunkServer server;

    /** By node id, the position after which the peer needs the log, and when that last changed or the peer had a download. */
    private final Position[] neededPositions = new Position[ClusterLimits.MAX_NODE_COUNT + 1];

    private final long[] progressNanos = new long[ClusterLimits.MAX_NODE_COUNT + 1];

    /** The positions of this node's last two snapshots. */
    private Position latestPosition = Position.ORIGIN;

    private Position previousPosition = Position.ORIGIN;

    WalRetention(ReplicaState state, PeerTable peers, ChunkServer server) {
        this.state = state;
        this.context = state.getContext();
        this.storedLog = context.ports().storedLog();
        this.peers = peers;
        this.server = server;
        Arrays.fill(neededPositions, Position.ORIGIN);
        Arrays.fill(progressNanos, context.getNowNanos());
    }

    /** Must precede each release of the WAL for {@code latest}. */
    void updateRetention(SnapshotDescriptor latest, long nowNanos) {
        Layer layer = latest.metadata().position().layer();
        long retainedIndex = computeIndexForLaterDownloads(latest);
        for (int nodeId : context.getMembership().listMembers()) {
            Position needed = server.getPositionAfterTransfer(
                    nodeId, peers.getReport(nodeId).applied());
            if (!state.canSupplyEntriesAfter(needed)) {
                // The peer downloads another node's snapshot, or has restarted and not yet applied its own log again.
                if (peers.isReachable(nodeId, nowNanos)) {
                    neededPositions[nodeId] = new Position(layer, 0, storedLog.getBaseIndex(layer));
                }
            } else if (!needed.equals(neededPositions[nodeId]) || server.hasTransfer(nodeId)) {
                neededPositions[nodeId] = needed;
                progressNanos[nodeId] = nowNanos;
            }
            if (nodeId != context.getNodeId() && isRetained(nodeId, latest, nowNanos)) {
                retainedIndex = Math.min(retainedIndex, neededPositions[nodeId].index());
            }
        }
        for (Layer other : Layer.values()) {
            storedLog.retainAfter(other, other == layer ? retainedIndex : Long.MAX_VALUE);
        }
    }

    /**
     * A peer may download another node's snapshot that precedes {@code latest}, and then follow this node. The nodes are staggered, so
     * the log since this node's previous snapshot continues it. That is worth keeping if it is smaller than a second download.
     */
    private long computeIndexForLaterDownloads(SnapshotDescriptor latest) {
        Position position = latest.metadata().position();
        if (!position.equals(latestPosition)) {
            previousPosition = latestPosition;
            latestPosition = position;
        }
        return previousPosition.layer() == position.layer()
                        && latest.byteCount() > context.getLimits().snapshots().maxLogBytes()
                ? previousPosition.index()
                : Long.MAX_VALUE;
    }

    /** For a peer without progress, a log that exceeds the snapshot saves nothing. */
    private boolean isRetained(int nodeId, SnapshotDescriptor latest, long nowNanos) {
        Position needed = neededPositions[nodeId];
        boolean hasProgress = nowNanos - progressNanos[nodeId]
                <= LogBudget.ABSENCE_CONTACT_COUNT * context.getTimeouts().getContactNanos();
        return needed.layer() == latest.metadata().position().layer()
                && needed.index() < latest.metadata().position().index()
                && state.canSupplyEntriesAfter(needed)
                && (hasProgress || storedLog.getByteCount(needed.layer(), needed.index()) <= latest.byteCount());
    }
}
