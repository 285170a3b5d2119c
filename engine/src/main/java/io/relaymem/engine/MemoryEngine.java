package io.relaymem.engine;

import static java.nio.ByteOrder.LITTLE_ENDIAN;

import io.relaymem.api.HashSlots;
import io.relaymem.api.RecallRequest;
import io.relaymem.engine.archive.RunSet;
import io.relaymem.engine.format.Command;
import io.relaymem.engine.format.Settings;
import io.relaymem.engine.move.SlotTable;
import io.relaymem.engine.quota.NamespaceUsage;
import io.relaymem.engine.quota.QuotaChange;
import io.relaymem.engine.quota.QuotaTable;
import io.relaymem.engine.quota.Quotas;
import io.relaymem.engine.quota.UsageScan;
import io.relaymem.engine.snapshot.SnapshotLoader;
import io.relaymem.engine.snapshot.SnapshotPlanner;
import io.relaymem.engine.store.EngineState;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.LongSupplier;
import org.agrona.concurrent.UnsafeBuffer;
import org.jspecify.annotations.Nullable;

/**
 * The deterministic state machine: memories, their indexes, request ids and settings, in native memory. Only fingerprints of
 * request ids are read from the latest snapshot.
 *
 * <p>One thread submits the log's entries in order, and calls the methods that are not declared safe for any thread.
 * Any number of threads apply the entries through {@link #runApplyStep}, and no result depends on their interleaving, on a
 * clock or on I/O. The engine is <i>idle</i> while {@link #getPendingBytes} is 0. {@link #beginRestore}, {@link
 * EngineRestore#finish} and {@link #close} may run on another thread while nothing is submitted.
 */
public final class MemoryEngine implements AutoCloseable {

    /** A budget for {@link #runApplyStep} that takes about 0.1 ms. */
    public static final int STEP_BYTES = 32 << 10;

    /** Rewriting this much takes as long as a slow read of one page. A leader then has about 700 such reads pending. */
    private static final long BYTES_PER_DISK_READ = 3 << 19;

    private final EngineOptions options;
    private volatile LongSupplier overdueTimeSource = () -> Long.MIN_VALUE;

    /** The state that is served. After {@link #beginRestore}, it is closed until the restore finishes. */
    private volatile Partitions partitions;

    private volatile EntryDispatcher dispatcher;
    private @Nullable EngineRestore restore;
    private boolean closed;

    public MemoryEngine(EngineOptions options) {
        this.options = options;
        EngineState state = createState();
        this.partitions = new Partitions(state, new SnapshotPlanner(state, options.rewriteFraction()));
        this.dispatcher = new EntryDispatcher(partitions);
    }

    /**
     * Submits a command from {@link WriteCodec}, whose bytes must not change until it is applied. {@link #pollEntries} passes
     * the result to {@code callback}.
     */
    public void submitWrite(
            long epoch,
            long index,
            long timestampMs,
            ByteBuffer buffer,
            int offset,
            int length,
            @Nullable Consumer<ApplyResult> callback) {
        beginEntry(index).submitWrite(epoch, timestampMs, new UnsafeBuffer(buffer, offset, length), callback);
    }

    /**
     * Submits the expiry of all memories in {@code slots} up to {@code timestampMs}. An entry without slots stems from an
     * earlier release. It requires an idle engine, and removes a bounded number of such memories from any slots.
     */
    public void submitExpiry(long index, long timestampMs, int[] slots) {
        if (slots.length == 0) {
            requireIdle();
            beginEntry(index).deleteEarliest(timestampMs);
        } else {
            beginEntry(index).submitExpiry(timestampMs, slots);
        }
    }

    /** Lets {@link #runApplyStep} see the submitted entries, and calls the callbacks of the applied writes. */
    public void pollEntries() {
        dispatcher.pollTasks();
    }

    /**
     * Applies entries of about {@code budgetBytes}, in the partitions from {@code firstPartition} on that no other thread is
     * applying. Returns whether there were any. Any thread may call this.
     */
    public boolean runApplyStep(int firstPartition, int budgetBytes) {
        return partitions.runTasks(firstPartition, budgetBytes);
    }

    /** Returns in how many partitions {@link #runApplyStep} has work. Any thread may call this. */
    public int countRunnablePartitions() {
        return partitions.countRunnablePartitions();
    }

    /** Returns the index of the last submitted entry, which no partition's applied index exceeds. */
    public long getSubmittedIndex() {
        return dispatcher.getSubmittedIndex();
    }

    /** Returns the size of the submitted entries that {@link #pollEntries} has not found applied, with an overhead for each. */
    public long getPendingBytes() {
        return dispatcher.getPendingBytes();
    }

    /** Returns whether more entries should wait, because a longer backlog could reach max-memory and so run serially. */
    public boolean isCongested() {
        return dispatcher.isCongested();
    }

    /** Submits a write and applies it on the calling thread. */
    public ApplyResult applyWrite(long epoch, long index, long timestampMs, ByteBuffer buffer, int offset, int length) {
        List<ApplyResult> results = new ArrayList<>(1);
        submitWrite(epoch, index, timestampMs, buffer, offset, length, results::add);
        applyPendingEntries();
        return results.getFirst();
    }

    /** Applies entries on the calling thread until the engine is idle. */
    public void applyPendingEntries() {
        for (pollEntries(); getPendingBytes() > 0; pollEntries()) {
            var _ = runApplyStep(0, STEP_BYTES);
        }
    }

    /** Applies a result of {@link #encodeSettings}, {@link Settings#encodeChange} or {@link QuotaChange#encodeEntry} to an idle engine. */
    public void applySettings(long index, ByteBuffer buffer, int offset, int length) {
        requireIdle();
        ByteBuffer payload = buffer.slice(offset, length).order(LITTLE_ENDIAN);
        if (Quotas.isQuotaEntry(payload)) {
            beginEntry(index).changeQuota(payload);
        } else {
            beginEntry(index).setSettings(getSettings().applyEntry(payload, getAppliedIndex() == 0));
        }
        pollEntries();
    }

    /** Sets what is added to a timestamp to obtain the time that clients see. It requires an idle engine. */
    public void applyWallOffset(long index, long timestampMs, long offsetMs) {
        requireIdle();
        beginEntry(index).setWallOffset(offsetMs, timestampMs);
        pollEntries();
    }

    public long getWallOffsetMs() {
        return getState().getWallOffset().getOffsetMs();
    }

    /** Returns the last wall offset that had lasted for an hour at {@code timestampMs}, or 0. */
    public long getStableWallOffsetMs(long timestampMs) {
        return getState().getWallOffset().getStableOffsetMs(timestampMs);
    }

    /** Submits a control entry, which changes nothing but the index. */
    public void applyControl(long index) {
        beginEntry(index);
        pollEntries();
    }

    /**
     * Estimates from the applied state how many stored bytes the updates in {@code command} rewrite, and adds an equivalent of the
     * disk reads for its request id. It waits for no lock.
     */
    public long estimateRewrittenBytes(byte[] command) {
        long updateCount = Command.countUpdates(command);
        boolean hasRequestTime = Command.readRequestTimeMs(command) != Command.NO_REQUEST_TIME;
        if (updateCount == 0 && hasRequestTime) {
            return 0;
        }
        byte[] namespace = Command.readNamespace(new UnsafeBuffer(command));
        int slot = HashSlots.computeSlot(namespace);
        int partition = EngineState.getPartition(slot);
        RunSet runs = getState().getRequestIds().getArchive(partition).getRuns();
        return updateCount
                        * getState()
                                .getStores()
                                .get(partition)
                                .getRecordSizeBounds()
                                .estimateMaxRecordBytes(slot, namespace, updateCount)
                + (hasRequestTime ? 0 : runs.getRuns().size() * BYTES_PER_DISK_READ);
    }

    /**
     * Returns {@code command} without its mutations if the applied state has its request id. Otherwise, and during a restore,
     * it returns {@code command}. Any thread may call this.
     */
    public byte[] stripRepeatedCommand(byte[] command) {
        Partitions current = partitions;
        // Most ids are later than all that are known, which saves them two locks and two cache misses.
        if (Command.readRequestTimeMs(command) > current.getProgress().getLatestRequestTimeMs()) {
            return command;
        }
        byte[] stripped = Command.stripMutations(command);
        Command header = stripped.length < command.length
                ? Command.decode(new UnsafeBuffer(stripped), options.dimension())
                : null;
        return header != null && current.getState().containsRequestId(header) ? stripped : command;
    }

    /** Returns the slots and moves as of the last submitted entry. Any thread may call this. */
    public SlotTable getSlotTable() {
        return getState().getSlots().getTable();
    }

    /** Estimates the logical size of the memories in {@code slots}. Any thread may call this. */
    public long estimateSlotBytes(BitSet slots) {
        return getState().sumStores(memories -> memories.getSlotTotals().sumBytes(slots));
    }

    public SlotReader openSlotReader(BitSet slots) {
        return new SlotReader(partitions, slots);
    }

    /** Returns the settings in force. */
    public Settings getSettings() {
        return getState().getSettings();
    }

    /** Returns the quotas in force. Any thread may call this. */
    public QuotaTable getQuotas() {
        return getState().getQuotas().getTable();
    }

    /** Passes the size of each namespace with {@code prefix} to {@code visitor}. Any thread may call this, and the next method. */
    public void scanUsage(byte[] prefix, Consumer<NamespaceUsage> visitor) {
        getState().getStores().forEach(memories -> UsageScan.visitNamespaces(memories, prefix, visitor));
    }

    public NamespaceUsage readUsage(byte[] namespace) {
        return UsageScan.readNamespace(getState().findStore(namespace), namespace);
    }

    /** Returns this node's configured settings. */
    public byte[] encodeSettings() {
        return encodeSettings(1);
    }

    public byte[] encodeSettings(int clusterVersion) {
        return options.toSettings().withClusterVersion(clusterVersion).encode();
    }

    /**
     * Returns the earliest expiry time of a memory that has not expired, or {@link Long#MAX_VALUE}. Like {@link
     * #findDueSlots}, it omits the slots in which a new expiry entry would wait for a pending one.
     */
    public long getNextExpiryMs() {
        return dispatcher.getNextExpiryMs();
    }

    /** Returns the earliest expiry time in the applied state of {@code slot}, or {@link Long#MAX_VALUE}. Any thread may call this. */
    public long getNextExpiryMs(int slot) {
        return getState()
                .getStores()
                .get(EngineState.getPartition(slot))
                .getExpirer()
                .getNextExpiryMs(slot);
    }

    /** Returns false if no memory of {@code namespace} is due at {@code timeMs}. It waits for no large write. Any thread may call this. */
    public boolean mayHaveDueMemory(byte[] namespace, long timeMs) {
        return RecallExecutor.mayHaveDueMemory(getState(), namespace, timeMs);
    }

    /** {@code source} returns, on any thread, the time up to which a linearizable recall requires memories to have expired. */
    public void setOverdueTimeSource(LongSupplier source) {
        overdueTimeSource = source;
    }

    /** Returns the slots in which {@link #submitExpiry} would expire a memory, in ascending order. */
    public int[] findDueSlots(long timestampMs) {
        return dispatcher.findDueSlots(timestampMs);
    }

    /** Returns whether {@link #freeGarbage} has work. Any thread may call this. */
    public boolean hasGarbage() {
        return !partitions.isClosed() && getState().getSignals().getGarbageMask() != 0;
    }

    /**
     * Frees a bounded part of the expired and forgotten memories, which changes no result and no digest. Returns false if
     * the partitions have none or are busy. Any thread may call this.
     */
    public boolean freeGarbage() {
        return partitions.freeGarbage();
    }

    /** Returns a digest of the memories, request ids and settings of an idle engine. Takes constant time. */
    public long getDigest() {
        requireIdle();
        return getState().computeDigest();
    }

    /** Returns the digest of the memories at a recent index. The engine need not be idle. */
    public MemoryDigestSampler.Sample getMemorySample() {
        return dispatcher.getMemorySample();
    }

    /** Returns an index that all partitions have applied; during a restore, the previous one. Any thread may call this. */
    public long getAppliedIndex() {
        return getState().getAppliedIndex();
    }

    /** Returns the lowest index that a later recall in {@code slot} can return. Any thread may call this. */
    public long getAppliedIndex(int slot) {
        return partitions.getApplier(EngineState.getPartition(slot)).getAppliedIndex(slot);
    }

    /** Returns an index at or above the last pending entry that can change a namespace in {@code slot}. */
    public long getLastChangeIndex(int slot) {
        return dispatcher.getLastChangeIndex(slot);
    }

    /** Returns the sizes of the state. Unless the engine is idle, they stem from different indexes. Any thread may call this. */
    public EngineStatistics getStatistics() {
        return EngineStatistics.of(getState());
    }

    /** Returns the native memory in use and its gaps, without the spare chunk. */
    public long getReservedBytes() {
        return getState().getReservedBytes();
    }

    /**
     * Sends the namespace's state at its slot's applied index to {@code sink}. Any thread may run recalls.
     *
     * @throws RequestException before the first call to the sink, if the cursor is malformed, {@code minIndex} is not
     *     applied, a restore is in progress, a long forget by filter is changing the namespace, or an expiry is overdue
     */
    public void recall(RecallRequest request, RecallSink sink) {
        var _ = executeRecall(request, HashSlots.computeSlot(request.namespace()), /* isInline= */ false, sink);
    }

    /**
     * Like {@link #recall}, for a thread that serves other requests. Returns false, without a call to {@code sink}, if the
     * recall may scan or wait for too long. {@code slot} must be the hash slot of the request's namespace.
     */
    public boolean tryRecallInline(RecallRequest request, int slot, RecallSink sink) {
        return executeRecall(request, slot, /* isInline= */ true, sink);
    }

    private boolean executeRecall(RecallRequest request, int slot, boolean isInline, RecallSink sink) {
        LongSupplier overdueTimeMs =
                request.minIndex() == RecallRequest.LINEARIZABLE ? overdueTimeSource : () -> Long.MIN_VALUE;
        return RecallExecutor.getForCurrentThread()
                .executeRecall(partitions, request, slot, isInline, overdueTimeMs, sink);
    }

    /** Captures the state of an idle engine without copying it. One snapshot can be open at a time. */
    public EngineSnapshot beginSnapshot() {
        return captureState(/* full= */ false);
    }

    /** Like {@link #beginSnapshot}, but no part of the snapshot holds a memory that was removed or replaced. */
    public EngineSnapshot beginFullSnapshot() {
        return captureState(/* full= */ true);
    }

    /**
     * Frees the state. Until the restore finishes, recalls fail with {@code RECOVERING} and nothing may be applied.
     *
     * @param threadCount how many threads build the memories; with 1, the calling thread does
     */
    public synchronized EngineRestore beginRestore(int threadCount) {
        partitions.close();
        return beginStagedRestore(threadCount);
    }

    /** Like {@link #beginRestore}, but the current state stays in memory and in use until the restore finishes. */
    public synchronized EngineRestore beginStagedRestore(int threadCount) {
        if (closed) {
            throw new IllegalStateException("the engine is closed");
        }
        cancelRestore();
        EngineState restoredState = createState();
        SnapshotPlanner planner = new SnapshotPlanner(restoredState, options.rewriteFraction());
        restore = new EngineRestore(new SnapshotLoader(restoredState, planner, threadCount), () -> {
            partitions.close();
            partitions = new Partitions(restoredState, planner);
            dispatcher = new EntryDispatcher(partitions);
        });
        return restore;
    }

    /** Ends any snapshot or restore, waits for running recalls, and frees all native memory. */
    @Override
    public synchronized void close() {
        closed = true;
        cancelRestore();
        partitions.close();
    }

    private EngineState createState() {
        return new EngineState(options.dimension(), options.toSettings(), options.hashSeed());
    }

    private void cancelRestore() {
        if (restore != null) {
            restore.cancel();
        }
    }

    EngineState getState() {
        return partitions.getState();
    }

    private EngineSnapshot captureState(boolean full) {
        requireIdle();
        return new EngineSnapshot(
                partitions.runExclusively(() -> partitions.getSnapshots().beginSnapshot(full)));
    }

    private EntryDispatcher beginEntry(long index) {
        requireOpen();
        dispatcher.beginEntry(index);
        return dispatcher;
    }

    private void requireIdle() {
        requireOpen();
        if (getPendingBytes() > 0) {
            throw new IllegalStateException("pendingBytes is " + getPendingBytes() + ", expected an idle engine");
        }
    }

    private void requireOpen() {
        if (partitions.isClosed()) {
            throw new IllegalStateException("the engine is closed or is loading a snapshot");
        }
    }
}
