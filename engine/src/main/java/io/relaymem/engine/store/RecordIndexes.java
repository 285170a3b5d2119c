package io.relaymem.engine.store;

import static io.relaymem.engine.offheap.NativeMemory.NULL;

import com.dynatrace.hash4j.hashing.Hasher64;
import io.relaymem.engine.keyword.KeywordIndexes;
import io.relaymem.engine.offheap.Allocator;
import io.relaymem.engine.offheap.ByteKeyIndex;

/** Keeps a namespace's totals and its indexes (id, version, vector, postings and keywords) consistent with each other. */
record RecordIndexes(
        ByteKeyIndex ids, VersionIndex versions, VectorIndex vectors, Postings postings, KeywordIndexes keywords) {
    static RecordIndexes create(Allocator allocator, Hasher64 tableHasher, EngineState state) {
        ByteKeyIndex ids = new ByteKeyIndex(allocator, tableHasher, MemoryRecord.ID, MemoryRecord.ID_LENGTH);
        return new RecordIndexes(
                ids,
                new VersionIndex(allocator),
                new VectorIndex(allocator, state.getDimension()),
                new Postings(allocator, tableHasher, ids, state.getPostingsBudget()),
                state.getKeywordIndexes());
    }

    void addRecord(long namespace, long record, long idHash) {
        MemoryRecord.setNamespace(record, namespace);
        int signature = Tags.computeSignature(record);
        Namespace.updateTotals(namespace, record, 1);
        ids.addItem(Namespace.getIdTable(namespace), record, idHash);
        versions.appendRecord(namespace, record, signature);
        vectors.addRecord(namespace, record, signature);
        postings.addRecord(namespace, record, idHash);
    }

    void relocateRecord(long namespace, long previousAddress, long record) {
        ids.relocateItem(Namespace.getIdTable(namespace), previousAddress, record);
        VersionIndex.relocateRecord(namespace, previousAddress, record);
        vectors.relocateRecord(namespace, record);
        postings.relocateRecord(namespace, previousAddress, record);
        keywords.relocateRecord(namespace, previousAddress, record);
    }

    void removeRecord(long namespace, long record, long idHash) {
        Namespace.updateTotals(namespace, record, -1);
        MemoryRecord.setNamespace(record, NULL);
        ids.removeItem(Namespace.getIdTable(namespace), record, idHash);
        versions.removeRecord(namespace, record);
        vectors.removeRecord(namespace, record);
        postings.removeRecord(namespace, record, idHash);
        keywords.removeRecord(namespace, record);
    }
}
