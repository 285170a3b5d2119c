package io.relaymem.consensus.status;

import io.relaymem.consensus.handoff.DigestTable;
import io.relaymem.consensus.log.Fence;
import io.relaymem.consensus.log.Layer;
import io.relaymem.consensus.message.Message;
import io.relaymem.consensus.port.SnapshotDescriptor;
import io.relaymem.consensus.snapshot.Snapshots;
import io.relaymem.consensus.state.PeerTable;
import io.relaymem.consensus.state.ReplicaContext;
import io.relaymem.consensus.state.ReplicaState;
import io.relaymem.consensus.view.DiskStatus;
import io.relaymem.consensus.view.ReplicaProgress;
import java.util.ArrayList;
import java.util.List;

/** Derives the {@link ReplicaProgress}. */
public final class ProgressReports {
    private ProgressReports() {}

    public static ReplicaProgress createReport(
            ReplicaState state, PeerTable peers, Snapshots snapshots, DigestTable digests, ViewPublisher views) {
        ReplicaContext context = state.getContext();
        List<ReplicaProgress.Peer> peerProgress = new ArrayList<>();
        for (int nodeId = 1; nodeId <= context.getNodeCount(); nodeId++) {
            if (nodeId != context.getNodeId()) {
                Message.PeerReport report = peers.getReport(nodeId);
                peerProgress.add(new ReplicaProgress.Peer(
                        nodeId,
                        peers.isReachable(nodeId, context.getNowNanos()),
                        DiskStatus.min(report.legacyStatus(), report.raftStatus()),
                        report.appliedIndex()));
            }
        }
        long logBytes = 0;
        for (Layer layer : Layer.values()) {
            logBytes += state.getLog(layer).getByteCount(0, Long.MAX_VALUE);
        }
        SnapshotDescriptor snapshot = snapshots.getLatest();
        return new ReplicaProgress(
                getCommitIndex(state),
                state.getApplied().getClientIndex(),
                snapshot == null ? 0 : snapshot.metadata().getClientIndex(),
                logBytes,
                snapshots.getDownloadedBytes(),
                snapshots.getDownloadTotalBytes(),
                digests.findKnownDifference(),
                views.getPauseCount(),
                peers.getClock().getStatus(),
                peerProgress);
    }

    private static long getCommitIndex(ReplicaState state) {
        Fence fence = state.getFence();
        long raftCommitIndex = state.getLayer(Layer.RAFT).getCommitIndex();
        return fence != null && raftCommitIndex >= fence.position().index()
                ? fence.toClientIndex(raftCommitIndex)
                : state.getLayer(Layer.LEGACY).getCommitIndex();
    }
}
