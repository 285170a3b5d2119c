package io.relaymem.engine.snapshot;

import io.relaymem.engine.offheap.ByteLog;
import io.relaymem.engine.store.EngineState;
import io.relaymem.engine.store.IndexedLog;
import io.relaymem.engine.store.MemoryStore;
import io.relaymem.engine.store.RequestIdTable;
import io.relaymem.engine.store.StoreCapture;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Starts the snapshots of one state, and decides which parts of the previous one they retain. */
public final class SnapshotPlanner {
    /** At this number of parts with memories, with results or with evicted request ids, they are rewritten as one. */
    static final int MAX_PARTS_PER_KIND = 256;

    private final EngineState state;
    private final double rewriteFraction;

    /** Whether {@link #openStream} pins the version 2 ids, and then each partition. Their writers access the elements. */
    private final boolean[] isPinned = new boolean[1 + EngineState.PARTITION_COUNT];

    private Manifest previous = Manifest.EMPTY;
    private @Nullable SnapshotStream openStream;

    /** See {@link io.relaymem.engine.EngineOptions#rewriteFraction}. */
    public SnapshotPlanner(EngineState state, double rewriteFraction) {
        this.state = state;
        this.rewriteFraction = rewriteFraction;
    }

    /**
     * If {@code full}, the memories are written as a new base, so that no part holds a removed one. The caller is the writer
     * of all partitions.
     */
    public SnapshotStream beginSnapshot(boolean full) {
        if (openStream != null) {
            endSnapshot(openStream);
        }
        Arrays.fill(isPinned, true);
        long summaryPartId = Collections.max(previous.getPartIds()) + 1;
        byte[] summary = Summary.of(state).encode();
        List<PartEncoder> encoders = new ArrayList<>();
        FingerprintParts fingerprints = new FingerprintParts(state);
        encoders.add(fingerprints.createSummaryEncoder(summary));
        boolean isDelta = !full && canWriteDelta();

        List<Runnable> requestIdChecks = new ArrayList<>();
        List<RequestIdPart> requestIdParts = planRequestIdParts(summaryPartId + 1, encoders, requestIdChecks);
        List<Long> memoryPartIds = planMemoryParts(isDelta, summaryPartId + 3, encoders);
        fingerprints.planParts(summaryPartId + 4, state.getSettings().maxMemoryBytes(), encoders, requestIdChecks);
        Manifest manifest = new Manifest(
                state.getAppliedIndex(),
                summaryPartId,
                memoryPartIds,
                requestIdParts,
                fingerprints.getPartIds(),
                getDeletionOffsets(),
                isDelta
                        ? previous.unstoredBytes()
                        : state.sumStores(MemoryStore::getInsertedBytes)
                                - state.sumStores(MemoryStore::getLogicalBytes));
        encoders.add(appendChecks(encoders.removeLast(), requestIdChecks));
        openStream =
                new SnapshotStream(manifest, encoders, fingerprints, state.getSignals()::setGarbageInAllPartitions);
        return openStream;
    }

    /** Releases what a committed or aborted snapshot kept from being freed in {@code partition}, on its writer's thread. */
    public void releaseFinishedSnapshot(int partition) {
        if (!isPinned[1 + partition] || openStream == null || openStream.getStatus() == SnapshotStream.Status.OPEN) {
            return;
        }
        isPinned[1 + partition] = false;
        state.getRequestIds().unpinLogs(partition);
        if (partition == RequestIdTable.VERSION_2_PARTITION) {
            return;
        }
        MemoryStore memories = state.getStores().get(partition);
        if (openStream.getStatus() == SnapshotStream.Status.COMMITTED) {
            memories.getDeletions()
                    .discardBefore(openStream.getManifest().deletionOffsets().get(partition));
            memories.commitCapture();
        }
        memories.endCapture();
        memories.getDeletions().unpinRanges();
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

    List<Long> getDeletionOffsets() {
        return state.getStores().stream()
                .map(memories -> memories.getDeletions().getTailOffset())
                .toList();
    }

    private void endSnapshot(SnapshotStream stream) {
        if (stream.getStatus() == SnapshotStream.Status.OPEN) {
            throw new IllegalStateException("the snapshot at index " + stream.getIndex() + " is still open");
        }
        if (stream.getStatus() == SnapshotStream.Status.COMMITTED) {
            previous = stream.getManifest();
        }
        IntStream.range(RequestIdTable.VERSION_2_PARTITION, EngineState.PARTITION_COUNT)
                .forEach(this::releaseFinishedSnapshot);
    }

    private long getPreviousDeletionOffset(MemoryStore memories) {
        return previous.deletionOffsets().get(memories.getPartition());
    }

    /** A delta needs all deletions since the previous snapshot, and must keep the parts within twice the live size. */
    private boolean canWriteDelta() {
        return !previous.memoryPartIds().isEmpty()
                && previous.memoryPartIds().size() < rewriteFraction * MAX_PARTS_PER_KIND
                && state.getStores().stream()
                        .allMatch(memories ->
                                memories.getDeletions().getHeadOffset() <= getPreviousDeletionOffset(memories))
                && state.sumStores(MemoryStore::getInsertedBytes) - previous.unstoredBytes()
                        <= (long) ((1 + rewriteFraction) * (double) state.sumStores(MemoryStore::getLogicalBytes));
    }

    private List<Long> planMemoryParts(boolean isDelta, long newPartId, List<PartEncoder> encoders) {
        List<StoreCapture> captures = state.getStores().stream()
                .map(memories -> memories.beginCapture(state.getAppliedIndex()))
                .toList();
        List<Long> partIds = new ArrayList<>();
        if (isDelta) {
            partIds.addAll(previous.memoryPartIds());
            List<ByteLog.Range> deletions = state.getStores().stream()
                    .flatMap(
                            memories -> memories.getDeletions().pinRanges(getPreviousDeletionOffset(memories)).stream())
                    .toList();
            encoders.add(new MemoryPartEncoder(captures, previous.index(), deletions));
        } else {
            encoders.add(new MemoryPartEncoder(captures, Long.MIN_VALUE, List.of()));
        }
        partIds.add(newPartId);
        return partIds;
    }

    private static PartEncoder appendChecks(PartEncoder lastEncoder, List<Runnable> checks) {
        return output -> {
            boolean hasMoreFrames = lastEncoder.encodeNext(output);
            if (!hasMoreFrames) {
                checks.forEach(Runnable::run);
            }
            return hasMoreFrames;
        };
    }

    private List<RequestIdPart> planRequestIdParts(
            long firstPartId, List<PartEncoder> encoders, List<Runnable> checks) {
        List<IndexedLog> logs = state.getRequestIds().getLogs();
        RequestIdPart results = new RequestIdPart(firstPartId, /* holdsResults= */ true);
        RequestIdPart evictedIds = new RequestIdPart(firstPartId + 1, /* holdsResults= */ false);
        List<RequestIdPart> parts =
                new ArrayList<>(results.planParts(previous.requestIdParts(), logs, encoders, checks));
        parts.addAll(evictedIds.planParts(previous.requestIdParts(), logs, encoders, checks));
        return parts;
    }
}
