package io.relaymem.engine.store;

import static io.relaymem.engine.offheap.NativeMemory.NULL;

import io.relaymem.api.HashSlots;
import java.util.concurrent.atomic.AtomicIntegerArray;

/** Upper bounds of the sizes of one partition's records, from which the cost of an update is estimated before it is applied. */
public final class RecordSizeBounds {
    /** Rewriting this much takes about 0.5 ms. */
    private static final int MAX_COARSE_ESTIMATE_BYTES = 1 << 20;

    private final MemoryStore store;

    /** By the position of a slot in the partition, the logical size of its largest record since the state was loaded. */
    private final AtomicIntegerArray maxRecordBytes =
            new AtomicIntegerArray(HashSlots.SLOT_COUNT / EngineState.PARTITION_COUNT);

    RecordSizeBounds(MemoryStore store) {
        this.store = store;
    }

    /**
     * Returns an upper bound of the logical size of each memory in a namespace. That of its {@code slot} needs no lock, and suffices
     * unless {@code recordCount} such memories are large. Any thread may call this.
     */
    public long estimateMaxRecordBytes(int slot, byte[] namespaceName, long recordCount) {
        int slotBytes = getMaxRecordBytes(slot);
        if (slotBytes * recordCount <= MAX_COARSE_ESTIMATE_BYTES) {
            return slotBytes;
        }
        NamespaceTable namespaces = store.getNamespaces();
        long nameHash = namespaces.hashName(namespaceName);
        NamespaceShard shard = namespaces.getShardByHash(nameHash);
        // A batch of updates to large memories can hold the lock for tens of milliseconds.
        if (!shard.tryLockRead()) {
            return slotBytes;
        }
        try {
            long namespace = store.isClosed() ? NULL : namespaces.findNamespace(namespaceName, nameHash);
            return namespace == NULL ? 0 : Namespace.getMaxRecordBytes(namespace);
        } finally {
            shard.unlockRead();
        }
    }

    /** Must accompany each {@link MemoryStore#putRecord}. The namespace is in the CPU's cache, and usually saves the access to its slot. */
    public void raiseMaxRecordBytes(int slot, long namespace, long record) {
        int recordBytes = MemoryRecord.getLogicalBytes(record);
        if (Namespace.raiseMaxRecordBytes(namespace, recordBytes) && recordBytes > getMaxRecordBytes(slot)) {
            maxRecordBytes.set(slot / EngineState.PARTITION_COUNT, recordBytes);
        }
    }

    private int getMaxRecordBytes(int slot) {
        return maxRecordBytes.get(slot / EngineState.PARTITION_COUNT);
    }
}
