package io.relaymem.engine.store;

import static io.relaymem.engine.offheap.NativeMemory.NULL;

import it.unimi.dsi.fastutil.ints.IntList;
import java.util.function.IntPredicate;
import java.util.function.LongSupplier;

/** The writer's operations that expire the memories of a {@link MemoryStore}. Expiring changes the state, as part of an entry. */
public final class Expirer {
    private final MemoryStore store;
    private final ExpiryAccounting accounting;
    private final SlotSchedule schedule;

    /** It changes under the write lock of every shard in which the change expires a memory. */
    private volatile SlotTimes slotTimes = SlotTimes.INITIAL;

    Expirer(MemoryStore store, ExpiryAccounting accounting) {
        this.store = store;
        this.accounting = accounting;
        this.schedule = accounting.schedule();
    }

    /** Any thread may call this. The result may stem from the entry that is being applied. */
    public SlotTimes getSlotTimes() {
        return slotTimes;
    }

    /** Adds the slots in which {@link #expireSlots} would expire a memory. Any thread may call this. */
    public void collectDueSlots(long timestampMs, IntList dueSlots) {
        schedule.collectDueSlots(timestampMs, dueSlots);
    }

    /** Returns the earliest expiry time in {@code slot}, or {@link MemoryRecord#NO_EXPIRY}. Any thread may call this. */
    public long getNextExpiryMs(int slot) {
        return schedule.getNextExpiryMs(slot);
    }

    /**
     * Returns whether {@code namespace}, which may be null, has a memory that an entry at {@code timeMs} would expire. It requires
     * the shard's read lock, and reads {@code timeMs} only if a memory has an expiry time.
     */
    public boolean hasDueMemory(long namespace, LongSupplier timeMs) {
        long header = namespace == NULL ? NULL : Namespace.getExpiryHeader(namespace);
        return header != NULL
                && ExpiryAccounting.hasDueRecord(header, store.getExpiryTimeMs(namespace), timeMs.getAsLong());
    }

    /** Returns the lowest {@link #getNextExpiryMs} of the slots that meet {@code condition}. Any thread may call this. */
    public long findNextExpiryMs(IntPredicate condition) {
        return schedule.findNextExpiryMs(condition);
    }

    /** Expires all memories of {@code slots} up to {@code timestampMs}, without visiting them. */
    public void expireSlots(long timestampMs, int[] slots) {
        advanceSlots(timestampMs, slots, timestampMs);
    }

    /** Like {@link #expireSlots}, while earlier writes to other slots, whose memories may expire earlier, are not applied. */
    public void expireSlotsOutOfOrder(long timestampMs, int[] slots) {
        advanceSlots(timestampMs, slots, slotTimes.getCommonTimeMs());
    }

    private void advanceSlots(long timestampMs, int[] slots, long maxCommonTimeMs) {
        for (int slot : slots) {
            store.getNamespaces().lockShards(schedule.getShardMask(slot));
            store.subtractExpired(schedule.expireSlot(slot, timestampMs));
        }
        SlotTimes previousTimes = slotTimes;
        store.getNamespaces().getChanges().publishTimesChange(previousTimes, slots);
        slotTimes = previousTimes.advanceSlots(
                slots, timestampMs, Math.min(maxCommonTimeMs, schedule.getNextExpiryMs() - 1));
    }

    /** Expires one namespace up to the timestamp of a write to it. The others in its slot do not change. */
    public void expireNamespace(PreparedCommand command, long timestampMs) {
        if (schedule.getNextExpiryMs() > timestampMs && store.getExpiredRecordCount() == 0) {
            return;
        }
        expireNamespace(command.findNamespace(), timestampMs);
    }

    void expireNamespace(long namespace, long timestampMs) {
        long header = namespace == NULL ? NULL : Namespace.getExpiryHeader(namespace);
        if (header == NULL || ExpiryHeader.getFirstExpiryMs(header) > timestampMs) {
            return;
        }
        if (ExpiryHeader.getNamespaceExpiryMs(header) <= timestampMs) {
            store.deleteNamespace(namespace);
        } else if (!ExpiryAccounting.isDedicated(header)) {
            deleteRecordsThrough(namespace, timestampMs);
            store.finishChanges(namespace);
        } else if (ExpiryGroup.getNextExpiryMs(ExpiryHeader.getGroup(header)) <= timestampMs) {
            store.prepareChange(namespace);
            store.subtractExpired(accounting.expireDedicatedGroup(header, timestampMs));
        }
    }

    /** Deletes each record that expires at or before {@code timeMs}. {@link MemoryStore#finishChanges} must follow. */
    public void deleteRecordsThrough(long namespace, long timeMs) {
        long header = Namespace.getExpiryHeader(namespace);
        while (header != NULL
                && ExpiryHeader.getRecordCount(header) > 0
                && ExpiryHeader.getFirstExpiryMs(header) <= timeMs) {
            store.deleteRecord(namespace, ExpiryTree.findFirstItem(ExpiryHeader.getTree(header)));
        }
    }

    public SlotSchedule getSchedule() {
        return schedule;
    }
}
