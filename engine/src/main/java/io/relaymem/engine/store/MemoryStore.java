package io.relaymem.engine.store;

import static io.relaymem.engine.offheap.NativeMemory.NULL;

import com.dynatrace.hash4j.hashing.Hasher64;
import io.relaymem.engine.approximate.ApproximateIndexes;
import io.relaymem.engine.keyword.KeywordIndexes;
import io.relaymem.engine.offheap.Allocator;
import io.relaymem.engine.offheap.ByteLog;
import java.util.List;
import java.util.concurrent.atomic.AtomicReference;
import org.jspecify.annotations.Nullable;

/**
 * The memories of one partition, for one writer at a time and any number of readers.
 *
 * <p>Each change takes its shard's write lock and keeps it until {@link #publishChanges}. A reader that holds a shard's
 * read lock therefore sees the shard's namespaces exactly as they are at the partition's applied index. The store's
 * totals exclude what has expired, although that stays in the indexes until {@link #freeGarbage} removes it.
 */
public final class MemoryStore {
    /** A check of the deletion logs' size reads all partitions, so it follows only this much growth. */
    private static final int DELETION_CHECK_INTERVAL_BYTES = 1 << 10;

    private final EngineState state;
    private final int partition;

    /** It holds nothing but records, so that the {@link Compactor} can move any of its blocks. */
    private final Allocator recordAllocator;

    private final Compactor compactor;
    private final NamespaceTable namespaces;
    private final RecordIndexes indexes;
    private final Reclaimer reclaimer;
    private final ExpiryAccounting expiryAccounting;
    private final Expirer expirer;
    private final ExpiredRecords expiredRecords;
    private final ByteLog deletions;
    private final DroppedVersions droppedVersions = new DroppedVersions();
    private final SlotTotals slotTotals;
    private final RecordSizeBounds recordSizeBounds = new RecordSizeBounds(this);
    private final ImportedRecords importedRecords = new ImportedRecords();
    private final AtomicReference<@Nullable ChangeListener> changeListener = new AtomicReference<>();

    private volatile @Nullable NamespaceShard largeWriteShard;
    private volatile boolean closed;
    private @Nullable StoreCapture capture;
    private int captureId;
    private long checkedDeletionOffset;
    private long namespaceCount;
    private long memoryCount;
    private long expiringCount;
    private long tagCount;
    private long expiredRecordCount;
    private long logicalBytes;
    private long insertedBytes;
    private long digest;

    MemoryStore(EngineState state, int partition, Hasher64 tableHasher) {
        Allocator indexAllocator = state.createAllocator();
        this.state = state;
        this.partition = partition;
        this.recordAllocator = state.createAllocator();
        this.namespaces = new NamespaceTable(indexAllocator, tableHasher, new NamespaceChanges(state::getAppliedIndex));
        this.indexes = RecordIndexes.create(indexAllocator, tableHasher, state);
        this.expiryAccounting =
                ExpiryAccounting.create(indexAllocator, partition, state.getSignals(), state.getQuotas());
        this.reclaimer = new Reclaimer(indexAllocator, recordAllocator, indexes, expiryAccounting);
        this.compactor = new Compactor(recordAllocator, namespaces, indexes, expiryAccounting);
        this.expirer = new Expirer(this, expiryAccounting);
        this.expiredRecords = new ExpiredRecords(this, expiryAccounting.schedule());
        this.deletions = new ByteLog(indexAllocator);
        this.slotTotals = new SlotTotals(partition);
    }

    public RecordSizeBounds getRecordSizeBounds() {
        return recordSizeBounds;
    }

    public DroppedVersions getDroppedVersions() {
        return droppedVersions;
    }

    /** Returns a seeded 64-bit hash that identifies the memory {@code id} within this store. */
    public long computeMemoryKey(long namespace, byte[] id) {
        return computeMemoryKey(namespace, hashId(id));
    }

    private static long computeMemoryKey(long namespace, long idHash) {
        return idHash ^ namespace;
    }

    /** Must precede a write's {@link #putRecord} of {@code record}. */
    public void saveDroppedVersion(long namespace, long idHash, long record, long replacedRecord) {
        long version = replacedRecord == NULL
                ? VersionHistory.ABSENT
                : VersionHistory.findDroppedVersion(replacedRecord, record);
        if (version != VersionHistory.ABSENT) {
            droppedVersions.addVersion(computeMemoryKey(namespace, idHash), version, MemoryRecord.getVersion(record));
        }
    }

    public SlotTotals getSlotTotals() {
        return slotTotals;
    }

    /** Returns the holder of the one listener, which the writer sets and any thread may clear. */
    public AtomicReference<@Nullable ChangeListener> getChangeListener() {
        return changeListener;
    }

    /** Precedes the {@link #putRecord} of records from {@code firstKey} on whose versions are below the applied index. */
    void prepareImport(long namespace, RecordKey firstKey) {
        prepareChange(namespace);
        namespaces.getShardOf(namespace).getPins(namespace).forEach(pin -> pin.excludeFrom(firstKey));
        importedRecords.addKey(namespace, firstKey);
    }

    ImportedRecords getImportedRecords() {
        return importedRecords;
    }

    public NamespaceTable getNamespaces() {
        return namespaces;
    }

    public Expirer getExpirer() {
        return expirer;
    }

    public Postings getPostings() {
        return indexes.postings();
    }

    /** Has the postings of a field built along with the freeing of garbage. The caller is the writer or has the lock. */
    public void requestPostings(long namespace, String fieldName, Postings.TermReader reader) {
        if (indexes.postings().addField(namespace, fieldName, reader)) {
            state.getSignals().setGarbage(partition, true);
        }
    }

    public KeywordIndexes getKeywordIndexes() {
        return indexes.keywords();
    }

    public ApproximateIndexes getApproximateIndexes() {
        return state.getApproximateIndexes();
    }

    public VectorIndex getVectorIndex() {
        return indexes.vectors();
    }

    /** Returns the recent deletions, in the format of {@link DeletionLog}. */
    public ByteLog getDeletions() {
        return deletions;
    }

    public int getPartition() {
        return partition;
    }

    public Allocator getRecordAllocator() {
        return recordAllocator;
    }

    /** Returns the shard in which a write may delay readers for milliseconds, or null. Any thread may call this. */
    public @Nullable NamespaceShard getLargeWriteShard() {
        return largeWriteShard;
    }

    public void beginLargeWrite(byte[] namespaceName) {
        largeWriteShard = namespaces.getShardByHash(namespaces.hashName(namespaceName));
    }

    public void endLargeWrite() {
        largeWriteShard = null;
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

    /** Returns how many expired records the namespaces still store. It differs between replicas. */
    public long getExpiredRecordCount() {
        return expiredRecordCount;
    }

    public long getLogicalBytes() {
        return logicalBytes;
    }

    /** Returns the {@link Overhead#computeExcess} of the memories that have not expired. */
    public long getOverheadExcess() {
        return Overhead.computeExcess(logicalBytes, memoryCount, expiringCount, tagCount, namespaceCount);
    }

    /** Returns the logical size of all records ever inserted. */
    public long getInsertedBytes() {
        return insertedBytes;
    }

    /** Returns the namespace, even if it has expired, or null. Only for the writer thread. */
    public long findNamespace(byte[] name) {
        return namespaces.findNamespace(name, namespaces.hashName(name));
    }

    /** Returns the namespace, or null if it has no memory. The caller holds the shard's lock. */
    public long findUnexpiredNamespace(byte[] name, long nameHash) {
        long namespace = namespaces.findNamespace(name, nameHash);
        return namespace == NULL || Expiry.isNamespaceExpired(namespace, expirer.getSlotTimes()) ? NULL : namespace;
    }

    /** Returns the record, or null if it is absent or expired, or if {@code namespace} is null. */
    public long findRecord(long namespace, byte[] id) {
        return findRecord(namespace, id, hashId(id));
    }

    /** Like {@link #findRecord(long, byte[])}, for a caller that has the result of {@link #hashId}. */
    public long findRecord(long namespace, byte[] id, long idHash) {
        long record = namespace == NULL ? NULL : indexes.ids().findItem(Namespace.getIdTable(namespace), id, idHash);
        return record == NULL || isExpired(namespace, record) ? NULL : record;
    }

    /** Returns the time up to which the namespace's records have expired, or {@link Expiry#NOTHING_EXPIRED}. */
    public long getExpiryTimeMs(long namespace) {
        return Expiry.getExpiryTimeMs(namespace, expirer.getSlotTimes());
    }

    public boolean isExpired(long namespace, long record) {
        return Expiry.isRecordExpired(record, getExpiryTimeMs(namespace));
    }

    public int countExpiredRecords(long namespace) {
        return ExpiryAccounting.countExpiredRecords(namespace, getExpiryTimeMs(namespace));
    }

    /** Returns the number of the namespace's records that have not expired. */
    public int countMemories(long namespace) {
        return Namespace.getMemoryCount(namespace) - countExpiredRecords(namespace);
    }

    /** Returns the logical size of the namespace's name and of its records that have not expired. */
    public long countBytes(long namespace) {
        return Namespace.getLogicalBytes(namespace)
                - ExpiryAccounting.sumExpiredRecords(namespace, getExpiryTimeMs(namespace))
                        .logicalBytes();
    }

    /** Pins a namespace that has not changed since {@code index}. The caller holds the shard's lock. */
    public Pin pinNamespace(long namespace, long index) {
        return pinNamespace(namespace, index, expirer.getSlotTimes());
    }

    /** Pins a namespace that only expiry entries have changed since {@code index}, at which {@code times} held. */
    Pin pinNamespace(long namespace, long index, SlotTimes times) {
        Pin pin = new Pin(namespaces.getShardOf(namespace), namespace, index, Expiry.getExpiryTimeMs(namespace, times));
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
            if (reclaimer.hasGarbage()) {
                state.getSignals().setGarbage(partition, true);
            }
        } finally {
            pin.getShard().unlockRead();
        }
    }

    public long createNamespace(byte[] name) {
        long namespace = namespaces.addNamespace(name, captureId);
        namespaces.getChanges().publishChange(namespace, /* isCreation= */ true);
        notifyReset(namespace);
        addTotals(namespace, Totals.ofName(namespace));
        return namespace;
    }

    /** Inserts a record that sorts last in its namespace, in place of {@code replacedRecord} from {@link #findRecord}. */
    public void putRecord(long namespace, long record, long replacedRecord, long idHash) {
        long storedRecord = replacedRecord == NULL && getExpiryTimeMs(namespace) != Expiry.NOTHING_EXPIRED
                ? indexes.ids().findItem(Namespace.getIdTable(namespace), MemoryRecord.copyId(record), idHash)
                : replacedRecord;
        prepareChange(namespace);
        if (storedRecord != NULL) {
            removeRecord(namespace, storedRecord, idHash);
        }
        addRecord(namespace, record, idHash);
    }

    /** Deletes a memory. {@link #finishChanges} must follow the entry's last change to the namespace. */
    public void deleteRecord(long namespace, long record) {
        deleteRecord(namespace, record, hashId(record));
    }

    /** Like {@link #deleteRecord(long, long)}, for a caller that has the result of {@link #hashId}. */
    public void deleteRecord(long namespace, long record, long idHash) {
        logDeletion(namespace, MemoryRecord.getIdAddress(record), MemoryRecord.getIdLength(record));
        prepareChange(namespace);
        ChangeListener listener = changeListener.get();
        if (listener != null) {
            listener.onRecordDeleted(namespace, record);
        }
        removeRecord(namespace, record, idHash);
    }

    /** Deletes all memories of a namespace, without visiting them. */
    public void deleteNamespace(long namespace) {
        logDeletion(namespace, NULL, 0);
        dropNamespace(namespace);
    }

    /** Ends a series of changes: drops the namespace if it has no memory, and otherwise schedules its expiry. */
    public void finishChanges(long namespace) {
        if (Namespace.getMemoryCount(namespace) == 0) {
            dropNamespace(namespace);
        } else if (countMemories(namespace) == 0) {
            deleteNamespace(namespace);
        } else if (Namespace.getExpiryHeader(namespace) != NULL) {
            long previousExpiryMs = Expiry.getNamespaceExpiryMs(namespace);
            expiryAccounting.finishChanges(namespace, getExpiryTimeMs(namespace));
            if (Expiry.getNamespaceExpiryMs(namespace) != previousExpiryMs) {
                namespaces.getTree(Namespace.getShardIndex(namespace)).updateExpiry(namespace);
            }
        }
    }

    /** Makes all changes since the last call visible atomically. */
    public void publishChanges() {
        namespaces.unlockShards();
    }

    /** Frees up to about {@code byteCount} bytes that forget-all, released pins or the deletion log left behind. */
    public void reclaimBytes(long byteCount) {
        reclaimer.reclaimBytes(byteCount);
        deletions.freeDiscardedPages(byteCount);
    }

    /** Publishes whether the partition has anything to free. */
    public void signalGarbage() {
        boolean hasDiscardedPages =
                deletions.hasGarbage() || state.getRequestIds().hasGarbage(partition);
        state.getSignals().setGarbage(partition, hasDiscardedPages || expiredRecordCount > 0 || reclaimer.hasGarbage());
        // A reader may have released a pin after that check.
        if (reclaimer.hasGarbage() || indexes.postings().hasIncompleteField()) {
            state.getSignals().setGarbage(partition, true);
        }
    }

    /** Frees a few expired memories, then calls {@link #reclaimBytes}. No entry has an unpublished change. */
    public void freeGarbage(long reclaimedBytes) {
        var _ = expiredRecords.freeBatch();
        indexes.postings().buildStep(Postings.RECORDS_PER_IDLE_STEP);
        reclaimBytes(reclaimedBytes);
    }

    /** Like {@link #freeGarbage}, for about {@code expiredBytes} of expired memories. It precedes an entry's changes. */
    public void freeGarbageForWrite(long expiredBytes, long reclaimedBytes) {
        expiredRecords.freeForWrite(expiredBytes);
        indexes.postings().buildStep(Postings.RECORDS_PER_WRITE);
        reclaimBytes(reclaimedBytes);
    }

    /** Defragments memory if a write of {@code byteCount} bytes calls for it. Records that are not pinned may move. */
    public void compactForWrite(int byteCount) {
        compactor.compactForWrite(byteCount);
    }

    /** Captures the current state, which is that of {@code index}, in constant time. One capture can be open at a time. */
    public StoreCapture beginCapture(long index) {
        importedRecords.beginCapture();
        capture = new StoreCapture(this, ++captureId, index);
        return capture;
    }

    /** Records that a committed snapshot holds the captured state. */
    public void commitCapture() {
        importedRecords.commitCapture();
    }

    /** Ends the capture, whose reader must have stopped. */
    public void endCapture() {
        if (capture != null) {
            capture.releaseAllPins();
            capture = null;
        }
    }

    public long hashId(byte[] id) {
        return indexes.ids().hashKey(id);
    }

    public long hashId(long record) {
        return indexes.ids().hashItem(record);
    }

    public long getDigest() {
        return digest;
    }

    /** Refuses new readers and waits for the current ones. */
    void close() {
        closed = true;
        namespaces.unlockShards();
        endCapture();
        namespaces.waitUntilUnused();
    }

    /** Precedes every change to a namespace. */
    void prepareChange(long namespace) {
        namespaces.lockShardOf(namespace);
        if (capture != null) {
            capture.pinIfNeeded(namespace);
        }
    }

    /** Removes memories and namespaces from the totals that have just expired and are still stored. */
    void subtractExpired(Totals expired) {
        expiringCount -= expired.memoryCount();
        expiredRecordCount += expired.memoryCount();
        addTotals(expired.negate());
    }

    private void addTotals(long namespace, Totals change) {
        addTotals(change);
        state.getQuotas().countBytes(partition, namespace, change.logicalBytes());
    }

    private void addTotals(Totals change) {
        memoryCount += change.memoryCount();
        tagCount += change.tagCount();
        namespaceCount += change.namespaceCount();
        logicalBytes += change.logicalBytes();
        digest += change.digest();
    }

    private void addRecord(long namespace, long record, long idHash) {
        long previousDigest = Namespace.getDigest(namespace);
        indexes.addRecord(namespace, record, idHash);
        Totals totals = Totals.ofRecord(record, Namespace.getDigest(namespace) - previousDigest);
        addTotals(namespace, totals);
        slotTotals.addRecord(namespace, record, totals);
        ChangeListener listener = changeListener.get();
        if (listener != null) {
            listener.onRecordAdded(namespace, record);
        }
        insertedBytes += totals.logicalBytes();
        if (MemoryRecord.hasExpiry(record)) {
            expiringCount++;
            expiryAccounting.addRecord(namespace, record, totals, expirer.getSlotTimes());
        }
    }

    private void removeRecord(long namespace, long record, long idHash) {
        boolean isExpired = isExpired(namespace, record);
        long previousDigest = Namespace.getDigest(namespace);
        indexes.removeRecord(namespace, record, idHash);
        Totals change = Totals.ofRecord(record, previousDigest - Namespace.getDigest(namespace))
                .negate();
        slotTotals.addRecord(namespace, record, change);
        if (isExpired) {
            expiredRecordCount--;
        } else {
            addTotals(namespace, change);
        }
        if (MemoryRecord.hasExpiry(record)) {
            expiringCount -= isExpired ? 0 : 1;
            expiryAccounting.removeRecord(namespace, record, change);
        }
        List<Pin> pins = namespaces.getShardOf(namespace).getPins(namespace);
        for (int i = 0; i < pins.size(); i++) {
            pins.get(i).retainIfVisible(record);
        }
        MemoryRecord.release(recordAllocator, record);
    }

    private void dropNamespace(long namespace) {
        prepareChange(namespace);
        notifyReset(namespace);
        slotTotals.removeNamespace(namespace);
        importedRecords.removeNamespace(namespace);
        namespaces.removeNamespace(namespace);
        Namespace.markDropped(namespace);
        indexes.keywords().removeNamespace(namespace);
        state.getApproximateIndexes().removeNamespace(namespace);
        namespaces.getChanges().publishChange(namespace, /* isCreation= */ false);
        Totals expired = Totals.ZERO;
        if (Namespace.getExpiryHeader(namespace) != NULL) {
            expired = expiryAccounting.removeNamespace(namespace, expirer.getSlotTimes());
            expiringCount -= ExpiryHeader.getRecordCount(Namespace.getExpiryHeader(namespace)) - expired.memoryCount();
        }
        expiredRecordCount -= expired.memoryCount();
        addTotals(namespace, expired.minus(Totals.ofNamespace(namespace)));
        if (namespaces.getShardOf(namespace).getPins(namespace).isEmpty()) {
            reclaimer.addNamespace(namespace);
        }
    }

    private void notifyReset(long namespace) {
        ChangeListener listener = changeListener.get();
        if (listener != null) {
            listener.onNamespaceReset(namespace);
        }
    }

    private void logDeletion(long namespace, long idAddress, int idLength) {
        DeletionLog.appendDeletion(deletions, namespace, idAddress, idLength);
        if (deletions.getTailOffset() - checkedDeletionOffset < DELETION_CHECK_INTERVAL_BYTES) {
            return;
        }
        checkedDeletionOffset = deletions.getTailOffset();
        if (state.areDeletionLogsFull()) {
            deletions.discardBefore(deletions.getTailOffset());
        }
    }
}
