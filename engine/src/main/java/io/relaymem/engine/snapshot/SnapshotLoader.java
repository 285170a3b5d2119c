package io.relaymem.engine.snapshot;

import static io.relaymem.engine.offheap.NativeMemory.NULL;

import io.relaymem.engine.format.Buffers;
import io.relaymem.engine.offheap.ByteLog;
import io.relaymem.engine.store.DeletionLog;
import io.relaymem.engine.store.EngineState;
import io.relaymem.engine.store.MemoryRecord;
import io.relaymem.engine.store.MemoryStore;
import io.relaymem.engine.store.RequestIdTable;
import io.relaymem.engine.store.VersionIndex;
import java.nio.BufferUnderflowException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** Builds a state from the parts of a snapshot. It throws {@link IllegalArgumentException} if they are malformed. */
public final class SnapshotLoader {
    /** Small enough that the bytes are still cached when their frames are applied. */
    private static final int MAX_CHUNK_BYTES = 64 << 10;

    private final EngineState state;
    private final MemoryStore memories;
    private final SnapshotPlanner planner;
    private final FrameQueue frames = new FrameQueue();
    private final List<Long> memoryPartIds = new ArrayList<>();
    private final Map<Long, Manifest.RequestIdPart> requestIdParts = new LinkedHashMap<>();
    private @Nullable Summary summary;
    private long summaryPartId;
    private long partId;
    private long namespace;

    /** {@code state} is empty, and has no reader until {@link #finish}. */
    public SnapshotLoader(EngineState state, SnapshotPlanner planner) {
        this.state = state;
        this.memories = state.getMemories();
        this.planner = planner;
    }

    public void beginPart(long id) {
        requireCompleteFrames();
        partId = id;
    }

    public void write(ByteBuffer source) {
        while (source.hasRemaining()) {
            frames.addBytes(source, Math.min(source.remaining(), MAX_CHUNK_BYTES));
            for (FrameQueue.Frame frame; (frame = frames.pollFrame()) != null; ) {
                try {
                    applyFrame(frame.type(), frame.payload());
                } catch (BufferUnderflowException cause) {
                    throw new IllegalArgumentException(
                            "truncated " + frame.type() + " frame in snapshot part " + partId, cause);
                }
            }
        }
    }

    /** Verifies the state against the snapshot's digest, and lets the next snapshot retain the parts. */
    public void finish() {
        requireCompleteFrames();
        if (summary == null || summary.digest() != state.computeDigest()) {
            throw new IllegalArgumentException(
                    "the restored state has digest " + state.computeDigest() + ", but the summary is " + summary);
        }
        ByteLog deletions = memories.getDeletions();
        deletions.discardBefore(deletions.getTailOffset());
        planner.setRestoredManifest(new Manifest(
                summary.index(),
                summaryPartId,
                memoryPartIds,
                List.copyOf(requestIdParts.values()),
                deletions.getTailOffset(),
                0));
        memories.publishIndex(summary.index());
    }

    private void applyFrame(FrameType type, ByteBuffer payload) {
        if ((summary == null) != (type == FrameType.SUMMARY) || (type == FrameType.RECORD && namespace == NULL)) {
            throw new IllegalArgumentException("unexpected " + type + " frame in snapshot part " + partId);
        }
        if (type != FrameType.RECORD) {
            closeNamespace();
        }
        switch (type) {
            case SUMMARY -> applySummary(Summary.decode(payload));
            case MEMORIES -> memoryPartIds.add(partId);
            case DELETIONS -> {
                DeletionLog.replayDeletions(payload, memories);
                memories.reclaimBytes(Long.MAX_VALUE);
            }
            case NAMESPACE -> openNamespace(Buffers.readArray(payload, payload.remaining()));
            case RECORD -> applyRecord(payload);
            case REQUEST_IDS -> {
                RequestIdTable requestIds = state.getRequestIds();
                requestIds.restoreEntries(payload.getLong(), payload);
                requestIdParts.put(
                        partId,
                        new Manifest.RequestIdPart(
                                partId, requestIds.getEntries().getTailOffset()));
            }
        }
    }

    private void applySummary(Summary decoded) {
        if (decoded.dimension() != state.getDimension()) {
            throw new IllegalArgumentException("the snapshot has dimension " + decoded.dimension()
                    + ", but this node is configured with " + state.getDimension());
        }
        summary = decoded;
        summaryPartId = partId;
        state.setSettings(decoded.settings());
        state.setLastTimestampMs(decoded.lastTimestampMs());
        state.getRequestIds().beginRestore(decoded.requestIdHeadOffset(), decoded.evictedRequestTimeMs());
    }

    private void openNamespace(byte[] name) {
        namespace = memories.findNamespace(name);
        if (namespace == NULL) {
            namespace = memories.createNamespace(name);
        }
    }

    private void closeNamespace() {
        if (namespace != NULL) {
            memories.dropIfEmpty(namespace);
            namespace = NULL;
        }
    }

    private void applyRecord(ByteBuffer image) {
        memories.compactForWrite(image.remaining());
        long record = MemoryRecord.createFromImage(state.getRecordAllocator(), image, state.getDimension());
        long lastPosition = VersionIndex.getLastPosition(namespace);
        if (lastPosition != VersionIndex.NO_POSITION
                && MemoryRecord.compareVersionOrder(VersionIndex.getRecord(namespace, lastPosition), record) >= 0) {
            throw new IllegalArgumentException(
                    "version " + MemoryRecord.getVersion(record) + " is out of order in snapshot part " + partId);
        }
        memories.putRecord(namespace, record, memories.findRecord(namespace, MemoryRecord.copyId(record)));
    }

    private void requireCompleteFrames() {
        if (!frames.isEmpty()) {
            throw new IllegalArgumentException("snapshot part " + partId + " ends within a frame");
        }
    }
}
