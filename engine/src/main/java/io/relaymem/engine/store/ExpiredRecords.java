package io.relaymem.engine.store;

import static io.relaymem.engine.offheap.NativeMemory.NULL;

import io.relaymem.engine.offheap.HashIndex;
import io.relaymem.engine.offheap.Prefetcher;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import it.unimi.dsi.fastutil.longs.LongIterator;

/**
 * Frees the expired records and namespaces of a {@link MemoryStore}, in batches whose cache misses overlap. That changes no
 * result, so each node does it at its own rate. The caller is the writer, and no entry has an unpublished change.
 */
final class ExpiredRecords {
    /** The records that one prefetch and one acquisition of the locks cover. */
    private static final int BATCH_SIZE = 16;

    /** The least that freeing one record or namespace counts towards a budget, for the work on the indexes. */
    private static final int MIN_FREEING_COST_BYTES = 128;

    /** Bounds the freeing for a large write. It exceeds the number of records that one write can store. */
    private static final int MAX_FREED_COUNT = 1_024;

    /** Dropping a namespace visits few of its records. The {@link Reclaimer} frees them, with a budget of its own. */
    private static final int MAX_NAMESPACE_COST_BYTES = 8 << 10;

    private final MemoryStore store;
    private final SlotSchedule schedule;

    // The batch: the records of dedicated groups, and the namespaces of shared ones.
    private final LongArrayList records = new LongArrayList();
    private final LongArrayList namespaces = new LongArrayList();

    /** What the writes have yet to free. It is negative after a batch that cost more. */
    private long creditBytes;

    ExpiredRecords(MemoryStore store, SlotSchedule schedule) {
        this.store = store;
        this.schedule = schedule;
    }

    /** Frees about {@code byteCount} logical bytes in the long run, but waits until a whole batch has expired. */
    void freeForWrite(long byteCount) {
        if (store.getExpiredRecordCount() < BATCH_SIZE) {
            creditBytes = 0;
            return;
        }
        creditBytes += byteCount;
        for (int count = 0;
                creditBytes > 0 && store.getExpiredRecordCount() > 0 && count < MAX_FREED_COUNT;
                count += BATCH_SIZE) {
            creditBytes -= freeBatch();
        }
        creditBytes = Math.min(creditBytes, 0);
    }

    /** Frees up to {@link #BATCH_SIZE} records or namespaces, and returns the cost. */
    long freeBatch() {
        if (schedule.findExpiredGroup() == NULL) {
            return 0;
        }
        collectBatch();
        prefetchBatch(Prefetcher.getForCurrentThread());
        long costBytes = 0;
        long group;
        for (int count = 0; count < BATCH_SIZE && (group = schedule.findExpiredGroup()) != NULL; count++) {
            costBytes += Math.max(MIN_FREEING_COST_BYTES, freeFirstEntry(group));
        }
        store.publishChanges();
        return costBytes;
    }

    /** Deletes the group's earliest record, or its namespace if all of that has expired. Returns the logical size. */
    private long freeFirstEntry(long group) {
        long namespace = ExpiryGroup.isDedicated(group)
                ? ExpiryGroup.getNamespace(group)
                : ExpiryTree.findFirstItem(ExpiryGroup.getTree(group));
        if (Expiry.isNamespaceExpired(namespace, store.getExpirer().getSlotTimes())) {
            store.deleteNamespace(namespace);
            return Math.min(Namespace.getLogicalBytes(namespace), MAX_NAMESPACE_COST_BYTES);
        }
        long record = findFirstRecord(namespace);
        int logicalBytes = MemoryRecord.getLogicalBytes(record);
        store.deleteRecord(namespace, record);
        store.finishChanges(namespace);
        return logicalBytes;
    }

    private void collectBatch() {
        records.clear();
        namespaces.clear();
        for (LongIterator groups = schedule.getExpiredGroups().iterator(); groups.hasNext() && !isBatchFull(); ) {
            long group = groups.nextLong();
            ExpiryTree.collectFirstItems(
                    ExpiryGroup.getTree(group),
                    ExpiryGroup.getNextExpiryMs(group),
                    BATCH_SIZE - records.size() - namespaces.size(),
                    ExpiryGroup.isDedicated(group) ? records : namespaces);
        }
    }

    private boolean isBatchFull() {
        return records.size() + namespaces.size() == BATCH_SIZE;
    }

    private void prefetchBatch(Prefetcher prefetcher) {
        if (!namespaces.isEmpty()) {
            addFirstRecords(prefetcher);
        }
        for (int i = 0; i < records.size(); i++) {
            MemoryRecord.prefetchRemoval(records.getLong(i), prefetcher);
        }
        prefetcher.loadLines();
        for (int i = 0; i < records.size(); i++) {
            MemoryRecord.prefetchEnd(records.getLong(i), prefetcher);
            Namespace.prefetchFields(MemoryRecord.getNamespace(records.getLong(i)), prefetcher);
        }
        prefetcher.loadLines();
        for (int i = 0; i < records.size(); i++) {
            long namespace = MemoryRecord.getNamespace(records.getLong(i));
            VersionIndex.prefetchDirectory(namespace, prefetcher);
            store.getVectorIndex().prefetchDirectories(namespace, /* includesAxis= */ false, prefetcher);
        }
        prefetcher.loadLines();
        for (int i = 0; i < records.size(); i++) {
            long record = records.getLong(i);
            long namespace = MemoryRecord.getNamespace(record);
            HashIndex.prefetchSlots(Namespace.getIdTable(namespace), store.hashId(record), prefetcher);
            VersionIndex.prefetchVersion(namespace, MemoryRecord.getVersion(record), prefetcher);
            store.getVectorIndex().prefetchRemoval(namespace, record, /* isReplaced= */ false, prefetcher);
        }
        prefetcher.loadLines();
    }

    /** Adds the earliest record of each of {@link #namespaces} to {@link #records}. */
    private void addFirstRecords(Prefetcher prefetcher) {
        for (int i = 0; i < namespaces.size(); i++) {
            Namespace.prefetchFields(namespaces.getLong(i), prefetcher);
        }
        prefetcher.loadLines();
        for (int i = 0; i < namespaces.size(); i++) {
            ExpiryHeader.prefetchFields(Namespace.getExpiryHeader(namespaces.getLong(i)), prefetcher);
        }
        prefetcher.loadLines();
        for (int i = 0; i < namespaces.size(); i++) {
            long tree = ExpiryHeader.getTree(Namespace.getExpiryHeader(namespaces.getLong(i)));
            ExpiryTree.prefetchPath(tree, 0, 0, NULL, /* depth= */ 0, prefetcher);
        }
        prefetcher.loadLines();
        for (int i = 0; i < namespaces.size(); i++) {
            records.add(findFirstRecord(namespaces.getLong(i)));
        }
    }

    private static long findFirstRecord(long namespace) {
        return ExpiryTree.findFirstItem(ExpiryHeader.getTree(Namespace.getExpiryHeader(namespace)));
    }
}
