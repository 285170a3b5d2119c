package io.relaymem.consensus.status;

import io.relaymem.api.cluster.DiskStatus;
import io.relaymem.consensus.handoff.DigestTable;
import io.relaymem.consensus.log.Fence;
import io.relaymem.consensus.log.Layer;
import io.relaymem.consensus.message.Envelope;
import io.relaymem.consensus.message.Message;
import io.relaymem.consensus.numbering.HistoryOrigin;
import io.relaymem.consensus.port.SnapshotDescriptor;
import io.relaymem.consensus.snapshot.Snapshots;
import io.relaymem.consensus.state.AppliedState;
import io.relaymem.consensus.state.PeerTable;
import io.relaymem.consensus.state.ReplicaContext;
import io.relaymem.consensus.state.ReplicaState;
import io.relaymem.consensus.upgrade.ClusterUpgrade;
import io.relaymem.consensus.view.ReplicaProgress;
import io.relaymem.consensus.view.RestoreStatus;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Derives the {@link ReplicaProgress}. */
public final class ProgressReports {
    private ProgressReports() {}

    public static ReplicaProgress createReport(
            ReplicaState state,
            PeerTable peers,
            Snapshots snapshots,
            DigestTable digests,
            ViewPublisher views,
            ClusterUpgrade upgrade) {
        ReplicaContext context = state.getContext();
        AppliedState applied = state.getApplied();
        long committedCount = context.getMembership().listMembers().stream()
                .mapToLong(nodeId -> peers.getReport(nodeId).historyIndex())
                .reduce(getCommittedHistoryIndex(state), Math::max);
        List<ReplicaProgress.Peer> peerProgress = new ArrayList<>();
        for (int nodeId : context.getMembership().listMembers()) {
            if (nodeId != context.getNodeId()) {
                Message.PeerReport report = peers.getReport(nodeId);
                peerProgress.add(new ReplicaProgress.Peer(
                        nodeId,
                        peers.isReachable(nodeId, context.getNowNanos()),
                        DiskStatus.min(report.legacyStatus(), report.raftStatus()),
                        report.appliedIndex(),
                        committedCount - report.historyIndex() + report.pendingEntryCount(),
                        upgrade.getVersions(nodeId),
                        peers.hasHint(nodeId, Envelope.IMPAIRED)));
            }
        }
        long logBytes = 0;
        for (Layer layer : Layer.values()) {
            logBytes += state.getLog(layer).getByteCount(0, Long.MAX_VALUE);
        }
        SnapshotDescriptor snapshot = snapshots.getLatest();
        long pendingEntryCount = peers.getPendingEntryCount();
        return new ReplicaProgress(
                getCommittedHistoryIndex(state)
                        + applied.getNumbering().offsets().index(),
                applied.getClientIndex() - pendingEntryCount,
                snapshot == null ? 0 : snapshot.metadata().getClientIndex(),
                logBytes,
                snapshots.getDownloadedBytes(),
                snapshots.getDownloadTotalBytes(),
                digests.findKnownDifference(),
                state.isQuarantined(),
                views.getPauseCount(),
                peers.getClock().getStatus(),
                Math.max(0, committedCount - applied.getHistoryIndex()) + pendingEntryCount,
                createRestoreStatus(applied),
                state.getOrigins().findConflict(),
                state.getVersions(),
                applied.getMembership(),
                peerProgress);
    }

    private static @Nullable RestoreStatus createRestoreStatus(AppliedState applied) {
        HistoryOrigin origin = applied.getNumbering().origin();
        if (!origin.isBackup()) {
            return null;
        }
        long firstIndex = applied.isAtEndOfBackup()
                ? 0
                : applied.getNumbering().lostRanges().getLast().last() + 1;
        return new RestoreStatus(
                origin.formatBackupId(),
                origin.backupIndex(),
                firstIndex,
                firstIndex == 0 || applied.getLastWriteIndex() < firstIndex);
    }

    private static long getCommittedHistoryIndex(ReplicaState state) {
        Fence fence = state.getFence();
        long raftCommitIndex = state.getLayer(Layer.RAFT).getCommitIndex();
        return fence != null && raftCommitIndex >= fence.position().index()
                ? fence.toHistoryIndex(raftCommitIndex)
                : state.getLayer(Layer.LEGACY).getCommitIndex();
    }
}
