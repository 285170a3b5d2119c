package io.relaymem.consensus.snapshot;

import io.relaymem.consensus.config.LogLimits;
import io.relaymem.consensus.log.Layer;
import io.relaymem.consensus.message.Message;
import io.relaymem.consensus.port.ReplicaListener;
import io.relaymem.consensus.port.SnapshotDescriptor;
import io.relaymem.consensus.port.SnapshotMetadata;
import io.relaymem.consensus.port.SnapshotStore;
import io.relaymem.consensus.state.AppliedState;
import io.relaymem.consensus.state.LayerState;
import io.relaymem.consensus.state.PeerTable;
import io.relaymem.consensus.state.ReplicaContext;
import io.relaymem.consensus.state.ReplicaState;
import io.relaymem.consensus.state.SnapshotReads;
import io.relaymem.consensus.view.Phase;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** Takes snapshots, serves them to peers, and downloads and installs a peer's. One of these writes at a time. */
public final class Snapshots {
    private enum Activity {
        IDLE,
        CREATING,
        AWAITING_CHUNK,
        STORING,
        LOADING
    }

    private final ReplicaState state;
    private final ReplicaContext context;
    private final AppliedState applied;
    private final SnapshotStore store;
    private final LogCompactor compactor;
    private final Runnable installListener;
    private @Nullable SnapshotDescriptor latest;
    private Activity activity = Activity.IDLE;
    private long nextSnapshotNanos;
    private long retryNanos;
    private long lastProbeNanos;

    /** Until this time a peer is assumed to be downloading, so the latest snapshot should not be replaced. */
    private long servingEndNanos;

    private @Nullable SnapshotDescriptor download;
    private int sourceId;
    private long downloadedBytes;
    private long chunkRequestNanos;
    private long chunkProgressNanos;

    public Snapshots(
            ReplicaState state, PeerTable peers, @Nullable SnapshotDescriptor latest, Runnable installListener) {
        this.state = state;
        this.context = state.getContext();
        this.applied = state.getApplied();
        this.store = context.ports().snapshots();
        this.compactor = new LogCompactor(state, peers);
        this.latest = latest;
        this.installListener = installListener;
        this.retryNanos = context.getNowNanos();
        this.servingEndNanos = retryNanos;
        this.lastProbeNanos = retryNanos;
        // The nodes take turns, so that a quorum is never busy with snapshots at the same time.
        this.nextSnapshotNanos =
                retryNanos + context.getLimits().snapshotIntervalNanos() / context.getNodeCount() * context.getNodeId();
    }

    public @Nullable SnapshotDescriptor getLatest() {
        return latest;
    }

    /** Returns whether the state machine is being replaced, and must therefore not be used. */
    public boolean isLoading() {
        return activity == Activity.LOADING;
    }

    public long getDownloadedBytes() {
        return download == null ? 0 : downloadedBytes;
    }

    public long getDownloadTotalBytes() {
        return download == null ? 0 : download.byteCount();
    }

    public void runTimers(long nowNanos) {
        probeDiskIfDue(nowNanos);
        if (activity == Activity.AWAITING_CHUNK) {
            if (nowNanos - chunkProgressNanos > 2 * context.getTimeouts().getContactNanos()) {
                failDownload("the source is silent");
            } else if (nowNanos - chunkRequestNanos > 2 * context.getTimeouts().heartbeatNanos()) {
                requestChunk();
            }
        } else if (activity == Activity.IDLE && isSnapshotDue(nowNanos)) {
            createSnapshot(nowNanos);
        }
        if (latest != null) {
            compactor.compactLogs(latest.metadata());
        }
    }

    /** Starts to download {@code snapshot}. The caller has checked the sender's epoch or round. */
    public void onOffer(int nodeId, SnapshotDescriptor snapshot) {
        if (activity != Activity.IDLE
                || applied.getPosition().isAtLeast(snapshot.metadata().position())) {
            return;
        }
        if (snapshot.metadata().fence() != null) {
            state.seal();
        }
        download = snapshot;
        sourceId = nodeId;
        downloadedBytes = 0;
        chunkProgressNanos = context.getNowNanos();
        requestChunk();
        context.reportEvent(ReplicaListener.Event.DOWNLOAD_STARTED, "source=" + nodeId + " " + describe(snapshot));
    }

    public void onChunkRequest(int nodeId, Message.ChunkRequest request) {
        SnapshotReads reads = state.getSnapshotReads();
        if (reads.isStalled()) {
            return;
        }
        servingEndNanos = context.getNowNanos() + context.getTimeouts().getContactNanos();
        reads.onReadStarted();
        store.readChunk(
                request.snapshotId(), request.offset(), context.getLimits().batchBytes(), bytes -> {
                    reads.onReadFinished();
                    context.send(
                            nodeId,
                            new Message.ChunkReply(
                                    request.snapshotId(), request.offset(), bytes == null ? new byte[0] : bytes));
                });
    }

    public void onChunkReply(Message.ChunkReply reply) {
        SnapshotDescriptor snapshot = download;
        if (activity != Activity.AWAITING_CHUNK
                || snapshot == null
                || reply.snapshotId() != snapshot.id()
                || reply.offset() != downloadedBytes) {
            return;
        }
        if (reply.bytes().length == 0) {
            failDownload("the source no longer has the snapshot");
            return;
        }
        activity = Activity.STORING;
        downloadedBytes += reply.bytes().length;
        store.writeChunk(snapshot, reply.offset(), reply.bytes(), stored -> onChunkStored(snapshot, stored));
    }

    private static String describe(SnapshotDescriptor snapshot) {
        return "index=" + snapshot.metadata().getClientIndex() + " bytes=" + snapshot.byteCount();
    }

    /** Writing or loading a snapshot can take any time, so only an fsync reveals that the disk hangs meanwhile. */
    private void probeDiskIfDue(long nowNanos) {
        if (activity == Activity.IDLE || activity == Activity.AWAITING_CHUNK) {
            lastProbeNanos = nowNanos;
        } else if (nowNanos - lastProbeNanos >= context.getTimeouts().electionNanos()
                && !state.getSyncQueue().isStalled()) {
            lastProbeNanos = nowNanos;
            state.recordHardState(state.getHardState());
        }
    }

    private boolean isSnapshotDue(long nowNanos) {
        LayerState legacy = state.getLayer(Layer.LEGACY);
        // Entries that only the fence commits must not spread without the fence, and thus without the seal.
        boolean isCrossingFence = !applied.hasFence() && legacy.getAppliedIndex() > legacy.getCommitIndex();
        if (isCrossingFence || nowNanos - retryNanos < 0) {
            return false;
        }
        long uncoveredBytes =
                getUncoveredBytes(Layer.LEGACY) + (applied.hasFence() ? getUncoveredBytes(Layer.RAFT) : 0);
        LogLimits limits = context.getLimits();
        if (nowNanos - servingEndNanos < 0) {
            return uncoveredBytes >= 2 * limits.snapshotMaxBytes();
        }
        boolean isFinalizing = applied.getPhase() == Phase.FINALIZED
                && (latest == null || !latest.metadata().finalized());
        return isFinalizing
                || uncoveredBytes >= limits.snapshotMaxBytes()
                || (uncoveredBytes >= limits.snapshotMinBytes() && nowNanos - nextSnapshotNanos >= 0);
    }

    private long getUncoveredBytes(Layer layer) {
        long coveredIndex =
                latest == null ? 0 : latest.metadata().getLastPosition(layer).index();
        return state.getLog(layer)
                .getByteCount(coveredIndex, state.getLayer(layer).getAppliedIndex());
    }

    private void createSnapshot(long nowNanos) {
        activity = Activity.CREATING;
        nextSnapshotNanos = nowNanos + context.getLimits().snapshotIntervalNanos();
        SnapshotMetadata metadata = new SnapshotMetadata(
                applied.getPosition(),
                applied.getTimestampMs(),
                applied.isRaftEnabled(),
                applied.hasFence() ? state.getFence() : null,
                applied.getPhase() == Phase.FINALIZED);
        store.createSnapshot(metadata, this::onSnapshotCreated);
        context.reportEvent(ReplicaListener.Event.SNAPSHOT_STARTED, "index=" + metadata.getClientIndex());
    }

    private void onSnapshotCreated(@Nullable SnapshotDescriptor snapshot) {
        activity = Activity.IDLE;
        if (snapshot == null) {
            retryNanos = context.getNowNanos() + context.getTimeouts().getContactNanos();
            context.reportEvent(ReplicaListener.Event.SNAPSHOT_FAILED, "the snapshot could not be written");
            return;
        }
        latest = snapshot;
        compactor.releaseWal(snapshot.metadata());
        context.reportEvent(ReplicaListener.Event.SNAPSHOT_CREATED, describe(snapshot));
    }

    private void requestChunk() {
        activity = Activity.AWAITING_CHUNK;
        chunkRequestNanos = context.getNowNanos();
        context.send(
                sourceId,
                new Message.ChunkRequest(Objects.requireNonNull(download).id(), downloadedBytes));
    }

    private void onChunkStored(SnapshotDescriptor snapshot, boolean stored) {
        chunkProgressNanos = context.getNowNanos();
        if (!stored) {
            state.onDownloadNotStored();
            failDownload("a chunk could not be written");
        } else if (downloadedBytes < snapshot.byteCount()) {
            requestChunk();
        } else {
            // The seal must be durable before a snapshot that includes the fence is.
            state.getSyncQueue()
                    .runWhenDurable(() ->
                            store.commitDownload(snapshot, committed -> onDownloadCommitted(snapshot, committed)));
        }
    }

    private void onDownloadCommitted(SnapshotDescriptor snapshot, boolean committed) {
        if (!committed) {
            state.onDownloadNotStored();
            failDownload("the snapshot could not be verified and stored");
            return;
        }
        latest = snapshot;
        if (applied.getPosition().isAtLeast(snapshot.metadata().position())) {
            endDownload();
        } else {
            activity = Activity.LOADING;
            state.adoptSnapshot(snapshot.metadata());
            installListener.run();
            store.loadSnapshot(() -> {
                endDownload();
                context.reportEvent(ReplicaListener.Event.SNAPSHOT_INSTALLED, describe(snapshot));
            });
        }
        compactor.releaseWal(snapshot.metadata());
    }

    private void failDownload(String reason) {
        endDownload();
        context.reportEvent(ReplicaListener.Event.SNAPSHOT_FAILED, "download from node " + sourceId + ": " + reason);
    }

    private void endDownload() {
        activity = Activity.IDLE;
        download = null;
    }
}
