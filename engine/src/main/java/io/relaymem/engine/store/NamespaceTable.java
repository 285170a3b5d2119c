package io.relaymem.engine.store;

import com.dynatrace.hash4j.hashing.Hasher64;
import io.relaymem.engine.offheap.Allocator;
import io.relaymem.engine.offheap.HashIndex;
import java.util.Arrays;
import java.util.function.LongConsumer;

/** Maps names to namespaces. It is partitioned into shards, each with one lock for its table and its namespaces. */
public final class NamespaceTable {
    /** One bit of {@link #lockedShards} for each shard. */
    public static final int SHARD_COUNT = Long.SIZE;

    /** Selects hash bits that {@link HashIndex} uses neither for the directory nor for the slot. */
    private static final int SHARD_HASH_SHIFT = 24;

    private final Shard[] shards = new Shard[SHARD_COUNT];
    private final NamespaceTree[] trees = new NamespaceTree[SHARD_COUNT];
    private final NamespaceChanges changes = new NamespaceChanges();
    private final Allocator allocator;
    private final HashIndex names;
    private final long tables;
    private long lockedShards;

    NamespaceTable(Allocator allocator, Hasher64 tableHasher) {
        this.allocator = allocator;
        this.names = new HashIndex(allocator, tableHasher, Namespace.NAME, Namespace::getNameLength);
        this.tables = allocator.allocateZeroed(SHARD_COUNT * HashIndex.HEADER_BYTES);
        Arrays.setAll(shards, _ -> new Shard());
        Arrays.setAll(trees, _ -> new NamespaceTree());
    }

    public long hashName(byte[] name) {
        return names.hashKey(name);
    }

    public Shard getShardByHash(long nameHash) {
        return shards[getShardIndex(nameHash)];
    }

    /** Returns the namespace, or null. Any thread but the writer must hold the shard's read lock. */
    public long findNamespace(byte[] name, long nameHash) {
        return names.findItem(getTableByHash(nameHash), name, nameHash);
    }

    public NamespaceChanges getChanges() {
        return changes;
    }

    public Shard getShard(int shardIndex) {
        return shards[shardIndex];
    }

    public NamespaceTree getTree(int shardIndex) {
        return trees[shardIndex];
    }

    Shard getShardOf(long namespace) {
        return shards[Namespace.getShardIndex(namespace)];
    }

    public long getTable(int shardIndex) {
        return tables + (long) shardIndex * HashIndex.HEADER_BYTES;
    }

    long getTableByHash(long nameHash) {
        return getTable(getShardIndex(nameHash));
    }

    long addNamespace(byte[] name, int captureId) {
        int shardIndex = getShardIndex(hashName(name));
        long namespace = Namespace.create(allocator, name, shardIndex, captureId);
        insertNamespace(namespace);
        return namespace;
    }

    void insertNamespace(long namespace) {
        lockShardOf(namespace);
        trees[Namespace.getShardIndex(namespace)].addNamespace(namespace);
        names.addItem(getTable(Namespace.getShardIndex(namespace)), namespace);
    }

    /** Passes all namespaces to {@code visitor} and frees the hash tables. This table must not be used again. */
    void drainNamespaces(LongConsumer visitor) {
        for (int shardIndex = 0; shardIndex < SHARD_COUNT; shardIndex++) {
            long cursor = 0;
            do {
                cursor = HashIndex.visitSegment(getTable(shardIndex), cursor, visitor);
            } while (cursor != 0);
            names.freeTable(getTable(shardIndex));
        }
    }

    void removeNamespace(long namespace) {
        trees[Namespace.getShardIndex(namespace)].removeNamespace(namespace);
        names.removeItem(getTable(Namespace.getShardIndex(namespace)), namespace);
    }

    /** Takes the write lock, unless it is held already, until {@link #unlockShards}. */
    void lockShardOf(long namespace) {
        lockShards(1L << Namespace.getShardIndex(namespace));
    }

    /** Like {@link #lockShardOf}, for each shard that has a bit in {@code shardMask}. */
    void lockShards(long shardMask) {
        for (long missing = shardMask & ~lockedShards; missing != 0; missing &= missing - 1) {
            shards[Long.numberOfTrailingZeros(missing)].lockWrite();
        }
        lockedShards |= shardMask;
    }

    void unlockShards() {
        for (; lockedShards != 0; lockedShards &= lockedShards - 1) {
            shards[Long.numberOfTrailingZeros(lockedShards)].unlockWrite();
        }
    }

    void waitUntilUnused() {
        for (Shard shard : shards) {
            shard.waitUntilUnused();
        }
    }

    static int getShardIndex(long nameHash) {
        return (int) (nameHash >>> SHARD_HASH_SHIFT) & (SHARD_COUNT - 1);
    }
}
