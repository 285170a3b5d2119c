package io.relaymem.engine.store;

import io.relaymem.api.HashSlots;
import io.relaymem.engine.offheap.Allocator;
import io.relaymem.engine.offheap.IndexedHeap;
import io.relaymem.engine.offheap.PagedArray;
import it.unimi.dsi.fastutil.ints.Int2ObjectMap;
import it.unimi.dsi.fastutil.ints.Int2ObjectOpenHashMap;
import it.unimi.dsi.fastutil.ints.IntList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.NavigableSet;
import java.util.TreeSet;
import java.util.concurrent.atomic.AtomicLongArray;
import java.util.function.IntPredicate;
import org.jspecify.annotations.Nullable;

/** Holds the {@link ExpiryGroup}s of each hash slot of a partition, and orders groups and slots by their next expiry. */
final class SlotSchedule {
    private static final class Slot {
        final int number;
        final long sharedGroup;

        /** The shared group and the dedicated ones. */
        final long groupHeap;

        long nextExpiryMs = MemoryRecord.NO_EXPIRY;

        /** Has the bit of each shard that holds a memory of this slot that will expire, and possibly more bits. */
        long shardMask;

        Slot(int number, long sharedGroup, long groupHeap) {
            this.number = number;
            this.sharedGroup = sharedGroup;
            this.groupHeap = groupHeap;
        }
    }

    private final Allocator allocator;
    private final int partition;
    private final PartitionSignals signals;
    private final TotalsTree trees;
    private final IndexedHeap groups;
    private final Int2ObjectMap<Slot> slots = new Int2ObjectOpenHashMap<>();

    /** The slots in which something will expire. */
    private final NavigableSet<Slot> pendingSlots = new TreeSet<>(
            Comparator.comparingLong((Slot slot) -> slot.nextExpiryMs).thenComparingInt(slot -> slot.number));

    private long nextExpiryMs = MemoryRecord.NO_EXPIRY;

    /** The next expiry time of each slot, for other threads. It is null until a memory has an expiry time. */
    private volatile @Nullable AtomicLongArray publishedTimesMs;

    SlotSchedule(Allocator allocator, int partition, PartitionSignals signals) {
        this.partition = partition;
        this.signals = signals;
        this.allocator = allocator;
        this.trees = new TotalsTree(allocator);
        this.groups = new IndexedHeap(
                allocator,
                (left, right) -> Long.compare(ExpiryGroup.getNextExpiryMs(left), ExpiryGroup.getNextExpiryMs(right)),
                ExpiryGroup::getPositionField);
    }

    TotalsTree getTrees() {
        return trees;
    }

    long getNextExpiryMs() {
        return nextExpiryMs;
    }

    /** Any thread may call this. */
    long getNextExpiryMs(int slotNumber) {
        AtomicLongArray timesMs = publishedTimesMs;
        return timesMs == null ? MemoryRecord.NO_EXPIRY : timesMs.get(slotNumber / EngineState.PARTITION_COUNT);
    }

    /** Returns the next expiry time of the slots that meet {@code condition}. Any thread may call this. */
    long findNextExpiryMs(IntPredicate condition) {
        long earliestMs = MemoryRecord.NO_EXPIRY;
        for (int slot = partition; slot < HashSlots.SLOT_COUNT; slot += EngineState.PARTITION_COUNT) {
            long timeMs = getNextExpiryMs(slot);
            if (timeMs < earliestMs && condition.test(slot)) {
                earliestMs = timeMs;
            }
        }
        return earliestMs;
    }

    /** Adds the slots in which something expires at or before {@code timeMs}. Any thread may call this. */
    void collectDueSlots(long timeMs, IntList dueSlots) {
        AtomicLongArray timesMs = publishedTimesMs;
        for (int position = 0; timesMs != null && position < timesMs.length(); position++) {
            if (timesMs.get(position) <= timeMs) {
                dueSlots.add(position * EngineState.PARTITION_COUNT + partition);
            }
        }
    }

    long getShardMask(int slotNumber) {
        return getSlot(slotNumber).shardMask;
    }

    void addShard(int slotNumber, int shardIndex) {
        getSlot(slotNumber).shardMask |= 1L << shardIndex;
    }

    long getSharedGroup(int slotNumber) {
        return getSlot(slotNumber).sharedGroup;
    }

    long createDedicatedGroup(int slotNumber) {
        long group = ExpiryGroup.create(allocator, /* isDedicated= */ true);
        groups.addItem(getSlot(slotNumber).groupHeap, group);
        return group;
    }

    /** Frees the group and discards the totals in its tree. */
    void freeDedicatedGroup(int slotNumber, long group) {
        var _ = expireGroup(slotNumber, group, MemoryRecord.NO_EXPIRY);
        groups.removeItem(getSlot(slotNumber).groupHeap, group);
        allocator.free(group);
    }

    /** Schedules {@code change} to expire at {@code timeMs}. A negative change cancels an earlier one. */
    void addTotals(int slotNumber, long group, long timeMs, Totals change) {
        ExpiryGroup.setTree(group, trees.addTotals(ExpiryGroup.getTree(group), timeMs, change));
        if (timeMs <= ExpiryGroup.getNextExpiryMs(group)) {
            reorderGroup(getSlot(slotNumber), group);
        }
    }

    /** Removes and returns the slot's totals up to {@code timeMs}. It visits only the groups that have any. */
    Totals expireSlot(int slotNumber, long timeMs) {
        Slot slot = getSlot(slotNumber);
        Totals expired = Totals.ZERO;
        while (slot.nextExpiryMs <= timeMs) {
            expired = expired.plus(expireGroup(slotNumber, groups.getFirst(slot.groupHeap), timeMs));
        }
        if (slot.nextExpiryMs == MemoryRecord.NO_EXPIRY) {
            slot.shardMask = 0;
        }
        return expired;
    }

    /** Removes and returns the group's totals up to {@code timeMs}, in logarithmic time. */
    Totals expireGroup(int slotNumber, long group, long timeMs) {
        Totals previousSum = TotalsTree.getSum(ExpiryGroup.getTree(group));
        long tree = trees.removeThrough(ExpiryGroup.getTree(group), timeMs);
        Totals expired = previousSum.minus(TotalsTree.getSum(tree));
        ExpiryGroup.setTree(group, tree);
        ExpiryGroup.addExpiredTotals(group, expired);
        reorderGroup(getSlot(slotNumber), group);
        return expired;
    }

    private void reorderGroup(Slot slot, long group) {
        ExpiryGroup.setNextExpiryMs(group, TotalsTree.findFirstTimeMs(ExpiryGroup.getTree(group)));
        groups.updateItem(slot.groupHeap, group);
        long slotExpiryMs = ExpiryGroup.getNextExpiryMs(groups.getFirst(slot.groupHeap));
        if (slotExpiryMs != slot.nextExpiryMs) {
            pendingSlots.remove(slot);
            slot.nextExpiryMs = slotExpiryMs;
            if (slotExpiryMs != MemoryRecord.NO_EXPIRY) {
                pendingSlots.add(slot);
            }
            nextExpiryMs = pendingSlots.isEmpty() ? MemoryRecord.NO_EXPIRY : pendingSlots.first().nextExpiryMs;
            publishTimes(slot);
        }
    }

    private void publishTimes(Slot slot) {
        AtomicLongArray timesMs = publishedTimesMs;
        if (timesMs == null) {
            long[] initialTimesMs = new long[HashSlots.SLOT_COUNT / EngineState.PARTITION_COUNT];
            Arrays.fill(initialTimesMs, MemoryRecord.NO_EXPIRY);
            timesMs = new AtomicLongArray(initialTimesMs);
            publishedTimesMs = timesMs;
        }
        timesMs.setRelease(slot.number / EngineState.PARTITION_COUNT, slot.nextExpiryMs);
        signals.setNextExpiryMs(partition, nextExpiryMs);
    }

    private Slot getSlot(int number) {
        Slot slot = slots.get(number);
        if (slot == null) {
            long sharedGroup = ExpiryGroup.create(allocator, /* isDedicated= */ false);
            slot = new Slot(number, sharedGroup, allocator.allocateZeroed(PagedArray.HEADER_BYTES));
            groups.addItem(slot.groupHeap, sharedGroup);
            slots.put(number, slot);
        }
        return slot;
    }
}
