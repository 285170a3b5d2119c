package io.relaymem.consensus.snapshot;

import io.relaymem.api.cluster.Phase;
import io.relaymem.consensus.log.Layer;
import io.relaymem.consensus.message.Envelope;
import io.relaymem.consensus.message.Message;
import io.relaymem.consensus.port.ReplicaListener;
import io.relaymem.consensus.port.SnapshotDescriptor;
import io.relaymem.consensus.port.SnapshotMetadata;
import io.relaymem.consensus.port.SnapshotStore;
import io.relaymem.consensus.request.CompactionOutcome;
import io.relaymem.consensus.request.StorageCommands;
import io.relaymem.consensus.state.AppliedState;
import io.relaymem.consensus.state.IdleActions;
import io.relaymem.consensus.state.LayerState;
import io.relaymem.consensus.state.PeerTable;
import io.relaymem.consensus.state.ReplicaContext;
import io.relaymem.consensus.state.ReplicaState;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.Objects;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Takes snapshots, serves them to peers, and downloads and installs a peer's. One of these writes at a time. */
public final class Snapshots implements StorageCommands {
    private enum Activity {
        IDLE,
        CREATING,
        DOWNLOADING,
        LOADING
    }

    static final String WRITE_FAILURE = "the snapshot could not be written";

    private final ReplicaState state;
    private final ReplicaContext context;
    private final AppliedState applied;
    private final SnapshotStore store;
    private final SnapshotTrigger trigger;
    private final LogBudget logBudget;
    private final WalRetention retention;
    private final LogCompactor compactor;
    private final FileCompaction compaction;
    private final ChunkServer server;
    private final DownloadHints hints;
    private final Runnable installListener;

    /** Runs an action once the state machine has applied all submitted entries, and so reads no buffer of the log. */
    private final IdleActions idleActions;

    private @Nullable SnapshotDescriptor latest;
    private @Nullable ChunkDownload download;

    /** The backup that awaits the start of the next snapshot. */
    private @Nullable Consumer<CompactionOutcome> backupCallback;

    private boolean isFullSnapshotRequired;
    private Activity activity = Activity.IDLE;
    private long retryNanos;
    private long lastProbeNanos;

    public Snapshots(
            ReplicaState state,
            PeerTable peers,
            @Nullable SnapshotDescriptor latest,
            Runnable installListener,
            IdleActions idleActions) {
        this.state = state;
        this.context = state.getContext();
        this.applied = state.getApplied();
        this.store = context.ports().snapshots();
        this.trigger = new SnapshotTrigger(state);
        this.compactor = new LogCompactor(state);
        this.server = new ChunkServer(state, () -> activity != Activity.IDLE);
        this.logBudget = new LogBudget(state, peers, server);
        this.retention = new WalRetention(state, peers, server);
        this.compaction = new FileCompaction(state, server);
        this.hints = new DownloadHints(state, peers);
        this.latest = latest;
        this.installListener = installListener;
        this.idleActions = idleActions;
        this.retryNanos = context.getNowNanos();
        this.lastProbeNanos = retryNanos;
    }

    public @Nullable SnapshotDescriptor getLatest() {
        return latest;
    }

    public long getErasedIndex() {
        return compaction.getErasedIndex();
    }

    /**
     * Implements {@link io.relaymem.consensus.replication.SnapshotSource}. The peer does not wait for a compaction that has
     * failed, or that would end its own download.
     */
    public @Nullable SnapshotDescriptor findOffer(int nodeId, long erasedIndex) {
        if (erasedIndex > getErasedIndex() && !server.hasTransfer(nodeId) && !compaction.hasFailed()) {
            compaction.requireErasedIndex(erasedIndex);
            return null;
        }
        return latest;
    }

    /** Returns whether the state machine is being replaced, and must therefore not be used. */
    public boolean isLoading() {
        return activity == Activity.LOADING;
    }

    public boolean isDownloading() {
        return activity == Activity.DOWNLOADING;
    }

    public long getDownloadedBytes() {
        return download == null ? 0 : download.getReceivedBytes();
    }

    public long getDownloadTotalBytes() {
        return download == null ? 0 : download.getTotalBytes();
    }

    public void runTimers(long nowNanos) {
        probeDiskIfDue(nowNanos);
        server.expireReaders(nowNanos);
        compaction.runTimers(nowNanos);
        if (download != null) {
            download.runTimers(nowNanos);
        } else if (activity == Activity.IDLE && isSnapshotDue(nowNanos)) {
            activity = Activity.CREATING;
            idleActions.runWhenIdle(() -> createSnapshot(compaction.needsSnapshot()));
        }
        hints.updateHints(isLoading() || (download != null && download.isAdvancing(nowNanos)), nowNanos);
        logBudget.enforceLimits(latest, nowNanos);
        if (latest != null) {
            retention.updateRetention(latest, nowNanos);
        }
    }

    /**
     * Makes the next snapshot full, because the entry just applied precedes a node's compaction. That node downloads only
     * snapshots after this entry, so none returns the data that it has erased, even if it cannot wait as in {@link #findOffer}.
     */
    public void requireFullSnapshot() {
        isFullSnapshotRequired = true;
    }

    /** Starts to download {@code snapshot}. The caller has checked the sender's epoch or round. */
    public void onOffer(Envelope envelope, SnapshotDescriptor snapshot) {
        int nodeId = envelope.sender();
        if (download != null) {
            download.onOffer(nodeId);
        }
        if (activity != Activity.IDLE
                || applied.getPosition().isAtLeast(snapshot.metadata().position())) {
            return;
        }
        if (state.hasDiskFault()) {
            // Downloads that fail at once would otherwise follow each other at the speed of the link.
            return;
        }
        if (state.hasApplyBacklog()) {
            // The source compares histories by the applied entries, and a snapshot would replace the committed ones
            // too.
            return;
        }
        if (snapshot.metadata().fence() != null) {
            state.seal();
        }
        activity = Activity.DOWNLOADING;
        download = new ChunkDownload(state, nodeId, snapshot, new Installer(envelope.erasedIndex()));
        download.requestChunks();
        context.reportEvent(ReplicaListener.Event.DOWNLOAD_STARTED, "source=" + nodeId + " " + describe(snapshot));
    }

    public void onChunkRequest(int nodeId, Message.ChunkRequest request) {
        server.onChunkRequest(nodeId, request, latest);
    }

    public void onChunkReply(Message.ChunkReply reply) {
        if (download != null) {
            download.onChunkReply(reply);
        }
    }

    @Override
    public void compactFiles(Consumer<CompactionOutcome> callback) {
        compaction.requestCompaction(failure -> callback.accept(createOutcome(failure)));
    }

    @Override
    public void beginBackup(Consumer<CompactionOutcome> callback) {
        if (backupCallback != null) {
            callback.accept(new CompactionOutcome.Failed("another backup is waiting for its snapshot"));
        } else if (applied.getClientIndex() == 0) {
            callback.accept(new CompactionOutcome.Failed("the node has no state"));
        } else {
            backupCallback = callback;
        }
    }

    @Override
    public void readBackup(long snapshotId, long offset, Consumer<byte @Nullable []> callback) {
        SnapshotDescriptor snapshot = server.getBackup() == null ? latest : server.getBackup();
        if (snapshot != null && snapshot.id() == snapshotId && !state.isQuarantined()) {
            server.readBackup(snapshot, offset, callback);
        } else {
            callback.accept(null);
        }
    }

    private CompactionOutcome createOutcome(@Nullable String failure) {
        if (failure != null) {
            return new CompactionOutcome.Failed(failure);
        }
        SnapshotDescriptor snapshot = Objects.requireNonNull(latest);
        byte[] metadata = new byte[snapshot.metadata().getEncodedSize()];
        snapshot.metadata().encode(ByteBuffer.wrap(metadata).order(ByteOrder.LITTLE_ENDIAN));
        return new CompactionOutcome.Done(
                snapshot.metadata().getClientIndex(), snapshot.id(), snapshot.byteCount(), metadata);
    }

    private static String describe(SnapshotDescriptor snapshot) {
        return "index=" + snapshot.metadata().getClientIndex() + " bytes=" + snapshot.byteCount();
    }

    /**
     * Writing or loading a snapshot can take any time, as can the compaction that delays an offer, so only an fsync
     * reveals that the disk hangs meanwhile.
     */
    private void probeDiskIfDue(long nowNanos) {
        if ((activity == Activity.IDLE && !compaction.isRequiredAndAwaitingDisk())
                || (download != null && download.isAwaitingSource())) {
            lastProbeNanos = nowNanos;
        } else if (nowNanos - lastProbeNanos >= context.getTimeouts().electionNanos()
                && !state.getSyncQueue().isStalled()) {
            lastProbeNanos = nowNanos;
            state.recordHardState(state.getHardState());
        }
    }

    /** Entries that only the fence commits must not spread without the fence, and thus without the seal. */
    private boolean isCrossingFence() {
        LayerState legacy = state.getLayer(Layer.LEGACY);
        return !applied.hasFence() && legacy.getAppliedIndex() > legacy.getCommitIndex();
    }

    private boolean isSnapshotDue(long nowNanos) {
        if (isCrossingFence() || nowNanos - retryNanos < 0) {
            return false;
        }
        if (trigger.isUrgent(latest)) {
            return true;
        }
        if (server.hasReader(nowNanos)) {
            return false;
        }
        return backupCallback != null
                || (compaction.isRunning() ? compaction.needsSnapshot() : trigger.pollTrigger(latest));
    }

    private void createSnapshot(boolean isForCompaction) {
        if (isCrossingFence()) {
            activity = Activity.IDLE;
            return;
        }
        SnapshotMetadata metadata = new SnapshotMetadata(
                applied.getPosition(),
                applied.getTimestampMs(),
                applied.isRaftEnabled(),
                applied.hasFence() ? state.getFence() : null,
                applied.getPhase() == Phase.FINALIZED,
                state.getContext().ports().stateMachine().getWallOffsetMs(),
                applied.getNumbering(),
                applied.getClusterVersion(),
                applied.getMembership().isInitial() ? null : applied.getMembership(),
                applied.getHistory());
        Consumer<CompactionOutcome> backup = backupCallback;
        backupCallback = null;
        boolean isFull = isForCompaction || backup != null || isFullSnapshotRequired;
        // A failure clears it too: a disk without space for a full snapshot must still be able to free the log.
        isFullSnapshotRequired = false;
        store.createSnapshot(metadata, isFull, snapshot -> {
            activity = Activity.IDLE;
            if (snapshot == null) {
                onSnapshotFailed(isForCompaction);
            } else {
                onSnapshotCreated(snapshot, isForCompaction);
            }
            if (backup != null) {
                server.extendBackupLease(snapshot);
                backup.accept(createOutcome(snapshot == null ? WRITE_FAILURE : null));
            }
        });
        context.reportEvent(ReplicaListener.Event.SNAPSHOT_STARTED, "index=" + metadata.getClientIndex());
    }

    private void onSnapshotCreated(SnapshotDescriptor snapshot, boolean isForCompaction) {
        if (isForCompaction) {
            // A compaction erases the earlier snapshots.
            server.releaseTransfers();
        }
        latest = snapshot;
        retention.updateRetention(snapshot, context.getNowNanos());
        boolean isWalReleasable = compactor.releaseWal(snapshot.metadata());
        context.reportEvent(ReplicaListener.Event.SNAPSHOT_CREATED, describe(snapshot));
        if (isForCompaction) {
            // A backup whose lease had expired can have resumed while this snapshot was written.
            server.releaseBackup();
            compaction.onSnapshotCreated(snapshot, isWalReleasable);
        }
    }

    private void onSnapshotFailed(boolean isForCompaction) {
        retryNanos = context.getNowNanos() + context.getTimeouts().getContactNanos();
        context.reportEvent(ReplicaListener.Event.SNAPSHOT_FAILED, WRITE_FAILURE);
        if (state.getLogPressure().isFull()) {
            // As a leader, this node would refuse writes until its disk is repaired.
            state.onSnapshotNotStored();
        }
        if (isForCompaction) {
            compaction.onSnapshotFailed();
        }
    }

    /** Installs a downloaded snapshot unless the log has overtaken it. The node relies on none that it has not loaded. */
    private final class Installer implements ChunkDownload.Listener {
        private final long sourceErasedIndex;

        Installer(long sourceErasedIndex) {
            this.sourceErasedIndex = sourceErasedIndex;
        }

        @Override
        public void onAllChunksStored(SnapshotDescriptor snapshot) {
            // The seal must be durable before a snapshot that includes the fence is.
            state.getSyncQueue().runWhenDurable(() -> idleActions.runWhenIdle(() -> commitDownload(snapshot)));
        }

        @Override
        public void onDownloadFailed(String reason) {
            endDownload();
            context.reportEvent(ReplicaListener.Event.SNAPSHOT_FAILED, reason);
        }

        private void commitDownload(SnapshotDescriptor snapshot) {
            if (applied.getPosition().isAtLeast(snapshot.metadata().position())) {
                // The next snapshot or download deletes its files.
                endDownload();
                return;
            }
            activity = Activity.LOADING;
            store.commitDownload(snapshot, committed -> onCommitted(snapshot, committed));
        }

        private void onCommitted(SnapshotDescriptor snapshot, boolean committed) {
            if (!committed) {
                state.onSnapshotNotStored();
                store.cancelLoad(() -> onDownloadFailed("the downloaded snapshot could not be verified and stored"));
                return;
            }
            latest = snapshot;
            compaction.onSnapshotInstalled(sourceErasedIndex);
            state.adoptSnapshot(snapshot.metadata());
            installListener.run();
            store.loadSnapshot(() -> {
                endDownload();
                context.reportEvent(ReplicaListener.Event.SNAPSHOT_INSTALLED, describe(snapshot));
            });
            compactor.releaseWal(snapshot.metadata());
        }

        private void endDownload() {
            activity = Activity.IDLE;
            download = null;
        }
    }
}
