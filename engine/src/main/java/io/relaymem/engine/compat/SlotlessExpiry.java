package io.relaymem.engine.compat;

import io.relaymem.engine.store.EngineState;
import io.relaymem.engine.store.ExpiryHeader;
import io.relaymem.engine.store.ExpiryTree;
import io.relaymem.engine.store.MemoryRecord;
import io.relaymem.engine.store.MemoryStore;
import io.relaymem.engine.store.Namespace;
import io.relaymem.engine.store.SlotSchedule;
import io.relaymem.engine.store.Totals;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.longs.LongHeapPriorityQueue;

/**
 * Applies an expiry entry of release 0.1.0, which names no slots. It deletes a bounded number of the due memories of all
 * partitions, in the order of expiry time, version and id. A version belongs to one namespace, so that order is total.
 */
public final class SlotlessExpiry {
    private final LongHeapPriorityQueue latestFirst =
            new LongHeapPriorityQueue((left, right) -> compareRecords(right, left));
    private final int maxCount;

    /** No record with a later expiry time is selected. */
    private long limitMs;

    private SlotlessExpiry(long timestampMs, int maxCount) {
        this.limitMs = timestampMs;
        this.maxCount = maxCount;
    }

    /** The caller is the writer of all partitions. */
    public static void deleteRecords(EngineState state, long timestampMs, int maxCount) {
        SlotlessExpiry selection = new SlotlessExpiry(timestampMs, maxCount);
        state.getStores()
                .forEach(store -> selection.addRecords(store.getExpirer().getSchedule()));
        while (!selection.latestFirst.isEmpty()) {
            long record = selection.latestFirst.dequeueLong();
            long namespace = MemoryRecord.getNamespace(record);
            MemoryStore store = state.findStore(Namespace.copyName(namespace));
            store.deleteRecord(namespace, record);
            store.finishChanges(namespace);
        }
    }

    private void addRecords(SlotSchedule schedule) {
        IntArrayList dueSlots = new IntArrayList();
        schedule.collectDueSlots(limitMs, dueSlots);
        dueSlots.forEach((int slot) ->
                schedule.visitEntries(slot, this::addSharedEntry, (timeMs, record, _) -> addRecord(timeMs, record)));
    }

    private boolean addSharedEntry(long timeMs, long namespace, Totals totals) {
        if (totals.memoryCount() > 0) {
            var _ = ExpiryTree.visitEntriesAfter(
                    ExpiryHeader.getTree(Namespace.getExpiryHeader(namespace)),
                    timeMs - 1,
                    (recordMs, record, _) -> recordMs == timeMs && addRecord(timeMs, record));
        }
        return timeMs <= limitMs;
    }

    private boolean addRecord(long timeMs, long record) {
        if (timeMs > limitMs) {
            return false;
        }
        latestFirst.enqueue(record);
        if (latestFirst.size() > maxCount) {
            limitMs = MemoryRecord.getExpiresAtMs(latestFirst.dequeueLong());
        }
        return true;
    }

    private static int compareRecords(long left, long right) {
        int order = Long.compare(MemoryRecord.getExpiresAtMs(left), MemoryRecord.getExpiresAtMs(right));
        return order != 0 ? order : MemoryRecord.compareVersionOrder(left, right);
    }
}
