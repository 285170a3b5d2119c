package io.relaymem.engine.store;

import it.unimi.dsi.fastutil.longs.LongArrayList;
import org.jspecify.annotations.Nullable;

/**
 * Keeps a namespace's state at one index readable while its reader does not hold the shard's lock. That state consists
 * of the namespace's current records up to that version, and the records that the writer has removed since, which it
 * adds to the pin instead of freeing them.
 */
public final class Pin {
    private final NamespaceShard shard;
    private final long namespace;
    private final long index;
    private final long expiryTimeMs;
    private final LongArrayList removedRecords = new LongArrayList();

    /** The first record that a slot move added after the index, although its version is lower. The shard's lock guards it. */
    private @Nullable RecordKey endKey;

    private @Nullable RecordKey firstImportedKey;

    Pin(NamespaceShard shard, long namespace, long index, long expiryTimeMs) {
        this.shard = shard;
        this.namespace = namespace;
        this.index = index;
        this.expiryTimeMs = expiryTimeMs;
    }

    public NamespaceShard getShard() {
        return shard;
    }

    public long getNamespace() {
        return namespace;
    }

    public long getIndex() {
        return index;
    }

    /** Returns the namespace's {@link MemoryStore#getExpiryTimeMs} at the index. The pin retains expired records too. */
    public long getExpiryTimeMs() {
        return expiryTimeMs;
    }

    /** Returns the removed records, in order of removal. Reading the list requires the shard's lock. */
    public LongArrayList getRemovedRecords() {
        return removedRecords;
    }

    /** Returns the key that follows the pinned records. It requires the shard's lock. */
    public RecordKey getEndKey() {
        return endKey == null ? RecordKey.after(index) : endKey;
    }

    /** Returns the key of the first record that a snapshot at {@code baseIndex} lacks. Only for the pin of a capture. */
    public RecordKey getFirstKeyAfter(long baseIndex) {
        return firstImportedKey != null && firstImportedKey.version() <= baseIndex
                ? firstImportedKey
                : RecordKey.after(baseIndex);
    }

    void setFirstImportedKey(@Nullable RecordKey key) {
        firstImportedKey = key;
    }

    void excludeFrom(RecordKey key) {
        if (endKey == null && key.version() <= index) {
            endKey = key;
        }
    }

    void retainIfVisible(long record) {
        if (MemoryRecord.getVersion(record) <= index && (endKey == null || endKey.follows(record))) {
            MemoryRecord.retain(record);
            removedRecords.add(record);
        }
    }
}
