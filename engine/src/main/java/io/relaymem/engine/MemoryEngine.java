package io.relaymem.engine;

import static java.nio.ByteOrder.LITTLE_ENDIAN;

import io.relaymem.api.RecallRequest;
import io.relaymem.engine.format.Command;
import io.relaymem.engine.format.Settings;
import io.relaymem.engine.snapshot.SnapshotLoader;
import io.relaymem.engine.snapshot.SnapshotPlanner;
import io.relaymem.engine.store.EngineState;
import io.relaymem.engine.store.Expirer;
import io.relaymem.engine.store.RecallPrefetch;
import java.nio.ByteBuffer;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The deterministic state machine: memories, their indexes, request ids and settings, all in native memory.
 *
 * <p>One writer thread calls {@link #prefetchWrite}, the apply methods, the methods on expiry and garbage, {@link
 * #getDigest} and {@link #beginSnapshot}. Any thread may call the others, but {@link #beginRestore}, {@link EngineRestore#finish} and
 * {@link #close} must not overlap with the writer's calls. No result depends on a clock, on I/O, or on the one thread
 * that makes new memory resident.
 */
public final class MemoryEngine implements AutoCloseable {
    public static final int MAX_PREFETCHED_RECALLS = RecallPrefetch.CAPACITY;

    /** What each entry frees of forgotten namespaces, in addition to a multiple of what a write can allocate. */
    private static final int RECLAIMED_BYTES_PER_ENTRY = 8 << 10;

    /** What one call of {@link #freeGarbage} frees of expired memories: at most 16 of them. */
    private static final int EXPIRED_BYTES_PER_STEP = 2 << 10;

    private final EngineOptions options;

    /** The state that is served. After {@link #beginRestore}, it is closed until the restore finishes. */
    private volatile EngineState state;

    private SnapshotPlanner snapshots;
    private @Nullable EngineRestore restore;
    private boolean closed;

    public MemoryEngine(EngineOptions options) {
        this.options = options;
        this.state = createState();
        this.snapshots = new SnapshotPlanner(state);
    }

    /**
     * Announces a command that {@link #applyWrite} will receive unchanged, after those announced before it. This is
     * optional and changes no result. Up to {@link CommandQueue#CAPACITY} commands then share their waits for memory.
     */
    public void prefetchWrite(ByteBuffer buffer, int offset, int length) {
        getOpenState().getCommands().addCommand(buffer, offset, length);
    }

    /** Applies a command from {@link WriteCodec}. */
    public ApplyResult applyWrite(long epoch, long index, long timestampMs, ByteBuffer buffer, int offset, int length) {
        EngineState current = beginEntry(index, length);
        current.setLastTimestampMs(timestampMs);
        Command command = current.getCommands().takeCommand(buffer, offset, length);
        if (command != null && command.version() != Command.VERSION_2) {
            current.getMemories().getExpirer().expireNamespace(command.namespace(), timestampMs);
        }
        ApplyResult result = new WriteApplier(current, epoch, index, timestampMs).applyCommand(command);
        current.getMemories().publishIndex(index);
        return result;
    }

    /**
     * Expires all memories in {@code slots} up to {@code timestampMs}. An entry without slots stems from an earlier
     * release, and removes a bounded number of such memories from any slots.
     */
    public void applyExpiry(long index, long timestampMs, int[] slots) {
        EngineState current = beginEntry(index, 0);
        current.setLastTimestampMs(timestampMs);
        Expirer expirer = current.getMemories().getExpirer();
        if (slots.length == 0) {
            expirer.deleteEarliest(timestampMs, current.getSettings().maxExpiriesPerEntry());
        } else {
            expirer.expireSlots(index, timestampMs, slots);
        }
        current.getMemories().publishIndex(index);
    }

    /** Applies a result of {@link #encodeSettings} or {@link Settings#encodeChange}; see {@link Settings#applyEntry}. */
    public void applySettings(long index, ByteBuffer buffer, int offset, int length) {
        EngineState current = beginEntry(index, 0);
        current.setSettings(current.getSettings()
                .applyEntry(buffer.slice(offset, length).order(LITTLE_ENDIAN), getAppliedIndex() == 0));
        current.getMemories().publishIndex(index);
    }

    /** Sets what is added to a timestamp to obtain the time that clients see. */
    public void applyWallOffset(long index, long timestampMs, long offsetMs) {
        EngineState current = beginEntry(index, 0);
        current.getWallOffset().setOffsetMs(offsetMs, timestampMs);
        current.getMemories().publishIndex(index);
    }

    public long getWallOffsetMs() {
        return state.getWallOffset().getOffsetMs();
    }

    /** Returns the last wall offset that had lasted for an hour at {@code timestampMs}, or 0. */
    public long getStableWallOffsetMs(long timestampMs) {
        return state.getWallOffset().getStableOffsetMs(timestampMs);
    }

    /** Advances the applied index over a control entry. */
    public void applyControl(long index) {
        beginEntry(index, 0).getMemories().publishIndex(index);
    }

    /** Returns the settings in force. Only the writer may call it. */
    public Settings getSettings() {
        return state.getSettings();
    }

    /** Returns this node's configured settings. */
    public byte[] encodeSettings() {
        return options.toSettings().encode();
    }

    /** Returns the earliest expiry time of a memory that has not expired, or {@link Long#MAX_VALUE}. */
    public long getNextExpiryMs() {
        return getOpenState().getMemories().getExpirer().getNextExpiryMs();
    }

    /** Returns the slots in which {@link #applyExpiry} would expire a memory, in ascending order. */
    public int[] findDueSlots(long timestampMs) {
        return getOpenState().getMemories().getExpirer().findDueSlots(timestampMs);
    }

    /** Returns whether {@link #freeGarbage} has work. */
    public boolean hasGarbage() {
        return getOpenState().getMemories().hasGarbage();
    }

    /** Frees a bounded part of the expired and forgotten memories. This changes no result and no digest. */
    public void freeGarbage() {
        getOpenState().getMemories().freeGarbage(EXPIRED_BYTES_PER_STEP, RECLAIMED_BYTES_PER_ENTRY);
    }

    /** Returns a digest of the memories, request ids and settings. Takes constant time. */
    public long getDigest() {
        return getOpenState().computeDigest();
    }

    /** Returns the index of the last entry applied. During a restore, it is that of the previous state. */
    public long getAppliedIndex() {
        return state.getMemories().getAppliedIndex();
    }

    /** Returns the sizes of the state. On other threads than the writer, they may stem from different indexes. */
    public EngineStatistics getStatistics() {
        return EngineStatistics.of(state);
    }

    /** Returns the native memory in use and its gaps, without up to three spare chunks. */
    public long getReservedBytes() {
        return state.getReservedBytes();
    }

    /**
     * Sends the namespace's state at the applied index to {@code sink}.
     *
     * @throws RequestException before the first call to the sink, if the cursor is malformed, {@code minIndex} is not
     *     applied, or a restore is in progress
     */
    public void recall(RecallRequest request, RecallSink sink) {
        RecallExecutor.getForCurrentThread().executeRecall(state, request, sink);
    }

    /**
     * Announces recalls that the calling thread is about to run. This is optional and changes no result. Up to {@link
     * #MAX_PREFETCHED_RECALLS} recalls then share their waits for memory.
     */
    public void prefetchRecalls(List<RecallRequest> requests) {
        RecallExecutor.getForCurrentThread().prefetchRecalls(state.getMemories(), requests);
    }

    /** Returns whether the recall may scan for so long that it should not run on a thread that serves other requests. */
    public boolean isExpensive(RecallRequest request) {
        return RecallExecutor.isExpensive(state.getMemories(), request);
    }

    /** Captures the state at the applied index without copying it. One snapshot can be open at a time. */
    public EngineSnapshot beginSnapshot() {
        getOpenState();
        return new EngineSnapshot(snapshots.beginSnapshot(/* full= */ false));
    }

    /** Like {@link #beginSnapshot}, but no part of the snapshot holds a memory that was removed or replaced. */
    public EngineSnapshot beginFullSnapshot() {
        getOpenState();
        return new EngineSnapshot(snapshots.beginSnapshot(/* full= */ true));
    }

    /**
     * Frees the state. Until the restore finishes, recalls fail with {@code RECOVERING} and nothing may be applied.
     *
     * @param threadCount how many threads build the memories; with 1, the calling thread does
     */
    public synchronized EngineRestore beginRestore(int threadCount) {
        closeState();
        return beginStagedRestore(threadCount);
    }

    /** Like {@link #beginRestore}, but the current state stays in memory and in use until the restore finishes. */
    public synchronized EngineRestore beginStagedRestore(int threadCount) {
        if (closed) {
            throw new IllegalStateException("the engine is closed");
        }
        cancelRestore();
        EngineState restoredState = createState();
        SnapshotPlanner planner = new SnapshotPlanner(restoredState);
        restore = new EngineRestore(new SnapshotLoader(restoredState, planner, threadCount), () -> {
            closeState();
            snapshots = planner;
            state = restoredState;
        });
        return restore;
    }

    /** Ends any snapshot or restore, waits for running recalls, and frees all native memory. */
    @Override
    public synchronized void close() {
        closed = true;
        cancelRestore();
        closeState();
    }

    private EngineState createState() {
        return new EngineState(options.dimension(), options.toSettings(), options.hashSeed());
    }

    private void cancelRestore() {
        if (restore != null) {
            restore.cancel();
        }
    }

    private void closeState() {
        snapshots.abortSnapshot();
        state.close();
    }

    private EngineState beginEntry(long index, int commandLength) {
        EngineState current = getOpenState();
        if (index <= current.getMemories().getAppliedIndex()) {
            throw new IllegalArgumentException(
                    "index " + index + " is not above the applied index " + getAppliedIndex());
        }
        snapshots.releaseFinishedSnapshot();
        // A write frees more than it stores, so garbage does not accumulate on a node that is never idle.
        current.getMemories().freeGarbage(2L * commandLength, RECLAIMED_BYTES_PER_ENTRY + 2L * commandLength);
        current.getRequestIds().freeDiscardedPages(RECLAIMED_BYTES_PER_ENTRY);
        current.getMemories().compactForWrite(commandLength);
        return current;
    }

    private EngineState getOpenState() {
        EngineState current = state;
        if (current.getMemories().isClosed()) {
            throw new IllegalStateException("the engine is closed or is loading a snapshot");
        }
        return current;
    }
}
