package io.relaymem.engine.store;

import static io.relaymem.engine.offheap.NativeMemory.NULL;

import io.relaymem.engine.offheap.Allocator;
import io.relaymem.engine.offheap.IndexedHeap;
import io.relaymem.engine.offheap.PagedArray;

/**
 * Orders the memories that expire by expiry time, version and id. A version belongs to one namespace, so the order is
 * total and the same on every replica. Each namespace has a heap of its records, and one more heap orders the
 * namespaces by their first record, so that forget-all removes a namespace in logarithmic time.
 */
final class ExpiryIndex {
    private final IndexedHeap records;
    private final IndexedHeap namespaces;
    private final long namespaceHeap;

    ExpiryIndex(Allocator allocator) {
        records = new IndexedHeap(allocator, ExpiryIndex::compareRecords, MemoryRecord::getExpiryPositionField);
        namespaces = new IndexedHeap(
                allocator,
                (left, right) -> compareRecords(getFirstRecord(left), getFirstRecord(right)),
                Namespace::getExpiryPositionField);
        namespaceHeap = allocator.allocateZeroed(PagedArray.HEADER_BYTES);
    }

    /** Returns the namespace of the memory that expires first, or null. */
    long getFirstNamespace() {
        return namespaces.getFirst(namespaceHeap);
    }

    /** Returns the namespace's record that expires first, or null. */
    long getFirstRecord(long namespace) {
        return records.getFirst(Namespace.getExpiryHeap(namespace));
    }

    void addRecord(long namespace, long record) {
        long previousFirst = getFirstRecord(namespace);
        records.addItem(Namespace.getExpiryHeap(namespace), record);
        if (previousFirst == NULL) {
            namespaces.addItem(namespaceHeap, namespace);
        } else if (getFirstRecord(namespace) == record) {
            namespaces.updateItem(namespaceHeap, namespace);
        }
    }

    void removeRecord(long namespace, long record) {
        boolean wasFirst = getFirstRecord(namespace) == record;
        records.removeItem(Namespace.getExpiryHeap(namespace), record);
        if (!wasFirst || Namespace.isDropped(namespace)) {
            return;
        }
        if (getFirstRecord(namespace) == NULL) {
            namespaces.removeItem(namespaceHeap, namespace);
        } else {
            namespaces.updateItem(namespaceHeap, namespace);
        }
    }

    void relocateRecord(long namespace, long record) {
        records.relocateItem(Namespace.getExpiryHeap(namespace), record);
    }

    void addNamespace(long namespace) {
        if (getFirstRecord(namespace) != NULL) {
            namespaces.addItem(namespaceHeap, namespace);
        }
    }

    void removeNamespace(long namespace) {
        if (getFirstRecord(namespace) != NULL) {
            namespaces.removeItem(namespaceHeap, namespace);
        }
    }

    private static int compareRecords(long left, long right) {
        int order = Long.compare(MemoryRecord.getExpiresAtMs(left), MemoryRecord.getExpiresAtMs(right));
        return order != 0 ? order : MemoryRecord.compareVersionOrder(left, right);
    }
}
