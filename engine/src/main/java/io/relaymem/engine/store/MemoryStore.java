package io.relaymem.engine.store;

import static io.relaymem.engine.offheap.NativeMemory.NULL;

import com.dynatrace.hash4j.hashing.Hasher64;
import io.relaymem.engine.offheap.Allocator;
import io.relaymem.engine.offheap.ByteLog;
import java.util.concurrent.atomic.AtomicLong;
import org.jspecify.annotations.Nullable;

/**
 * All memories of a node, for one writer thread and any number of readers.
 *
 * <p>Each change takes its shard's write lock and keeps it until {@link #publishIndex}. A reader that holds a shard's
 * read lock therefore sees the shard's namespaces exactly as they are at {@link #getAppliedIndex}.
 */
public final class MemoryStore {
    /** The deletion log may reach this size plus a 32nd of the logical bytes. Beyond that, a full snapshot follows. */
    private static final long MIN_DELETION_LOG_BYTES = 16 << 10;

    private final Allocator recordAllocator;
    private final Compactor compactor;
    private final NamespaceTable namespaces;
    private final RecordIndexes indexes;
    private final Reclaimer reclaimer;
    private final ByteLog deletions;
    private final AtomicLong appliedIndex = new AtomicLong();
    private volatile boolean closed;
    private @Nullable StoreCapture capture;
    private int captureId;
    private long namespaceCount;
    private long memoryCount;
    private long logicalBytes;
    private long insertedBytes;
    private long digest;

    MemoryStore(Allocator indexAllocator, Allocator recordAllocator, Hasher64 tableHasher, int dimension) {
        this.recordAllocator = recordAllocator;
        this.namespaces = new NamespaceTable(indexAllocator, tableHasher);
        this.indexes = RecordIndexes.create(indexAllocator, tableHasher, dimension);
        this.reclaimer = new Reclaimer(indexAllocator, recordAllocator, indexes);
        this.compactor = new Compactor(recordAllocator, namespaces, indexes);
        this.deletions = new ByteLog(indexAllocator);
    }

    public NamespaceTable getNamespaces() {
        return namespaces;
    }

    public VectorIndex getVectorIndex() {
        return indexes.vectors();
    }

    /** Returns the recent deletions, in the format of {@link DeletionLog}. */
    public ByteLog getDeletions() {
        return deletions;
    }

    public long getAppliedIndex() {
        return appliedIndex.get();
    }

    /** A reader must check this after it takes a read lock, unless it holds a pin. */
    public boolean isClosed() {
        return closed;
    }

    public long getNamespaceCount() {
        return namespaceCount;
    }

    public long getMemoryCount() {
        return memoryCount;
    }

    public long getLogicalBytes() {
        return logicalBytes;
    }

    /** Returns the logical size of all records ever inserted. */
    public long getInsertedBytes() {
        return insertedBytes;
    }

    /** Returns the namespace, or null. Only for the writer thread. */
    public long findNamespace(byte[] name) {
        return namespaces.findNamespace(name, namespaces.hashName(name));
    }

    /** Returns the record, or null if it is absent or {@code namespace} is null. */
    public long findRecord(long namespace, byte[] id) {
        return namespace == NULL ? NULL : indexes.ids().findItem(Namespace.getIdTable(namespace), id);
    }

    /** Pins a namespace that has not changed since {@code index}. The caller holds the shard's lock. */
    public Pin pinNamespace(long namespace, long index) {
        Pin pin = new Pin(namespaces.getShardOf(namespace), namespace, index);
        pin.getShard().addPin(pin);
        return pin;
    }

    /** Releases a pin. The caller holds no lock. */
    public void releasePin(Pin pin) {
        pin.getShard().lockRead();
        try {
            if (pin.getShard().removePin(pin) && Namespace.isDropped(pin.getNamespace())) {
                reclaimer.addNamespace(pin.getNamespace());
            }
            reclaimer.addRecords(pin.getRemovedRecords());
        } finally {
            pin.getShard().unlockRead();
        }
    }

    public long createNamespace(byte[] name) {
        long namespace = namespaces.addNamespace(name, captureId);
        namespaces.getChanges().publishChange(namespace, /* isCreation= */ true, getAppliedIndex());
        namespaceCount++;
        logicalBytes += Namespace.getLogicalBytes(namespace);
        return namespace;
    }

    /** Inserts a record that sorts last in its namespace, in place of {@code replacedRecord} unless that is null. */
    public void putRecord(long namespace, long record, long replacedRecord) {
        changeRecord(namespace, replacedRecord, record);
        insertedBytes += MemoryRecord.getLogicalBytes(record);
    }

    /** Deletes a memory. {@link #dropIfEmpty} must follow the entry's last change to the namespace. */
    public void deleteRecord(long namespace, long record) {
        logDeletion(namespace, MemoryRecord.getIdAddress(record), MemoryRecord.getIdLength(record));
        changeRecord(namespace, record, NULL);
    }

    /** Deletes all memories of a namespace, without visiting them. */
    public void deleteNamespace(long namespace) {
        logDeletion(namespace, NULL, 0);
        dropNamespace(namespace);
    }

    public void dropIfEmpty(long namespace) {
        if (Namespace.getMemoryCount(namespace) == 0) {
            dropNamespace(namespace);
        }
    }

    public long getNextExpiryMs() {
        long namespace = indexes.expiries().getFirstNamespace();
        return namespace == NULL
                ? MemoryRecord.NO_EXPIRY
                : MemoryRecord.getExpiresAtMs(indexes.expiries().getFirstRecord(namespace));
    }

    /** Deletes up to {@code maxCount} memories that expire at or before {@code timestampMs}, earliest first. */
    public void deleteExpired(long timestampMs, int maxCount) {
        for (int count = 0; count < maxCount; count++) {
            long namespace = indexes.expiries().getFirstNamespace();
            if (namespace == NULL || getNextExpiryMs() > timestampMs) {
                return;
            }
            deleteRecord(namespace, indexes.expiries().getFirstRecord(namespace));
            dropIfEmpty(namespace);
        }
    }

    /** Makes all changes since the last call visible atomically, as the state at {@code index}. */
    public void publishIndex(long index) {
        appliedIndex.setRelease(index);
        namespaces.unlockShards();
    }

    /** Frees up to about {@code byteCount} bytes that forget-all, released pins or the deletion log left behind. */
    public void reclaimBytes(long byteCount) {
        reclaimer.reclaimBytes(byteCount);
        deletions.freeDiscardedPages(byteCount);
    }

    /** Defragments memory if a write of {@code byteCount} bytes calls for it. Records that are not pinned may move. */
    public void compactForWrite(int byteCount) {
        compactor.compactForWrite(byteCount);
    }

    /** Captures the state at the applied index in constant time. One capture can be open at a time. */
    public StoreCapture beginCapture() {
        capture = new StoreCapture(this, ++captureId, getAppliedIndex());
        return capture;
    }

    /** Ends the capture, whose reader must have stopped. */
    public void endCapture() {
        if (capture != null) {
            capture.releaseAllPins();
            capture = null;
        }
    }

    long hashId(byte[] id) {
        return indexes.ids().hashKey(id);
    }

    long getDigest() {
        return digest;
    }

    /** Takes over the namespaces of {@code other}, which this store lacks. Neither store has had a reader. */
    void adoptNamespaces(MemoryStore other) {
        other.deletions.discardBefore(other.deletions.getTailOffset());
        other.reclaimBytes(Long.MAX_VALUE);
        other.namespaces.drainNamespaces(namespace -> {
            namespaces.insertNamespace(namespace);
            indexes.expiries().addNamespace(namespace);
        });
        namespaceCount += other.namespaceCount;
        memoryCount += other.memoryCount;
        logicalBytes += other.logicalBytes;
        insertedBytes += other.insertedBytes;
        digest += other.digest;
    }

    /** Refuses new readers and waits for the current ones. */
    void close() {
        closed = true;
        namespaces.unlockShards();
        endCapture();
        namespaces.waitUntilUnused();
    }

    private void changeRecord(long namespace, long removedRecord, long addedRecord) {
        prepareChange(namespace);
        long previousDigest = Namespace.getDigest(namespace);
        long previousBytes = Namespace.getLogicalBytes(namespace);
        int previousCount = Namespace.getMemoryCount(namespace);
        if (removedRecord != NULL) {
            indexes.removeRecord(namespace, removedRecord);
            for (Pin pin : namespaces.getShardOf(namespace).getPins(namespace)) {
                pin.retainIfVisible(removedRecord);
            }
            MemoryRecord.release(recordAllocator, removedRecord);
        }
        if (addedRecord != NULL) {
            indexes.addRecord(namespace, addedRecord);
        }
        digest += Namespace.getDigest(namespace) - previousDigest;
        logicalBytes += Namespace.getLogicalBytes(namespace) - previousBytes;
        memoryCount += Namespace.getMemoryCount(namespace) - previousCount;
    }

    private void dropNamespace(long namespace) {
        prepareChange(namespace);
        namespaces.removeNamespace(namespace);
        indexes.expiries().removeNamespace(namespace);
        Namespace.markDropped(namespace);
        namespaces.getChanges().publishChange(namespace, /* isCreation= */ false, getAppliedIndex());
        namespaceCount--;
        digest -= Namespace.getDigest(namespace);
        logicalBytes -= Namespace.getLogicalBytes(namespace);
        memoryCount -= Namespace.getMemoryCount(namespace);
        if (namespaces.getShardOf(namespace).getPins(namespace).isEmpty()) {
            reclaimer.addNamespace(namespace);
        }
    }

    private void prepareChange(long namespace) {
        namespaces.lockShardOf(namespace);
        if (capture != null) {
            capture.pinIfNeeded(namespace);
        }
    }

    private void logDeletion(long namespace, long idAddress, int idLength) {
        DeletionLog.appendDeletion(deletions, namespace, idAddress, idLength);
        if (deletions.getByteCount() > MIN_DELETION_LOG_BYTES + logicalBytes / 32) {
            deletions.discardBefore(deletions.getTailOffset());
        }
    }
}
