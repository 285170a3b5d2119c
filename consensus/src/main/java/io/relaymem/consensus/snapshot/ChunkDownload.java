package io.relaymem.consensus.snapshot;

import io.relaymem.consensus.message.Message;
import io.relaymem.consensus.port.SnapshotDescriptor;
import io.relaymem.consensus.state.ReplicaContext;
import io.relaymem.consensus.state.ReplicaState;
import java.util.HashMap;
import java.util.Map;

/**
 * Receives and stores one snapshot's stream. A window of requests keeps both disks and the network busy at once.
 *
 * <p>A timeout cannot distinguish a lost chunk from a slow link, so it only sends a loss probe: a request beyond the end of
 * the stream. The source answers in order, so a chunk that the probe's empty reply overtakes is lost.
 */
final class ChunkDownload {
    /** Receives the one result of a download. */
    interface Listener {
        void onAllChunksStored(SnapshotDescriptor snapshot);

        void onDownloadFailed(String reason);
    }

    /** The longest silence, in contact timeouts, after which either side continues a download. */
    static final int MAX_SILENCE_CONTACT_COUNT = 32;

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

    /** The offset that identifies the latest loss probe. */
    private long probeOffset;

    /** The requests below this offset preceded the unanswered loss probe. */
    private long probedBytes;

    private final long startNanos;

    /** The time from the start to the last stored chunk, which a new download would have to spend again. */
    private long progressDurationNanos;

    /** The time since the last contact with the source, without this node's own pauses. */
    private long silenceNanos;

    private long lastTimersNanos;
    private long requestNanos;
    private boolean failed;

    ChunkDownload(ReplicaState state, int sourceId, SnapshotDescriptor snapshot, Listener listener) {
        this.state = state;
        this.context = state.getContext();
        this.snapshot = snapshot;
        this.sourceId = sourceId;
        this.listener = listener;
        this.chunkBytes = context.getLimits().batchBytes();
        this.probeOffset = snapshot.byteCount();
        this.startNanos = context.getNowNanos();
        this.lastTimersNanos = startNanos;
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

    /** Returns whether the download started or stored a chunk within two contact timeouts. */
    boolean isAdvancing(long nowNanos) {
        return nowNanos - startNanos - progressDurationNanos
                <= 2 * context.getTimeouts().getContactNanos();
    }

    /** Requests the chunks that fit the window. */
    void requestChunks() {
        silenceNanos = 0;
        requestNanos = context.getNowNanos();
        progressDurationNanos = requestNanos - startNanos;
        long windowEnd = Math.min(
                snapshot.byteCount(), storedBytes + 2 * context.getLimits().inFlightBytes());
        for (; requestedBytes < windowEnd; requestedBytes += chunkBytes) {
            requestChunk(requestedBytes);
        }
    }

    void runTimers(long nowNanos) {
        silenceNanos +=
                Math.min(nowNanos - lastTimersNanos, context.getTimeouts().electionNanos());
        lastTimersNanos = nowNanos;
        long contactNanos = context.getTimeouts().getContactNanos();
        if (storedBytes == snapshot.byteCount() && nowNanos - requestNanos > contactNanos) {
            // While this node loads the snapshot, requests make the source retain the log that continues it.
            requestChunk(snapshot.byteCount());
        }
        if (!isAwaitingSource()) {
            return;
        }
        if (silenceNanos
                > Math.clamp(progressDurationNanos, 2 * contactNanos, MAX_SILENCE_CONTACT_COUNT * contactNanos)) {
            failDownload("the source is silent");
        } else if (nowNanos - requestNanos > 2 * context.getTimeouts().heartbeatNanos()) {
            if (probedBytes <= receivedBytes) {
                probeOffset++;
                probedBytes = requestedBytes;
            }
            requestChunk(probeOffset);
        }
    }

    /** A source that offers this snapshot or a later one is not silent, however long one chunk takes. */
    void onOffer(int nodeId) {
        if (nodeId == sourceId) {
            silenceNanos = 0;
        }
    }

    void onChunkReply(Message.ChunkReply reply) {
        if (reply.snapshotId() != snapshot.id()) {
            return;
        }
        long offset = reply.offset();
        if (offset == probeOffset) {
            requestLostChunks();
        }
        if (offset < receivedBytes
                || offset >= Math.min(requestedBytes, snapshot.byteCount())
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
    }

    private void requestLostChunks() {
        for (long offset = receivedBytes; offset < Math.min(probedBytes, snapshot.byteCount()); offset += chunkBytes) {
            if (!earlyChunks.containsKey(offset)) {
                requestChunk(offset);
            }
        }
        probedBytes = 0;
    }

    private void requestChunk(long offset) {
        requestNanos = context.getNowNanos();
        context.send(sourceId, new Message.ChunkRequest(snapshot.id(), offset));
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
