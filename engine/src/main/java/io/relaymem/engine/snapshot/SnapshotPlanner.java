package io.relaymem.engine.snapshot;

import io.relaymem.engine.offheap.ByteLog;
import io.relaymem.engine.store.EngineState;
import io.relaymem.engine.store.IndexedLog;
import io.relaymem.engine.store.MemoryStore;
import io.relaymem.engine.store.StoreCapture;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Starts the snapshots of one state on the writer thread, and decides which parts of the previous one they retain. */
public final class SnapshotPlanner {
    /** At this number of parts with memories, with results or with evicted request ids, they are rewritten as one. */
    static final int MAX_PARTS_PER_KIND = 256;

    private final EngineState state;
    private Manifest previous = Manifest.EMPTY;
    private @Nullable SnapshotStream openStream;

    public SnapshotPlanner(EngineState state) {
        this.state = state;
    }

    /** If {@code full}, the memories are written as a new base, so that no part holds a removed one. */
    public SnapshotStream beginSnapshot(boolean full) {
        releaseFinishedSnapshot();
        if (openStream != null) {
            throw new IllegalStateException("the snapshot at index " + openStream.getIndex() + " is still open");
        }
        MemoryStore memories = state.getMemories();
        long summaryPartId = Collections.max(previous.getPartIds()) + 1;
        byte[] summary = Summary.of(state).encode();
        List<PartEncoder> encoders = new ArrayList<>();
        encoders.add(output -> {
            output.addFrame(FrameType.SUMMARY, summary);
            return false;
        });
        boolean isDelta = !full && canWriteDelta();

        List<RequestIdPart> requestIdParts = planRequestIdParts(summaryPartId + 1, encoders);
        List<Long> memoryPartIds = planMemoryParts(isDelta, summaryPartId + 3, encoders);
        Manifest manifest = new Manifest(
                memories.getAppliedIndex(),
                summaryPartId,
                memoryPartIds,
                requestIdParts,
                memories.getDeletions().getTailOffset(),
                isDelta ? previous.unstoredBytes() : memories.getInsertedBytes() - memories.getLogicalBytes());
        openStream = new SnapshotStream(manifest, encoders);
        return openStream;
    }

    /** Releases what a committed or aborted snapshot kept from being freed. */
    public void releaseFinishedSnapshot() {
        if (openStream == null || openStream.getStatus() == SnapshotStream.Status.OPEN) {
            return;
        }
        if (openStream.getStatus() == SnapshotStream.Status.COMMITTED) {
            previous = openStream.getManifest();
            state.getMemories().getDeletions().discardBefore(previous.deletionOffset());
        }
        openStream = null;
        state.getMemories().endCapture();
        state.getMemories().getDeletions().unpinRanges();
        state.getRequestIds().unpinLogs();
    }

    /** Aborts the open snapshot, if any. When this returns, its thread no longer reads the state. */
    public void abortSnapshot() {
        if (openStream != null) {
            openStream.abort();
        }
    }

    void setRestoredManifest(Manifest manifest) {
        previous = manifest;
    }

    /** A delta needs all deletions since the previous snapshot, and must keep the parts within twice the live size. */
    private boolean canWriteDelta() {
        MemoryStore memories = state.getMemories();
        return !previous.memoryPartIds().isEmpty()
                && previous.memoryPartIds().size() < MAX_PARTS_PER_KIND
                && memories.getDeletions().getHeadOffset() <= previous.deletionOffset()
                && memories.getInsertedBytes() - previous.unstoredBytes() <= 2 * memories.getLogicalBytes();
    }

    private List<Long> planMemoryParts(boolean isDelta, long newPartId, List<PartEncoder> encoders) {
        StoreCapture capture = state.getMemories().beginCapture();
        ByteLog deletions = state.getMemories().getDeletions();
        List<Long> partIds = new ArrayList<>();
        if (isDelta) {
            partIds.addAll(previous.memoryPartIds());
            encoders.add(
                    new MemoryPartEncoder(capture, previous.index(), deletions.pinRanges(previous.deletionOffset())));
        } else {
            encoders.add(new MemoryPartEncoder(capture, Long.MIN_VALUE, List.of()));
        }
        partIds.add(newPartId);
        return partIds;
    }

    private List<RequestIdPart> planRequestIdParts(long firstPartId, List<PartEncoder> encoders) {
        List<IndexedLog> logs = state.getRequestIds().getLogs();
        RequestIdPart results = new RequestIdPart(firstPartId, /* holdsResults= */ true);
        RequestIdPart evictedIds = new RequestIdPart(firstPartId + 1, /* holdsResults= */ false);
        List<RequestIdPart> parts = new ArrayList<>(results.planParts(previous.requestIdParts(), logs, encoders));
        parts.addAll(evictedIds.planParts(previous.requestIdParts(), logs, encoders));
        return parts;
    }
}
