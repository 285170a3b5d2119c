package io.relaymem.engine.store;

import static io.relaymem.engine.offheap.NativeMemory.NULL;

import io.relaymem.api.HashSlots;
import io.relaymem.engine.offheap.Allocator;
import io.relaymem.engine.offheap.IndexedHeap;
import io.relaymem.engine.offheap.PagedArray;
import io.relaymem.engine.quota.Quotas;
import it.unimi.dsi.fastutil.ints.IntList;
import it.unimi.dsi.fastutil.longs.LongLinkedOpenHashSet;
import it.unimi.dsi.fastutil.longs.LongSortedSet;
import java.util.Arrays;
import java.util.concurrent.atomic.AtomicLongArray;
import java.util.function.IntPredicate;
import org.jspecify.annotations.Nullable;

/** Holds the {@link ExpiryGroup}s of each hash slot of a partition, and orders groups and slots by their next expiry. */
public final class SlotSchedule {
    private static final int SLOT_COUNT = HashSlots.SLOT_COUNT / EngineState.PARTITION_COUNT;
    private static final int ROOT = 1;

    private static final class Slot {
        final long sharedGroup;

        /** The dedicated groups. */
        final long groupHeap;

        /** Has the bit of each shard that holds a memory of this slot that will expire, and possibly more bits. */
        long shardMask;

        Slot(long sharedGroup, long groupHeap) {
            this.sharedGroup = sharedGroup;
            this.groupHeap = groupHeap;
        }
    }

    private final Allocator allocator;
    private final int partition;
    private final PartitionSignals signals;
    private final Quotas quotas;
    private final ExpiryTree trees;
    private final IndexedHeap groups;

    /** Includes each group that stores an expired entry, in the order in which they are freed. */
    private final LongSortedSet expiredGroups = new LongLinkedOpenHashSet(0);

    /** By the position of a slot in the partition. It is empty until a memory has an expiry time. */
    private @Nullable Slot[] slots = new Slot[0];

    /**
     * A binary tree of minimums, in which the element {@code i} has the children {@code 2 * i} and {@code 2 * i + 1}. Its leaves
     * are the slots' next expiry times. Other threads read it. It is null until a memory has an expiry time.
     */
    private volatile @Nullable AtomicLongArray nextTimesMs;

    private long nextExpiryMs = MemoryRecord.NO_EXPIRY;

    SlotSchedule(Allocator allocator, ExpiryTree trees, int partition, PartitionSignals signals, Quotas quotas) {
        this.quotas = quotas;
        this.partition = partition;
        this.signals = signals;
        this.allocator = allocator;
        this.trees = trees;
        this.groups = new IndexedHeap(
                allocator,
                (left, right) -> Long.compare(ExpiryGroup.getNextExpiryMs(left), ExpiryGroup.getNextExpiryMs(right)),
                ExpiryGroup::getPositionField);
    }

    long getNextExpiryMs() {
        return nextExpiryMs;
    }

    /** Any thread may call this. */
    long getNextExpiryMs(int slotNumber) {
        AtomicLongArray timesMs = nextTimesMs;
        return timesMs == null ? MemoryRecord.NO_EXPIRY : timesMs.get(SLOT_COUNT + getPosition(slotNumber));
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
    public void collectDueSlots(long timeMs, IntList dueSlots) {
        AtomicLongArray timesMs = nextTimesMs;
        if (timesMs != null) {
            collectDueSlots(timesMs, ROOT, timeMs, dueSlots);
        }
    }

    /** Passes each entry of the slot's groups that has not expired to {@code visitor}, which can skip the rest of a group. */
    public void visitEntries(int slotNumber, ExpiryTree.Visitor sharedVisitor, ExpiryTree.Visitor dedicatedVisitor) {
        Slot slot = getSlot(slotNumber);
        visitEntries(slot.sharedGroup, sharedVisitor);
        for (int position = 0; position < PagedArray.getSize(slot.groupHeap); position++) {
            visitEntries(groups.getItem(slot.groupHeap, position), dedicatedVisitor);
        }
    }

    /** Returns the groups that may store an expired entry. */
    LongSortedSet getExpiredGroups() {
        return expiredGroups;
    }

    /** Returns the first of the {@link #getExpiredGroups} that stores an expired entry, or null. */
    long findExpiredGroup() {
        while (!expiredGroups.isEmpty() && !ExpiryGroup.hasExpiredEntry(expiredGroups.firstLong())) {
            expiredGroups.remove(expiredGroups.firstLong());
        }
        return expiredGroups.isEmpty() ? NULL : expiredGroups.firstLong();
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

    /** Schedules the own tree of {@code namespace}, whose records have expired up to {@code expiryTimeMs}. */
    long createDedicatedGroup(int slotNumber, long namespace, long expiryTimeMs) {
        long group = ExpiryGroup.create(allocator, namespace);
        groups.addItem(getSlot(slotNumber).groupHeap, group);
        advanceGroup(slotNumber, group, expiryTimeMs);
        if (expiryTimeMs != Expiry.NOTHING_EXPIRED) {
            expiredGroups.add(group);
        }
        return group;
    }

    /** Cancels what the group has scheduled, and frees it without its tree. */
    void freeDedicatedGroup(int slotNumber, long group) {
        groups.removeItem(getSlot(slotNumber).groupHeap, group);
        publishTime(slotNumber);
        expiredGroups.remove(group);
        allocator.free(group);
    }

    /** Schedules {@code change} for a time that has not expired. A negative change cancels an earlier one, expired or not. */
    void addTotals(int slotNumber, long group, long timeMs, int rank, long item, Totals change) {
        ExpiryGroup.setTree(group, trees.addTotals(ExpiryGroup.getTree(group), timeMs, rank, item, change));
        long nextMs = ExpiryGroup.getNextExpiryMs(group);
        if (change.isPositive() ? timeMs < nextMs : timeMs == nextMs) {
            advanceGroup(slotNumber, group, timeMs - 1);
        }
    }

    /** Expires the slot up to {@code timeMs}, and returns the totals. It visits only the groups that have any. */
    Totals expireSlot(int slotNumber, long timeMs) {
        Slot slot = getSlot(slotNumber);
        Totals expired = expireGroup(slotNumber, slot.sharedGroup, timeMs);
        while (getNextExpiryMs(slotNumber) <= timeMs) {
            expired = expired.plus(expireGroup(slotNumber, groups.getFirst(slot.groupHeap), timeMs));
        }
        if (getNextExpiryMs(slotNumber) == MemoryRecord.NO_EXPIRY) {
            slot.shardMask = 0;
        }
        return expired;
    }

    /** Expires the group up to {@code timeMs} in logarithmic time, and returns the totals. */
    Totals expireGroup(int slotNumber, long group, long timeMs) {
        long nextMs = ExpiryGroup.getNextExpiryMs(group);
        if (nextMs > timeMs) {
            return Totals.ZERO;
        }
        long tree = ExpiryGroup.getTree(group);
        advanceGroup(slotNumber, group, timeMs);
        expiredGroups.add(group);
        Totals expired = ExpiryTree.sumThrough(tree, timeMs).minus(ExpiryTree.sumThrough(tree, nextMs - 1));
        if (ExpiryGroup.isDedicated(group)) {
            quotas.countBytes(partition, ExpiryGroup.getNamespace(group), -expired.logicalBytes());
        } else if (quotas.hasTotals()) {
            subtractFromQuotas(tree, nextMs, timeMs);
        }
        return expired;
    }

    /** A shared tree sums over all prefixes, so each of its entries from {@code firstMs} to {@code lastMs} is visited. */
    private void subtractFromQuotas(long sharedTree, long firstMs, long lastMs) {
        var _ = ExpiryTree.visitEntriesAfter(sharedTree, firstMs - 1, (timeMs, namespace, totals) -> {
            if (timeMs <= lastMs) {
                quotas.countBytes(partition, namespace, -totals.logicalBytes());
            }
            return timeMs <= lastMs;
        });
    }

    private static void visitEntries(long group, ExpiryTree.Visitor visitor) {
        var _ = ExpiryTree.visitEntriesAfter(
                ExpiryGroup.getTree(group), ExpiryGroup.getNextExpiryMs(group) - 1, visitor);
    }

    private void collectDueSlots(AtomicLongArray timesMs, int index, long timeMs, IntList dueSlots) {
        if (timesMs.get(index) > timeMs) {
            return;
        }
        if (index >= SLOT_COUNT) {
            dueSlots.add((index - SLOT_COUNT) * EngineState.PARTITION_COUNT + partition);
        } else {
            collectDueSlots(timesMs, 2 * index, timeMs, dueSlots);
            collectDueSlots(timesMs, 2 * index + 1, timeMs, dueSlots);
        }
    }

    /** Makes the earliest time above {@code timeMs} the group's next expiry. */
    private void advanceGroup(int slotNumber, long group, long timeMs) {
        ExpiryGroup.setNextExpiryMs(group, ExpiryTree.findTimeAfter(ExpiryGroup.getTree(group), timeMs));
        if (ExpiryGroup.isDedicated(group)) {
            groups.updateItem(getSlot(slotNumber).groupHeap, group);
        }
        publishTime(slotNumber);
    }

    private void publishTime(int slotNumber) {
        Slot slot = getSlot(slotNumber);
        long firstGroup = groups.getFirst(slot.groupHeap);
        long timeMs = Math.min(
                ExpiryGroup.getNextExpiryMs(slot.sharedGroup),
                firstGroup == NULL ? MemoryRecord.NO_EXPIRY : ExpiryGroup.getNextExpiryMs(firstGroup));
        AtomicLongArray timesMs = getOrCreateNextTimes();
        for (int index = SLOT_COUNT + getPosition(slotNumber); timesMs.getPlain(index) != timeMs; index /= 2) {
            timesMs.setRelease(index, timeMs);
            if (index == ROOT) {
                nextExpiryMs = timeMs;
                signals.setNextExpiryMs(partition, timeMs);
                return;
            }
            timeMs = Math.min(timeMs, timesMs.getPlain(index ^ 1));
        }
    }

    private AtomicLongArray getOrCreateNextTimes() {
        AtomicLongArray timesMs = nextTimesMs;
        if (timesMs == null) {
            long[] initialTimesMs = new long[2 * SLOT_COUNT];
            Arrays.fill(initialTimesMs, MemoryRecord.NO_EXPIRY);
            timesMs = new AtomicLongArray(initialTimesMs);
            nextTimesMs = timesMs;
        }
        return timesMs;
    }

    private Slot getSlot(int number) {
        if (slots.length == 0) {
            slots = new Slot[SLOT_COUNT];
        }
        Slot slot = slots[getPosition(number)];
        if (slot == null) {
            slot = new Slot(ExpiryGroup.create(allocator, NULL), allocator.allocateZeroed(PagedArray.HEADER_BYTES));
            slots[getPosition(number)] = slot;
        }
        return slot;
    }

    private static int getPosition(int slotNumber) {
        return slotNumber / EngineState.PARTITION_COUNT;
    }
}
