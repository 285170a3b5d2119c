package io.relaymem.engine.store;

import static io.relaymem.engine.offheap.NativeMemory.NULL;

import it.unimi.dsi.fastutil.ints.IntList;
import java.util.Optional;
import java.util.function.IntPredicate;
import java.util.function.LongSupplier;

/**
 * The writer's operations that expire the memories of a {@link MemoryStore}, and those that free them afterwards.
 * Expiring changes the state, as part of an entry. Freeing changes no result, so each node does it at its own rate.
 */
public final class Expirer {
    /** The least that freeing one record or namespace counts towards a budget, for the work on the indexes. */
    private static final int MIN_FREEING_COST_BYTES = 128;

    /** Bounds the freeing for a large write. It exceeds the number of records that one write can store. */
    private static final int MAX_FREED_COUNT = 1_024;

    private static final int FREED_COUNT_PER_LOCK = 16;

    /** A record and its namespace have up to two nodes, and freeing one takes up to two steps on average. */
    private static final int TREE_STEPS_PER_RECORD = 4;

    private final MemoryStore store;
    private final ExpiryAccounting accounting;
    private final ExpiryIndex index;
    private final SlotSchedule schedule;

    /** It changes under the write lock of every shard in which the change expires a memory. */
    private volatile SlotTimes slotTimes = SlotTimes.INITIAL;

    Expirer(MemoryStore store, ExpiryAccounting accounting) {
        this.store = store;
        this.accounting = accounting;
        this.index = accounting.index();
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
        return header != NULL && accounting.hasDueRecord(header, store.getExpiryTimeMs(namespace), timeMs.getAsLong());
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
        if (index.getFirstExpiryMs() > timestampMs) {
            return;
        }
        long namespace = command.findNamespace();
        long header = namespace == NULL ? NULL : Namespace.getExpiryHeader(namespace);
        if (header == NULL || ExpiryHeader.getFirstExpiryMs(header) > timestampMs) {
            return;
        }
        if (ExpiryHeader.getNamespaceExpiryMs(header) <= timestampMs) {
            store.deleteNamespace(namespace);
        } else if (ExpiryAccounting.isDedicated(header)) {
            store.prepareChange(namespace);
            store.subtractExpired(accounting.expireDedicatedGroup(header, timestampMs));
        } else {
            deleteRecordsThrough(namespace, timestampMs);
            store.finishChanges(namespace);
        }
    }

    /** Deletes each record that expires at or before {@code timeMs}. {@link MemoryStore#finishChanges} must follow. */
    public void deleteRecordsThrough(long namespace, long timeMs) {
        long header = Namespace.getExpiryHeader(namespace);
        while (header != NULL
                && ExpiryHeader.getRecordCount(header) > 0
                && ExpiryHeader.getFirstExpiryMs(header) <= timeMs) {
            store.deleteRecord(namespace, index.getRecord(header, 0));
        }
    }

    /**
     * Deletes up to {@code maxCount} memories that expire at or before {@code timestampMs}, earliest first. The caller is
     * the writer of all partitions.
     */
    public static void deleteEarliest(EngineState state, long timestampMs, int maxCount) {
        long minMemoryCount = state.sumStores(MemoryStore::getMemoryCount) - maxCount;
        while (state.sumStores(MemoryStore::getMemoryCount) > minMemoryCount) {
            Optional<Expirer> earliest = state.getStores().stream()
                    .map(MemoryStore::getExpirer)
                    .filter(expirer -> expirer.index.getFirstExpiryMs() <= timestampMs)
                    .min((left, right) -> ExpiryIndex.compareRecords(left.getFirstRecord(), right.getFirstRecord()));
            if (earliest.isEmpty()) {
                return;
            }
            var _ = earliest.get().deleteFirstRecord();
        }
    }

    boolean hasGarbage() {
        return isFirstRecordExpired() || schedule.getTrees().hasDetachedNodes();
    }

    /** Frees expired records of about {@code byteCount} logical bytes. No entry has an unpublished change. */
    void freeExpired(long byteCount) {
        long remaining = byteCount;
        for (int count = 1; count <= MAX_FREED_COUNT && remaining > 0 && isFirstRecordExpired(); count++) {
            remaining -= Math.max(MIN_FREEING_COST_BYTES, deleteFirstRecord());
            if (count % FREED_COUNT_PER_LOCK == 0) {
                store.getNamespaces().unlockShards();
            }
        }
        store.getNamespaces().unlockShards();
        long recordCount = Math.min(MAX_FREED_COUNT, byteCount / MIN_FREEING_COST_BYTES);
        schedule.getTrees().freeDetachedNodes(TREE_STEPS_PER_RECORD * recordCount);
    }

    /** If it has not expired but a later record has, its slot is due, so freeing continues after the next entry. */
    private boolean isFirstRecordExpired() {
        long header = index.getFirstHeader();
        return header != NULL && store.getExpiryTimeMs(ExpiryHeader.getNamespace(header)) != Expiry.NOTHING_EXPIRED;
    }

    /** Deletes the earliest record, or its namespace if all of that has expired. Returns the logical size. */
    private long deleteFirstRecord() {
        long header = index.getFirstHeader();
        long namespace = ExpiryHeader.getNamespace(header);
        if (Expiry.isNamespaceExpired(namespace, slotTimes)) {
            store.deleteNamespace(namespace);
            return Namespace.getLogicalBytes(namespace);
        }
        long record = index.getRecord(header, 0);
        int logicalBytes = MemoryRecord.getLogicalBytes(record);
        store.deleteRecord(namespace, record);
        store.finishChanges(namespace);
        return logicalBytes;
    }

    private long getFirstRecord() {
        return index.getRecord(index.getFirstHeader(), 0);
    }
}
