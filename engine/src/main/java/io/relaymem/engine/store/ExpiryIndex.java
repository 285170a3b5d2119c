package io.relaymem.engine.store;

import static io.relaymem.engine.offheap.NativeMemory.NULL;

import io.relaymem.engine.offheap.Allocator;
import io.relaymem.engine.offheap.IndexedHeap;
import io.relaymem.engine.offheap.PagedArray;

/**
 * Orders the stored records that have an expiry time by that time, version and id. A version belongs to one namespace,
 * so the order is total and the same on every replica. Each {@link ExpiryHeader} has a heap of its namespace's records,
 * and one more heap orders the headers by their first record, so that forget-all removes one in logarithmic time.
 */
final class ExpiryIndex {
    private final Allocator allocator;
    private final IndexedHeap records;
    private final IndexedHeap headers;
    private final long headerHeap;

    ExpiryIndex(Allocator allocator) {
        this.allocator = allocator;
        records = new IndexedHeap(allocator, ExpiryIndex::compareRecords, MemoryRecord::getExpiryPositionField);
        headers = new IndexedHeap(allocator, this::compareHeaders, ExpiryHeader::getPositionField);
        headerHeap = allocator.allocateZeroed(PagedArray.HEADER_BYTES);
    }

    /** Returns the header that holds the earliest record, or null. */
    long getFirstHeader() {
        return headers.getFirst(headerHeap);
    }

    /** Returns the expiry time of the earliest record, or {@link MemoryRecord#NO_EXPIRY}. */
    long getFirstExpiryMs() {
        long header = getFirstHeader();
        return header == NULL ? MemoryRecord.NO_EXPIRY : ExpiryHeader.getFirstExpiryMs(header);
    }

    /** Returns a record of the header's heap. The earliest has position 0. */
    long getRecord(long header, int position) {
        return records.getItem(ExpiryHeader.getRecordHeap(header), position);
    }

    /** Visits all records of the header's heap. */
    long findLastExpiryMs(long header) {
        long lastMs = Long.MIN_VALUE;
        for (int position = 0; position < ExpiryHeader.getRecordCount(header); position++) {
            lastMs = Math.max(lastMs, MemoryRecord.getExpiresAtMs(getRecord(header, position)));
        }
        return lastMs;
    }

    void addRecord(long namespace, long record) {
        if (Namespace.getExpiryHeader(namespace) == NULL) {
            Namespace.setExpiryHeader(namespace, ExpiryHeader.create(allocator, namespace));
        }
        long header = Namespace.getExpiryHeader(namespace);
        records.addItem(ExpiryHeader.getRecordHeap(header), record);
        if (getRecord(header, 0) != record) {
            return;
        }
        ExpiryHeader.setFirstExpiryMs(header, MemoryRecord.getExpiresAtMs(record));
        if (ExpiryHeader.getRecordCount(header) == 1) {
            headers.addItem(headerHeap, header);
        } else {
            headers.updateItem(headerHeap, header);
        }
    }

    void removeRecord(long namespace, long record) {
        long header = Namespace.getExpiryHeader(namespace);
        boolean wasFirst = getRecord(header, 0) == record;
        records.removeItem(ExpiryHeader.getRecordHeap(header), record);
        if (Namespace.isDropped(namespace)) {
            return;
        }
        if (ExpiryHeader.getRecordCount(header) == 0) {
            ExpiryHeader.setFirstExpiryMs(header, MemoryRecord.NO_EXPIRY);
            headers.removeItem(headerHeap, header);
        } else if (wasFirst) {
            ExpiryHeader.setFirstExpiryMs(header, MemoryRecord.getExpiresAtMs(getRecord(header, 0)));
            headers.updateItem(headerHeap, header);
        }
    }

    void relocateRecord(long namespace, long record) {
        records.relocateItem(ExpiryHeader.getRecordHeap(Namespace.getExpiryHeader(namespace)), record);
    }

    void removeNamespace(long namespace) {
        if (hasRecords(namespace)) {
            headers.removeItem(headerHeap, Namespace.getExpiryHeader(namespace));
        }
    }

    void freeHeaderIfEmpty(long namespace) {
        if (Namespace.getExpiryHeader(namespace) != NULL && !hasRecords(namespace)) {
            allocator.free(Namespace.getExpiryHeader(namespace));
            Namespace.setExpiryHeader(namespace, NULL);
        }
    }

    private static boolean hasRecords(long namespace) {
        long header = Namespace.getExpiryHeader(namespace);
        return header != NULL && ExpiryHeader.getRecordCount(header) > 0;
    }

    private int compareHeaders(long left, long right) {
        int order = Long.compare(ExpiryHeader.getFirstExpiryMs(left), ExpiryHeader.getFirstExpiryMs(right));
        return order != 0 ? order : MemoryRecord.compareVersionOrder(getRecord(left, 0), getRecord(right, 0));
    }

    static int compareRecords(long left, long right) {
        int order = Long.compare(MemoryRecord.getExpiresAtMs(left), MemoryRecord.getExpiresAtMs(right));
        return order != 0 ? order : MemoryRecord.compareVersionOrder(left, right);
    }
}
