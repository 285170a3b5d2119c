package io.relaymem.engine.store;

import static io.relaymem.engine.offheap.NativeMemory.NULL;

import io.relaymem.api.HashSlots;
import java.nio.ByteBuffer;

/**
 * The changes that one entry makes to the copy of a namespace whose slot another cluster still owns. No recall reads the
 * namespace, so each change may be published by itself. The caller is the partition's writer.
 */
public final class NamespaceImport {
    private final EngineState state;
    private final MemoryStore memories;
    private final byte[] name;
    private final int slot;
    private final long timestampMs;
    private long namespace;
    private boolean hasAddedRecord;

    /** {@code timestampMs} is that of the entry. {@link #finishChanges} must follow. */
    public NamespaceImport(EngineState state, byte[] name, long timestampMs) {
        this.state = state;
        this.name = name;
        this.slot = HashSlots.computeSlot(name);
        this.memories = state.getStores().get(EngineState.getPartition(slot));
        this.timestampMs = timestampMs;
        memories.getExpirer().expireNamespace(memories.findNamespace(name), timestampMs);
        this.namespace = memories.findNamespace(name);
    }

    public void deleteAll() {
        if (namespace != NULL) {
            memories.deleteNamespace(namespace);
            namespace = NULL;
            hasAddedRecord = false;
        }
    }

    public void deleteMemory(byte[] id) {
        long record = memories.findRecord(namespace, id);
        if (record != NULL) {
            memories.deleteRecord(namespace, record);
        }
    }

    /**
     * Stores the record {@code image} of the heap, with {@code timeShiftMs} added to its expiry time. Throws {@link
     * IllegalArgumentException} if it is malformed, or does not sort after the namespace's records.
     */
    public void putMemory(ByteBuffer image, long timeShiftMs) {
        long record = MemoryRecord.createFromImage(memories.getRecordAllocator(), image, state.getDimension());
        MemoryRecord.shiftExpiry(record, timeShiftMs);
        byte[] id = MemoryRecord.copyId(record);
        if (MemoryRecord.getExpiresAtMs(record) <= timestampMs) {
            MemoryRecord.release(memories.getRecordAllocator(), record);
            deleteMemory(id);
            return;
        }
        requireLastInOrder(record);
        if (!hasAddedRecord) {
            RecordKey firstKey =
                    namespace == NULL ? RecordKey.FIRST : new RecordKey(MemoryRecord.getVersion(record), id);
            namespace = namespace == NULL ? memories.createNamespace(name) : namespace;
            memories.prepareImport(namespace, firstKey);
            hasAddedRecord = true;
        }
        long idHash = memories.hashId(id);
        memories.getRecordSizeBounds().raiseMaxRecordBytes(slot, namespace, record);
        memories.putRecord(namespace, record, memories.findRecord(namespace, id, idHash), idHash);
    }

    public void finishChanges() {
        if (namespace != NULL) {
            memories.prepareChange(namespace);
            memories.finishChanges(namespace);
        }
    }

    private void requireLastInOrder(long record) {
        long position = namespace == NULL ? VersionIndex.NO_POSITION : VersionIndex.getLastPosition(namespace);
        if (position != VersionIndex.NO_POSITION
                && MemoryRecord.compareVersionOrder(VersionIndex.getRecord(namespace, position), record) >= 0) {
            long version = MemoryRecord.getVersion(record);
            MemoryRecord.release(memories.getRecordAllocator(), record);
            throw new IllegalArgumentException("the imported version " + version + " is out of order");
        }
    }
}
