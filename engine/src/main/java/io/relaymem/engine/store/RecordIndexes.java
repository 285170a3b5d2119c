package io.relaymem.engine.store;

import static io.relaymem.engine.offheap.NativeMemory.NULL;

import com.dynatrace.hash4j.hashing.Hasher64;
import io.relaymem.engine.offheap.Allocator;
import io.relaymem.engine.offheap.ByteKeyIndex;

/** Keeps a namespace's totals and its four indexes (id, version, vector and expiry) consistent with each other. */
record RecordIndexes(ByteKeyIndex ids, VersionIndex versions, VectorIndex vectors, ExpiryIndex expiries) {
    static RecordIndexes create(Allocator allocator, Hasher64 tableHasher, int dimension) {
        return new RecordIndexes(
                new ByteKeyIndex(allocator, tableHasher, MemoryRecord.ID, MemoryRecord.ID_LENGTH),
                new VersionIndex(allocator),
                new VectorIndex(allocator, dimension),
                new ExpiryIndex(allocator));
    }

    void addRecord(long namespace, long record, long idHash) {
        MemoryRecord.setNamespace(record, namespace);
        int signature = Tags.computeSignature(record);
        Namespace.updateTotals(namespace, record, 1);
        ids.addItem(Namespace.getIdTable(namespace), record, idHash);
        versions.appendRecord(namespace, record, signature);
        vectors.addRecord(namespace, record, signature);
        if (MemoryRecord.hasExpiry(record)) {
            expiries.addRecord(namespace, record);
        }
    }

    void relocateRecord(long namespace, long previousAddress, long record) {
        ids.relocateItem(Namespace.getIdTable(namespace), previousAddress, record);
        VersionIndex.relocateRecord(namespace, previousAddress, record);
        vectors.relocateRecord(namespace, record);
        if (MemoryRecord.hasExpiry(record)) {
            expiries.relocateRecord(namespace, record);
        }
    }

    void removeRecord(long namespace, long record, long idHash) {
        Namespace.updateTotals(namespace, record, -1);
        MemoryRecord.setNamespace(record, NULL);
        ids.removeItem(Namespace.getIdTable(namespace), record, idHash);
        versions.removeRecord(namespace, record);
        vectors.removeRecord(namespace, record);
        if (MemoryRecord.hasExpiry(record)) {
            expiries.removeRecord(namespace, record);
        }
    }
}
