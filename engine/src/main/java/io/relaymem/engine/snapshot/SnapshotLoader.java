package io.relaymem.engine.snapshot;

import io.relaymem.engine.archive.StoredPart;
import io.relaymem.engine.offheap.ByteLog;
import io.relaymem.engine.store.EngineState;
import io.relaymem.engine.store.IndexedLog;
import io.relaymem.engine.store.MemoryStore;
import io.relaymem.engine.store.RequestIdTable;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Builds a state from the parts of a snapshot. It throws {@link IllegalArgumentException} if they are malformed. */
public final class SnapshotLoader {
    /** Small enough that the bytes are still cached when their frames are applied. */
    private static final int MAX_CHUNK_BYTES = 64 << 10;

    /** Indexing more would interrupt the reading of the snapshot for over 50 ms. */
    private static final int MAX_INLINE_REQUEST_ID_BYTES = 16 << 20;

    private final EngineState state;

    private final SnapshotPlanner planner;
    private final FrameQueue frames = new FrameQueue();
    private final List<Long> memoryPartIds = new ArrayList<>();
    private final Map<Long, RequestIdPart> requestIdParts = new LinkedHashMap<>();
    private final FingerprintParts fingerprints;
    private final MemoryLoader memoryLoader;
    private final List<TaskSequence> requestIdIndexing;
    private @Nullable Summary summary;
    private @Nullable Summary verifiedSummary;
    private long summaryPartId;
    private long partId;
    private long requestIdBytes;

    /** {@code state} is empty, and has no reader until {@link #finish}. */
    public SnapshotLoader(EngineState state, SnapshotPlanner planner, int threadCount) {
        this.state = state;

        this.planner = planner;
        this.fingerprints = new FingerprintParts(state);
        this.memoryLoader = threadCount == 1
                ? new PrefetchingMemoryLoader(state, _ -> true)
                : new ParallelMemoryLoader(state, threadCount);
        this.requestIdIndexing =
                Stream.generate(TaskSequence::new).limit(threadCount).toList();
    }

    public void beginPart(long id) {
        requireCompleteFrames();
        partId = id;
    }

    public void write(ByteBuffer source) {
        while (source.hasRemaining()) {
            frames.addBytes(source, Math.min(source.remaining(), MAX_CHUNK_BYTES));
            frames.drainFrames(this::applyFrame);
            memoryLoader.releaseFrames();
        }
    }

    /** Follows the last part, and verifies the state against the snapshot's digest. */
    public void verifyState() {
        if (verifiedSummary != null) {
            return;
        }
        requireCompleteFrames();
        memoryLoader.finishLoading();
        requestIdIndexing.forEach(tasks -> tasks.waitForTasks(0));
        requestIdIndexing.forEach(TaskSequence::close);
        if (summary == null || summary.digest() != state.computeDigest()) {
            throw new IllegalArgumentException(
                    "the restored state has digest " + state.computeDigest() + ", but the summary is " + summary);
        }
        verifiedSummary = summary;
    }

    /** Verifies the state, and lets the next snapshot retain the parts. */
    public void finish(StoredPart.Source source) {
        verifyState();
        fingerprints.installRuns(source);
        long index = Objects.requireNonNull(verifiedSummary).index();
        for (MemoryStore memories : state.getStores()) {
            ByteLog deletions = memories.getDeletions();
            deletions.discardBefore(deletions.getTailOffset());
            memories.getDroppedVersions().setBaseIndex(index);
            memories.publishChanges();
            memories.signalGarbage();
        }
        planner.setRestoredManifest(new Manifest(
                index,
                summaryPartId,
                memoryPartIds,
                List.copyOf(requestIdParts.values()),
                fingerprints.getPartIds(),
                planner.getDeletionOffsets(),
                0));
        state.setAppliedIndex(index);
    }

    /** Waits until no other thread uses the state, and frees it. */
    public void cancel() {
        memoryLoader.cancelLoading();
        requestIdIndexing.forEach(TaskSequence::close);
        state.close();
    }

    private void applyFrame(FrameType type, ByteBuffer payload) {
        if ((summary == null) != (type == FrameType.SUMMARY)
                || ((type == FrameType.REQUEST_IDS || type == FrameType.REQUEST_ID_LOG) && !memoryPartIds.isEmpty())) {
            throw new IllegalArgumentException("unexpected " + type + " frame in snapshot part " + partId);
        }
        switch (type) {
            case SUMMARY -> applySummary(Summary.decode(payload));
            case MEMORIES -> {
                if (memoryPartIds.isEmpty()) {
                    indexRequestIds();
                }
                memoryPartIds.add(partId);
                memoryLoader.loadFrame(type, payload);
            }
            case DELETIONS, NAMESPACE, RECORD, EXPIRY -> memoryLoader.loadFrame(type, payload);
            case REQUEST_IDS -> restoreRequestIds(0, payload);
            case REQUEST_ID_LOG -> restoreRequestIds(Byte.toUnsignedInt(payload.get()), payload);
            case PENDING_FINGERPRINTS -> fingerprints.loadPendingFrame(payload);
            case FINGERPRINT_BLOCK -> fingerprints.loadBlockFrame(partId, payload);
        }
    }

    private void restoreRequestIds(int logIndex, ByteBuffer payload) {
        List<IndexedLog> logs = state.getRequestIds().getLogs();
        if (logIndex >= logs.size()) {
            throw new IllegalArgumentException(
                    "request id log index is " + logIndex + ", expected below " + logs.size());
        }
        long offset = payload.getLong();
        logs.get(logIndex).restoreEntries(offset, payload);
        requestIdBytes += payload.remaining();
        requestIdParts
                .computeIfAbsent(partId, id -> new RequestIdPart(id, RequestIdTable.isResultLog(logIndex)))
                .addRange(logIndex, offset, payload.remaining());
    }

    private void indexRequestIds() {
        boolean isInline = requestIdIndexing.size() == 1 && requestIdBytes <= MAX_INLINE_REQUEST_ID_BYTES;
        IntStream.range(RequestIdTable.VERSION_2_PARTITION, EngineState.PARTITION_COUNT)
                .forEach(partition -> {
                    Runnable task = () -> state.getRequestIds().indexRestoredEntries(partition);
                    if (isInline) {
                        task.run();
                    } else {
                        requestIdIndexing
                                .get(Math.floorMod(partition, requestIdIndexing.size()))
                                .submitTask(task);
                    }
                });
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
        state.getRequestIds()
                .getVersion2Ids()
                .beginRestore(decoded.requestIdHeadOffset(), decoded.evictedRequestTimeMs());
        state.getSections().restore(decoded.sections());
    }

    private void requireCompleteFrames() {
        if (!frames.isEmpty()) {
            throw new IllegalArgumentException("snapshot part " + partId + " ends within a frame");
        }
    }
}
