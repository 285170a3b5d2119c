package io.relaymem.engine;

import io.relaymem.api.HashSlots;
import io.relaymem.engine.compat.CommandRules;
import io.relaymem.engine.compat.SlotlessExpiry;
import io.relaymem.engine.format.Buffers;
import io.relaymem.engine.format.Command;
import io.relaymem.engine.format.Settings;
import io.relaymem.engine.move.EntryPosition;
import io.relaymem.engine.store.EngineState;
import io.relaymem.engine.store.MemoryRecord;
import io.relaymem.engine.store.MemoryStore;
import io.relaymem.engine.store.RequestIdTable;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.nio.ByteBuffer;
import java.util.ArrayDeque;
import java.util.BitSet;
import java.util.List;
import java.util.Queue;
import java.util.function.Consumer;
import org.agrona.concurrent.UnsafeBuffer;
import org.jspecify.annotations.Nullable;

/**
 * Turns log entries into tasks of the partitions, and collects their results. Only the submitting thread uses it.
 *
 * <p>Every result equals that of applying the entries one by one. Partitions share only the limits of the whole state and
 * the version 2 request ids, so a write that could be refused by the former or change the latter is {@link ApplyTask#isSerial}.
 * The total of a quota orders only the writes of its prefix.
 */
final class EntryDispatcher {
    private final Partitions partitions;
    private final EngineState state;
    private final ApplyProgress progress;
    private final UsageBound usage;
    private final MemoryDigestSampler sampler = new MemoryDigestSampler();

    /** In log order. The first is not collected. */
    private final Queue<ApplyTask> pendingTasks = new ArrayDeque<>();

    private final long[] lastChangeIndexes = new long[HashSlots.SLOT_COUNT];
    private final long[] lastExpiryIndexes = new long[HashSlots.SLOT_COUNT];
    private final int[] pendingExpiryCounts = new int[EngineState.PARTITION_COUNT];
    private long previousIndex;
    private long submittedIndex;
    private long lastVersion2Index;
    private long latestRequestTimeMs;
    private long taskCount;

    /** The {@link #taskCount} that includes the last serial task. */
    private long serialTaskCount;

    /** The uncollected writes that need the exact total of a quota, and the expiries and moves, which can change any total. */
    private int pendingTotalCheckCount;

    private int pendingSlotTaskCount;

    /** Keeps the JIT compiler from removing the loads of finished tasks. */
    @SuppressWarnings("UnusedVariable")
    private long loadedSum;

    private long pendingBytes;
    private long bytesSinceSweep;

    EntryDispatcher(Partitions partitions) {
        this.partitions = partitions;
        this.state = partitions.getState();
        this.progress = partitions.getProgress();
        this.usage = new UsageBound(state);
        this.submittedIndex = state.getAppliedIndex();
        this.latestRequestTimeMs = progress.getLatestRequestTimeMs();
        setSettings(state.getSettings());
    }

    /** Precedes the other calls for the entry at {@code index}. */
    void beginEntry(long index) {
        if (index <= submittedIndex) {
            throw new IllegalArgumentException("index " + index + " is not above the last index " + submittedIndex);
        }
        previousIndex = submittedIndex;
        submittedIndex = index;
    }

    void submitWrite(long epoch, long timestampMs, UnsafeBuffer command, @Nullable Consumer<ApplyResult> callback) {
        if (Command.readVersion(command) == Command.MOVE_MARKER
                && state.getSettings().clusterVersion() > 1) {
            recordTimestamp(timestampMs);
            EntryPosition position = new EntryPosition(epoch, submittedIndex, timestampMs);
            new MoveSubmission(this, state, position, Buffers.toByteBuffer(command), callback).submitCommand();
            return;
        }
        boolean isNewSecond = timestampMs / 1_000 != state.getLastTimestampMs() / 1_000;
        if (CommandRules.usesVersion2Ids(Command.readVersion(command))) {
            lastVersion2Index = submittedIndex;
        } else if (isNewSecond || submittedIndex % ApplyTask.Sweep.INTERVAL == 0) {
            addSweeps(timestampMs, Command.readVersion(command));
        }
        long requestTimeMs = Command.readRequestTimeMs(command);
        latestRequestTimeMs = Math.max(latestRequestTimeMs, requestTimeMs);
        bytesSinceSweep += command.capacity();
        recordTimestamp(timestampMs);
        int slot = Command.readSlot(command);
        lastChangeIndexes[slot] = submittedIndex;
        WriteTask task = new WriteTask(slot, epoch, submittedIndex, timestampMs, command, callback);
        task.isSlotOwned = state.getSlots().getTable().isOwned(slot);
        boolean producesFingerprint = RequestIdTable.producesFingerprint(Command.readVersion(command), requestTimeMs);
        boolean isWithinLimits = usage.reserveGrowth(task, producesFingerprint, state.getSettings());
        boolean mayChangeVersion2Ids = lastVersion2Index > state.getAppliedIndex() || progress.canVersion2IdsShrink();
        task.isSerial = !isWithinLimits || mayChangeVersion2Ids;
        task.totalCheck = state.getQuotas().reserveGrowth(command);
        if (task.needsExactTotal()) {
            pendingTotalCheckCount++;
            task.isSerial |= pendingSlotTaskCount > 0;
        }
        addTask(task);
    }

    /** {@code slots} has those that the task can change. */
    void submitMoveTask(MoveTask task, BitSet slots) {
        for (int slot = task.partition; slot < slots.length(); slot += EngineState.PARTITION_COUNT) {
            lastChangeIndexes[slot] = slots.get(slot) ? submittedIndex : lastChangeIndexes[slot];
        }
        lastVersion2Index = task.isSerial ? submittedIndex : lastVersion2Index;
        usage.reserveGrowth(task);
        state.getQuotas().reserveGrowthOfAll(task.getMaxGrowthBytes());
        addSlotTask(task);
    }

    void raiseLatestRequestTime(long timeMs) {
        latestRequestTimeMs = Math.max(latestRequestTimeMs, timeMs);
    }

    void submitExpiry(long timestampMs, int[] slots) {
        recordTimestamp(timestampMs);
        for (int partition = 0; partition < EngineState.PARTITION_COUNT; partition++) {
            addExpiryTask(partition, timestampMs, slots);
        }
        for (int expiredSlot : slots) {
            lastChangeIndexes[expiredSlot] = submittedIndex;
            lastExpiryIndexes[expiredSlot] = submittedIndex;
        }
    }

    private void addExpiryTask(int partition, long timestampMs, int[] slots) {
        IntArrayList ownSlots = new IntArrayList();
        for (int slot : slots) {
            if (EngineState.getPartition(slot) == partition) {
                ownSlots.add(slot);
            }
        }
        if (ownSlots.isEmpty()) {
            return;
        }
        long[] requiredIndexes = new long[ownSlots.size()];
        for (int i = 0; i < requiredIndexes.length; i++) {
            requiredIndexes[i] = getLastChangeIndex(ownSlots.getInt(i));
        }
        pendingExpiryCounts[partition]++;
        addSlotTask(
                new ApplyTask.Expiry(partition, submittedIndex, timestampMs, ownSlots.toIntArray(), requiredIndexes));
    }

    /** Applies an expiry entry without slots on the calling thread. No task is pending. */
    void deleteEarliest(long timestampMs) {
        recordTimestamp(timestampMs);
        var _ = partitions.runExclusively(() -> {
            state.getStores()
                    .forEach(memories -> memories.getNamespaces().getChanges().setChangeIndex(submittedIndex));
            SlotlessExpiry.deleteRecords(state, timestampMs, state.getSettings().maxExpiriesPerEntry());
            progress.publishIndex(submittedIndex);
            state.getStores().forEach(MemoryStore::publishChanges);
            state.getStores().forEach(MemoryStore::signalGarbage);
            return true;
        });
    }

    /** No task is pending. The offset changes the results of all namespaces, so it is published with its index. */
    void setWallOffset(long offsetMs, long timestampMs) {
        var _ = partitions.runExclusively(() -> {
            state.getStores().forEach(memories -> memories.getNamespaces().lockAllShards());
            state.getWallOffset().setOffsetMs(offsetMs, timestampMs);
            progress.publishIndex(submittedIndex);
            state.getStores().forEach(MemoryStore::publishChanges);
            return true;
        });
    }

    /** No task is pending. */
    void changeQuota(ByteBuffer payload) {
        var _ = partitions.runExclusively(() -> {
            state.getQuotas().applyEntry(payload);
            return true;
        });
    }

    /** No task is pending. */
    void setSettings(Settings settings) {
        state.setSettings(settings);
        progress.setCanVersion2IdsShrink(state.getRequestIds().getVersion2Ids().canShrink(settings));
    }

    /** Lets the submitted tasks run, delivers the results of the finished ones, and advances the applied index. */
    void pollTasks() {
        state.getSignals().requireNoDamage();
        if (progress.getPublishedIndex() != submittedIndex) {
            progress.setLatestRequestTimeMs(latestRequestTimeMs);
            progress.publishIndex(submittedIndex);
        }
        for (List<ApplyTask> finishedTasks; (finishedTasks = progress.pollFinishedTasks()) != null; ) {
            // Another core may have written the tasks. In a short loop, their cache misses overlap.
            for (int i = 0; i < finishedTasks.size(); i++) {
                loadedSum += finishedTasks.get(i).loadResult();
            }
            for (int i = 0; i < finishedTasks.size(); i++) {
                collectTask(finishedTasks.get(i));
            }
        }
        while (!pendingTasks.isEmpty() && pendingTasks.element().isCollected) {
            sampler.addTask(pendingTasks.remove());
            pendingBytes -= ApplyTask.OVERHEAD_BYTES;
        }
        long appliedIndex = pendingTasks.isEmpty() ? submittedIndex : pendingTasks.element().previousIndex;
        if (appliedIndex != state.getAppliedIndex()) {
            state.setAppliedIndex(appliedIndex);
        }
    }

    /** A collected task counts with its overhead until all earlier ones are collected too. */
    long getPendingBytes() {
        return pendingBytes;
    }

    MemoryDigestSampler.Sample getMemorySample() {
        return sampler.getLatest();
    }

    boolean isCongested() {
        return usage.isMostlyReserved(state.getSettings());
    }

    long getSubmittedIndex() {
        return submittedIndex;
    }

    long getLastChangeIndex(int slot) {
        return lastChangeIndexes[slot];
    }

    long getNextExpiryMs() {
        long nextExpiryMs = MemoryRecord.NO_EXPIRY;
        for (int partition = 0; partition < EngineState.PARTITION_COUNT; partition++) {
            nextExpiryMs = Math.min(nextExpiryMs, getNextExpiryMs(partition));
        }
        return nextExpiryMs;
    }

    /** The slots of a pending expiry task are still due, and would be proposed again and again. */
    private long getNextExpiryMs(int partition) {
        if (pendingExpiryCounts[partition] == 0) {
            return state.getSignals().getNextExpiryMs(partition);
        }
        // Without a long task, a new expiry could not overtake the pending one.
        return partitions.getApplier(partition).hasLongTask()
                ? state.getStores().get(partition).getExpirer().findNextExpiryMs(slot -> !hasPendingExpiry(slot))
                : MemoryRecord.NO_EXPIRY;
    }

    private boolean hasPendingExpiry(int slot) {
        return lastExpiryIndexes[slot]
                > partitions.getApplier(EngineState.getPartition(slot)).getAppliedIndex(slot);
    }

    int[] findDueSlots(long timestampMs) {
        IntArrayList dueSlots = new IntArrayList();
        for (MemoryStore memories : state.getStores()) {
            if (getNextExpiryMs(memories.getPartition()) <= timestampMs) {
                memories.getExpirer().collectDueSlots(timestampMs, dueSlots);
            }
        }
        return dueSlots.intStream()
                .filter(slot -> !hasPendingExpiry(slot))
                .sorted()
                .toArray();
    }

    private void recordTimestamp(long timestampMs) {
        // All threads read the state's other fields, so each store to it costs them a cache miss.
        if (timestampMs != state.getLastTimestampMs()) {
            state.setLastTimestampMs(timestampMs);
        }
    }

    private void addSweeps(long timestampMs, int commandVersion) {
        int garbagePartitionCount =
                Math.max(1, Integer.bitCount(state.getSignals().getGarbageMask()));
        int writtenBytes = (int) Math.min(bytesSinceSweep, ApplyTask.Sweep.MAX_WRITTEN_BYTES) / garbagePartitionCount;
        bytesSinceSweep = 0;
        for (int partition = 0; partition < EngineState.PARTITION_COUNT; partition++) {
            addTask(new ApplyTask.Sweep(partition, submittedIndex, timestampMs, commandVersion, writtenBytes));
        }
    }

    private void addSlotTask(ApplyTask task) {
        pendingSlotTaskCount++;
        task.isSerial = pendingTotalCheckCount > 0;
        addTask(task);
    }

    private void addTask(ApplyTask task) {
        if (pendingTasks.isEmpty()) {
            sampler.restartFrom(state);
        }
        task.previousIndex = previousIndex;
        task.requiredFinishedCount = task.isSerial ? taskCount : serialTaskCount;
        taskCount++;
        if (task.isSerial) {
            serialTaskCount = taskCount;
        }
        pendingBytes += task.getCostBytes();
        pendingTasks.add(task);
        partitions.getApplier(task.partition).addTask(task);
    }

    private void collectTask(ApplyTask task) {
        task.isCollected = true;
        pendingBytes -= task.getCommandLength();
        usage.recordFinishedTask(task);
        if (task instanceof WriteTask write) {
            pendingTotalCheckCount -= write.needsExactTotal() ? 1 : 0;
            write.deliverResult();
        } else if (task instanceof MoveTask move) {
            pendingSlotTaskCount--;
            move.deliverResult();
        } else if (task instanceof ApplyTask.Expiry) {
            pendingSlotTaskCount--;
            pendingExpiryCounts[task.partition]--;
        }
    }
}
