package io.relaymem.engine.store;

import it.unimi.dsi.fastutil.longs.LongArrayList;

/**
 * Keeps a namespace's state at one index readable while its reader does not hold the shard's lock. That state consists
 * of the namespace's current records up to that version, and the records that the writer has removed since, which it
 * adds to the pin instead of freeing them.
 */
public final class Pin {
    private final Shard shard;
    private final long namespace;
    private final long index;
    private final long expiryTimeMs;
    private final LongArrayList removedRecords = new LongArrayList();

    Pin(Shard shard, long namespace, long index, long expiryTimeMs) {
        this.shard = shard;
        this.namespace = namespace;
        this.index = index;
        this.expiryTimeMs = expiryTimeMs;
    }

    public Shard getShard() {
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

    void retainIfVisible(long record) {
        if (MemoryRecord.getVersion(record) <= index) {
            MemoryRecord.retain(record);
            removedRecords.add(record);
        }
    }
}
