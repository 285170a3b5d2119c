package io.relaymem.consensus.snapshot;

import io.relaymem.consensus.log.Position;
import io.relaymem.consensus.message.Message;
import io.relaymem.consensus.port.SnapshotDescriptor;
import io.relaymem.consensus.port.SnapshotStore;
import io.relaymem.consensus.state.ReplicaContext;
import io.relaymem.consensus.state.ReplicaState;
import io.relaymem.consensus.state.SnapshotReads;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Reads snapshots for peers and backups, and retains each while one of them still needs it. */
final class ChunkServer {
    /** A backup's client may pause for this many contact timeouts, for example while its own disk is busy. */
    private static final int BACKUP_CONTACT_COUNT = 16;

    private static final int BATCHES_PER_BACKUP_CHUNK = 4;

    private record PendingRead(int nodeId, Message.ChunkRequest request) {}

    /** A peer's download, with the highest offset of a chunk that it has requested and the time of its last request. */
    private record Transfer(SnapshotDescriptor snapshot, long highestOffset, long requestNanos) {}

    private final Map<Integer, Transfer> transfersByNodeId = new HashMap<>();

    private final Set<PendingRead> pendingReads = new HashSet<>();

    /** The pending reads that the store has not received yet. Replies must keep the order of the requests. */
    private final Deque<PendingRead> queuedReads = new ArrayDeque<>();

    private final BooleanSupplier isStoreBusy;
    private final ReplicaState state;
    private final ReplicaContext context;
    private final SnapshotReads reads;
    private final SnapshotStore store;
    private Set<Long> retainedIds = Set.of();
    private @Nullable SnapshotDescriptor backup;
    private int runningReadCount;
    private long transferEndNanos;
    private long backupEndNanos;

    /** {@code isStoreBusy} tells whether this node writes or loads a snapshot. */
    ChunkServer(ReplicaState state, BooleanSupplier isStoreBusy) {
        this.isStoreBusy = isStoreBusy;
        this.state = state;
        this.context = state.getContext();
        this.reads = state.getSnapshotReads();
        this.store = context.ports().snapshots();
        this.transferEndNanos = context.getNowNanos();
        this.backupEndNanos = transferEndNanos;
    }

    /** Returns whether a reader makes progress, so that a snapshot should wait unless it is urgent. */
    boolean hasReader(long nowNanos) {
        return nowNanos - transferEndNanos < 0 || nowNanos - backupEndNanos < 0;
    }

    /** Returns the position from which a peer that has {@code applied} will need the log, once its download has ended. */
    Position getPositionAfterTransfer(int nodeId, Position applied) {
        Transfer transfer = transfersByNodeId.get(nodeId);
        Position position =
                transfer == null ? applied : transfer.snapshot().metadata().position();
        return applied.isAtLeast(position) ? applied : position;
    }

    boolean hasTransfer(int nodeId) {
        return transfersByNodeId.containsKey(nodeId);
    }

    /** Ends the downloads after which the peer would need another, because the log that continues them is dropped. */
    void releaseTransfersWithoutLog() {
        if (transfersByNodeId
                .values()
                .removeIf(transfer -> !state.canSupplyEntriesAfter(
                        transfer.snapshot().metadata().position()))) {
            updateRetainedSnapshots();
        }
    }

    /** Releases the snapshots whose readers have finished or timed out. */
    void expireReaders(long nowNanos) {
        long timeoutNanos =
                ChunkDownload.MAX_SILENCE_CONTACT_COUNT * context.getTimeouts().getContactNanos();
        transfersByNodeId.values().removeIf(transfer -> nowNanos - transfer.requestNanos() > timeoutNanos);
        if (nowNanos - backupEndNanos >= 0) {
            backup = null;
        }
        updateRetainedSnapshots();
    }

    /** Stops retaining the snapshots of the peers' downloads, which then start again unless they read the latest. */
    void releaseTransfers() {
        transfersByNodeId.clear();
        updateRetainedSnapshots();
    }

    /** Stops retaining the backup's snapshot, so that the backup fails unless it reads the latest. */
    void releaseBackup() {
        backup = null;
        backupEndNanos = context.getNowNanos();
        updateRetainedSnapshots();
    }

    private void updateRetainedSnapshots() {
        Set<Long> snapshotIds = new HashSet<>();
        transfersByNodeId
                .values()
                .forEach(transfer -> snapshotIds.add(transfer.snapshot().id()));
        if (backup != null) {
            snapshotIds.add(backup.id());
        }
        if (!snapshotIds.equals(retainedIds)) {
            retainedIds = snapshotIds;
            store.retainSnapshots(snapshotIds);
        }
    }

    /** Only a request for a further chunk is progress: a download that receives nothing repeats requests and loss probes. */
    private void recordRequest(int nodeId, Message.ChunkRequest request, @Nullable SnapshotDescriptor latest) {
        long nowNanos = context.getNowNanos();
        Transfer transfer = transfersByNodeId.get(nodeId);
        if (transfer == null || transfer.snapshot().id() != request.snapshotId()) {
            if (latest == null || latest.id() != request.snapshotId()) {
                return;
            }
            transfer = new Transfer(latest, -1, nowNanos);
        }
        long highestOffset = transfer.highestOffset();
        if (request.offset() > highestOffset
                && request.offset() < transfer.snapshot().byteCount()) {
            highestOffset = request.offset();
            transferEndNanos = nowNanos + context.getTimeouts().getContactNanos();
        }
        transfersByNodeId.put(nodeId, new Transfer(transfer.snapshot(), highestOffset, nowNanos));
        updateRetainedSnapshots();
    }

    void onChunkRequest(int nodeId, Message.ChunkRequest request, @Nullable SnapshotDescriptor latest) {
        if (reads.isStalled() || state.isQuarantined()) {
            return;
        }
        recordRequest(nodeId, request, latest);
        PendingRead read = new PendingRead(nodeId, request);
        // A second read for a retransmitted request would lengthen the queue, and so cause the next timeout.
        if (!pendingReads.add(read)) {
            return;
        }
        queuedReads.add(read);
        startQueuedReads();
    }

    /** The store has one queue, so each block of a snapshot would otherwise wait for the whole window of every peer. */
    private void startQueuedReads() {
        while (!queuedReads.isEmpty() && (runningReadCount == 0 || !isStoreBusy.getAsBoolean())) {
            startRead(queuedReads.remove());
        }
    }

    private void startRead(PendingRead read) {
        Message.ChunkRequest request = read.request();
        runningReadCount++;
        reads.onReadStarted();
        store.readChunk(
                request.snapshotId(), request.offset(), context.getLimits().batchBytes(), bytes -> {
                    pendingReads.remove(read);
                    runningReadCount--;
                    reads.onReadFinished();
                    byte[] chunk = bytes == null ? new byte[0] : bytes;
                    context.send(read.nodeId(), new Message.ChunkReply(request.snapshotId(), request.offset(), chunk));
                    startQueuedReads();
                });
    }

    void extendBackupLease(@Nullable SnapshotDescriptor snapshot) {
        backup = snapshot;
        updateRetainedSnapshots();
        backupEndNanos = context.getNowNanos()
                + BACKUP_CONTACT_COUNT * context.getTimeouts().getContactNanos();
    }

    /** Returns the snapshot of the running backup, if any. */
    @Nullable
    SnapshotDescriptor getBackup() {
        return backup;
    }

    void readBackup(SnapshotDescriptor snapshot, long offset, Consumer<byte @Nullable []> callback) {
        int maxBytes = BATCHES_PER_BACKUP_CHUNK * context.getLimits().batchBytes();
        if (offset < snapshot.byteCount() - maxBytes) {
            extendBackupLease(snapshot);
        } else {
            backupEndNanos = context.getNowNanos();
        }
        store.readChunk(snapshot.id(), offset, maxBytes, callback);
    }
}
