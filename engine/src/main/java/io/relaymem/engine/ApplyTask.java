package io.relaymem.engine;

import io.relaymem.engine.quota.TotalCheck;
import io.relaymem.engine.store.EngineState;
import io.relaymem.engine.store.MemoryStore;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.Arrays;
import java.util.function.IntToLongFunction;
import org.jspecify.annotations.Nullable;

/**
 * The work of one log entry in one partition. The submitting thread creates it, the partition's writer runs it, and the
 * submitting thread then collects it. Concurrent queues order these accesses.
 */
abstract class ApplyTask extends TaskQueue.QueueNode {
    /** What a task costs in time and heap apart from its command, as a command size. */
    static final int OVERHEAD_BYTES = 256;

    final int partition;
    final long index;
    final long timestampMs;

    /** The index of the preceding entry, which the partition has applied while this is its first task. */
    long previousIndex;

    /** The task may run once this many tasks of all partitions have finished. */
    long requiredFinishedCount;

    /** Whether all earlier tasks finish before this one starts, and it finishes before any later one starts. */
    boolean isSerial;

    /** Null unless the task is a write that can change the total of a quota. */
    @Nullable
    TotalCheck totalCheck;

    /** The changes of the logical bytes, of the excess overhead, and of the numbers of results and fingerprints. */
    long addedBytes;

    long addedOverheadExcess;
    long addedResultCount;
    long addedFingerprintCount;
    /** The change of the partition's {@link MemoryStore#getDigest}. */
    long digestChange;

    boolean isCollected;

    ApplyTask(int partition, long index, long timestampMs) {
        this.partition = partition;
        this.index = index;
        this.timestampMs = timestampMs;
    }

    /** Works for about {@code budgetBytes}, or until an indivisible change ends. Returns whether the task is finished. */
    abstract boolean runStep(EngineState state, MemoryStore memories, int budgetBytes);

    /** Returns whether this task may run while an earlier forget by filter in {@code slot} is unfinished. */
    abstract boolean canOvertake(int slot);

    /** Returns false for a write until {@link WriteTask#prepare}, which precedes its other uses by the writer. */
    boolean isPrepared() {
        return true;
    }

    /** Reads the cache lines of a finished task that collecting it will read, and returns a meaningless value. */
    long loadResult() {
        return index + addedResultCount;
    }

    int getCommandLength() {
        return 0;
    }

    /** Returns the size of the commands for which this task frees garbage. */
    int getWrittenBytes() {
        return getCommandLength();
    }

    final int getCostBytes() {
        return OVERHEAD_BYTES + getCommandLength();
    }

    /** Expires some slots of one partition. */
    static final class Expiry extends ApplyTask {
        /** The slots that remain. */
        private int[] slots;

        /** Whether an earlier write, whose memories may expire before this task's timestamp, has not run yet. */
        boolean isOutOfOrder;

        /** For each of the initial {@link #slots}, the index of the last earlier entry that can change it. */
        private final long[] requiredIndexes;

        Expiry(int partition, long index, long timestampMs, int[] slots, long[] requiredIndexes) {
            super(partition, index, timestampMs);
            this.slots = slots;
            this.requiredIndexes = requiredIndexes;
        }

        /** Removes and returns the slots whose earlier entries are applied. It may be called once, before {@link #runStep}. */
        int[] removeReadySlots(IntToLongFunction appliedIndexBySlot) {
            IntArrayList readySlots = new IntArrayList();
            IntArrayList blockedSlots = new IntArrayList();
            for (int i = 0; i < slots.length; i++) {
                boolean isReady = appliedIndexBySlot.applyAsLong(slots[i]) >= requiredIndexes[i];
                (isReady ? readySlots : blockedSlots).add(slots[i]);
            }
            slots = blockedSlots.toIntArray();
            return readySlots.toIntArray();
        }

        @Override
        boolean canOvertake(int slot) {
            return Arrays.stream(slots).noneMatch(ownSlot -> ownSlot == slot);
        }

        @Override
        boolean runStep(EngineState state, MemoryStore memories, int budgetBytes) {
            if (isOutOfOrder) {
                memories.getExpirer().expireSlotsOutOfOrder(timestampMs, slots);
            } else {
                memories.getExpirer().expireSlots(timestampMs, slots);
            }
            return true;
        }
    }

    /** Evicts request ids and frees garbage, so that a partition without writes shrinks too. */
    static final class Sweep extends ApplyTask {
        /** A write at a multiple of this index sweeps all partitions, which evicts up to one result for each entry. */
        static final int INTERVAL = 256;

        /** Bounds the time for which a sweep frees garbage. */
        static final int MAX_WRITTEN_BYTES = 128 << 10;

        private final int commandVersion;
        private final int writtenBytes;

        Sweep(int partition, long index, long timestampMs, int commandVersion, int writtenBytes) {
            super(partition, index, timestampMs);
            this.commandVersion = commandVersion;
            this.writtenBytes = writtenBytes;
        }

        @Override
        int getWrittenBytes() {
            return writtenBytes;
        }

        @Override
        boolean canOvertake(int slot) {
            return true;
        }

        @Override
        boolean runStep(EngineState state, MemoryStore memories, int budgetBytes) {
            state.getRequestIds()
                    .sweepPartition(
                            partition,
                            INTERVAL / EngineState.PARTITION_COUNT,
                            state.createEvictionPolicy(commandVersion, timestampMs));
            return true;
        }
    }
}
