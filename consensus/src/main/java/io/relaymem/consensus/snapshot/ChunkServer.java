package io.relaymem.consensus.snapshot;

import io.relaymem.consensus.message.Message;
import io.relaymem.consensus.port.SnapshotDescriptor;
import io.relaymem.consensus.port.SnapshotStore;
import io.relaymem.consensus.state.ReplicaContext;
import io.relaymem.consensus.state.ReplicaState;
import io.relaymem.consensus.state.SnapshotReads;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.HashSet;
import java.util.Set;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Reads the latest snapshot for peers and backups, and knows whether one of them still needs it. */
final class ChunkServer {
    /** A backup's client may pause for this many contact timeouts, for example while its own disk is busy. */
    private static final int BACKUP_CONTACT_COUNT = 16;

    private static final int BATCHES_PER_BACKUP_CHUNK = 4;

    private record PendingRead(int nodeId, Message.ChunkRequest request) {}

    private final Set<PendingRead> pendingReads = new HashSet<>();

    /** The pending reads that the store has not received yet. Replies must keep the order of the requests. */
    private final Deque<PendingRead> queuedReads = new ArrayDeque<>();

    private final BooleanSupplier isStoreBusy;
    private final ReplicaState state;
    private final ReplicaContext context;
    private final SnapshotReads reads;
    private final SnapshotStore store;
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

    /** Returns whether a reader is assumed to be active, so that the latest snapshot should not be replaced. */
    boolean hasReader(long nowNanos) {
        return nowNanos - transferEndNanos < 0 || nowNanos - backupEndNanos < 0;
    }

    void onChunkRequest(int nodeId, Message.ChunkRequest request) {
        if (reads.isStalled() || state.isQuarantined()) {
            return;
        }
        transferEndNanos = context.getNowNanos() + context.getTimeouts().getContactNanos();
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

    void extendBackupLease() {
        backupEndNanos = context.getNowNanos()
                + BACKUP_CONTACT_COUNT * context.getTimeouts().getContactNanos();
    }

    void readBackup(SnapshotDescriptor snapshot, long offset, Consumer<byte @Nullable []> callback) {
        int maxBytes = BATCHES_PER_BACKUP_CHUNK * context.getLimits().batchBytes();
        if (offset < snapshot.byteCount() - maxBytes) {
            extendBackupLease();
        } else {
            backupEndNanos = context.getNowNanos();
        }
        store.readChunk(snapshot.id(), offset, maxBytes, callback);
    }
}
