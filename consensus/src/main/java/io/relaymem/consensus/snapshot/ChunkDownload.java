package io.relaymem.consensus.snapshot;

import io.relaymem.consensus.message.Message;
import io.relaymem.consensus.port.SnapshotDescriptor;
import io.relaymem.consensus.state.ReplicaContext;
import io.relaymem.consensus.state.ReplicaState;
import java.util.HashMap;
import java.util.Map;

/** Receives and stores one snapshot's stream. A window of requests keeps both disks and the network busy at once. */
final class ChunkDownload {
    /** Receives the one result of a download. */
    interface Listener {
        void onAllChunksStored(SnapshotDescriptor snapshot);

        void onDownloadFailed(String reason);
    }

    private final ReplicaState state;
    private final ReplicaContext context;
    private final SnapshotDescriptor snapshot;
    private final int sourceId;
    private final Listener listener;
    private final int chunkBytes;

    /** The chunks that overtook the one at {@link #receivedBytes}, by offset. */
    private final Map<Long, byte[]> earlyChunks = new HashMap<>();

    private long requestedBytes;
    private long receivedBytes;
    private long storedBytes;

    /** The requests below this offset preceded a timeout, so they may all be lost. */
    private long suspectBytes;

    private long progressNanos;
    private long retransmissionNanos;
    private boolean failed;

    ChunkDownload(ReplicaState state, int sourceId, SnapshotDescriptor snapshot, Listener listener) {
        this.state = state;
        this.context = state.getContext();
        this.snapshot = snapshot;
        this.sourceId = sourceId;
        this.listener = listener;
        this.chunkBytes = context.getLimits().batchBytes();
    }

    long getReceivedBytes() {
        return receivedBytes;
    }

    long getTotalBytes() {
        return snapshot.byteCount();
    }

    /** Returns whether the download waits for the source, and not for this node's disk. */
    boolean isAwaitingSource() {
        return storedBytes == receivedBytes && receivedBytes < snapshot.byteCount();
    }

    /** Requests the chunks that fit the window. */
    void requestChunks() {
        progressNanos = context.getNowNanos();
        retransmissionNanos = progressNanos;
        long windowEnd = Math.min(
                snapshot.byteCount(), storedBytes + 2 * context.getLimits().inFlightBytes());
        for (; requestedBytes < windowEnd; requestedBytes += chunkBytes) {
            context.send(sourceId, new Message.ChunkRequest(snapshot.id(), requestedBytes));
        }
    }

    void runTimers(long nowNanos) {
        if (!isAwaitingSource()) {
            return;
        }
        if (nowNanos - progressNanos > 2 * context.getTimeouts().getContactNanos()) {
            failDownload("the source is silent");
        } else if (nowNanos - retransmissionNanos > 2 * context.getTimeouts().heartbeatNanos()) {
            // Only one, because on a slow network the others are merely late.
            retransmissionNanos = nowNanos;
            suspectBytes = requestedBytes;
            context.send(sourceId, new Message.ChunkRequest(snapshot.id(), receivedBytes));
        }
    }

    void onChunkReply(Message.ChunkReply reply) {
        long offset = reply.offset();
        if (reply.snapshotId() != snapshot.id()
                || offset < receivedBytes
                || offset >= requestedBytes
                || offset % chunkBytes != 0) {
            return;
        }
        if (reply.bytes().length != Math.min(chunkBytes, snapshot.byteCount() - offset)) {
            failDownload("the source no longer has the snapshot");
            return;
        }
        earlyChunks.put(offset, reply.bytes());
        for (byte[] chunk; (chunk = earlyChunks.remove(receivedBytes)) != null; ) {
            long endOffset = receivedBytes + chunk.length;
            context.ports()
                    .snapshots()
                    .writeChunk(snapshot, receivedBytes, chunk, stored -> onChunkStored(endOffset, stored));
            receivedBytes = endOffset;
        }
        if (offset < receivedBytes && receivedBytes < suspectBytes) {
            context.send(sourceId, new Message.ChunkRequest(snapshot.id(), receivedBytes));
        }
    }

    private void onChunkStored(long endOffset, boolean stored) {
        if (failed) {
            return;
        }
        storedBytes = endOffset;
        if (!stored) {
            state.onSnapshotNotStored();
            failDownload("a chunk could not be written");
        } else if (storedBytes < snapshot.byteCount()) {
            requestChunks();
        } else {
            listener.onAllChunksStored(snapshot);
        }
    }

    private void failDownload(String reason) {
        failed = true;
        listener.onDownloadFailed("download from node " + sourceId + ": " + reason);
    }
}
