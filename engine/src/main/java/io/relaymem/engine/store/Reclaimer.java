package io.relaymem.engine.store;

import static io.relaymem.engine.offheap.NativeMemory.NULL;

import io.relaymem.engine.offheap.Allocator;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;

/**
 * Frees dropped namespaces and the records of released pins in bounded steps, so that neither causes a pause. Any
 * thread adds work; the writer thread, which owns the allocator, performs it.
 */
final class Reclaimer {
    private final Allocator indexAllocator;
    private final Allocator recordAllocator;
    private final RecordIndexes indexes;
    private final ExpiryAccounting expiries;
    private final Queue<LongArrayList> recordLists = new ConcurrentLinkedQueue<>();
    private final Queue<Long> namespaces = new ConcurrentLinkedQueue<>();

    Reclaimer(Allocator indexAllocator, Allocator recordAllocator, RecordIndexes indexes, ExpiryAccounting expiries) {
        this.expiries = expiries;
        this.indexAllocator = indexAllocator;
        this.recordAllocator = recordAllocator;
        this.indexes = indexes;
    }

    /** Takes over the list and one reference to each of its records. */
    void addRecords(LongArrayList records) {
        if (!records.isEmpty()) {
            recordLists.add(records);
        }
    }

    /** Takes over a dropped namespace that has no pin. */
    void addNamespace(long namespace) {
        namespaces.add(namespace);
    }

    boolean hasGarbage() {
        return !recordLists.isEmpty() || !namespaces.isEmpty();
    }

    /** Releases records of about {@code byteCount} logical bytes, or all if there are fewer. */
    void reclaimBytes(long byteCount) {
        long remaining = byteCount;
        for (LongArrayList records; remaining > 0 && (records = recordLists.peek()) != null; ) {
            remaining -= releaseRecord(records.popLong());
            if (records.isEmpty()) {
                recordLists.remove();
            }
        }
        for (Long namespace; remaining > 0 && (namespace = namespaces.peek()) != null; ) {
            remaining -= shrinkNamespace(namespace);
        }
    }

    /** Frees the namespace's last record, a part of its expiry tree, or at last the namespace, and returns the size. */
    private int shrinkNamespace(long namespace) {
        if (Namespace.getMemoryCount(namespace) > 0) {
            long record = VersionIndex.getRecord(namespace, VersionIndex.getLastPosition(namespace));
            indexes.removeRecord(namespace, record, indexes.ids().hashItem(record));
            return releaseRecord(record);
        }
        if (Namespace.getExpiryHeader(namespace) != NULL) {
            expiries.freeHeaderStep(namespace);
            return Namespace.NAME;
        }
        indexes.postings().removeNamespace(namespace);
        indexes.ids().freeTable(Namespace.getIdTable(namespace));
        indexAllocator.free(namespace);
        namespaces.remove();
        return Namespace.NAME;
    }

    private int releaseRecord(long record) {
        int logicalBytes = MemoryRecord.getLogicalBytes(record);
        MemoryRecord.release(recordAllocator, record);
        return logicalBytes;
    }
}
