package io.relaymem.engine.store;

import com.dynatrace.hash4j.hashing.Hasher64;
import io.relaymem.engine.offheap.Allocator;
import io.relaymem.engine.offheap.ByteKeyIndex;
import io.relaymem.engine.offheap.HashIndex;
import java.util.Arrays;

/** Maps the names of one partition to namespaces. It is divided into shards, each with one lock for its table and its namespaces. */
public final class NamespaceTable {
    /** One bit of {@link #lockedShards} for each shard. */
    public static final int SHARD_COUNT = 8;

    /** Selects hash bits that {@link HashIndex} uses neither for the directory nor for the slot. */
    private static final int SHARD_HASH_SHIFT = 24;

    private final NamespaceShard[] shards = new NamespaceShard[SHARD_COUNT];
    private final NamespaceTree[] trees = new NamespaceTree[SHARD_COUNT];
    private final NamespaceChanges changes;
    private final Allocator allocator;
    private final ByteKeyIndex names;
    private final long tables;
    private long lockedShards;

    NamespaceTable(Allocator allocator, Hasher64 tableHasher, NamespaceChanges changes) {
        this.changes = changes;
        this.allocator = allocator;
        this.names = new ByteKeyIndex(allocator, tableHasher, Namespace.NAME, Namespace.NAME_LENGTH);
        this.tables = allocator.allocateZeroed(SHARD_COUNT * HashIndex.HEADER_BYTES);
        Arrays.setAll(shards, _ -> new NamespaceShard());
        Arrays.setAll(trees, _ -> new NamespaceTree());
    }

    public long hashName(byte[] name) {
        return names.hashKey(name);
    }

    public NamespaceShard getShardByHash(long nameHash) {
        return shards[getShardIndex(nameHash)];
    }

    /** Returns the namespace, or null. Any thread but the writer must hold the shard's read lock. */
    public long findNamespace(byte[] name, long nameHash) {
        return names.findItem(getTableByHash(nameHash), name, nameHash);
    }

    public NamespaceChanges getChanges() {
        return changes;
    }

    public NamespaceShard getShard(int shardIndex) {
        return shards[shardIndex];
    }

    /** A writer whose steps follow each other closely skips one for such a reader, which could otherwise miss every gap. */
    public boolean hasBlockedReader() {
        for (NamespaceShard shard : shards) {
            if (shard.hasBlockedReader()) {
                return true;
            }
        }
        return false;
    }

    /** Returns whether the writer has an unpublished change in the shard of {@code namespace}. */
    public boolean isShardLocked(long namespace) {
        return (lockedShards & (1L << Namespace.getShardIndex(namespace))) != 0;
    }

    /** Sets the result of {@link NamespaceShard#isIncomplete}. Like any change, it holds the write lock until it is published. */
    public void setIncomplete(long namespace, boolean isIncomplete) {
        lockShardOf(namespace);
        getShardOf(namespace).setIncomplete(namespace, isIncomplete);
    }

    public NamespaceTree getTree(int shardIndex) {
        return trees[shardIndex];
    }

    public NamespaceShard getShardOf(long namespace) {
        return shards[Namespace.getShardIndex(namespace)];
    }

    public long getTable(int shardIndex) {
        return tables + (long) shardIndex * HashIndex.HEADER_BYTES;
    }

    NamespaceTree getTreeByHash(long nameHash) {
        return trees[getShardIndex(nameHash)];
    }

    long getTableByHash(long nameHash) {
        return getTable(getShardIndex(nameHash));
    }

    long addNamespace(byte[] name, int captureId) {
        int shardIndex = getShardIndex(hashName(name));
        long namespace = Namespace.create(allocator, name, shardIndex, captureId);

        lockShardOf(namespace);
        trees[shardIndex].addNamespace(namespace);
        names.addItem(getTable(shardIndex), namespace);
        return namespace;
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

    /** Like {@link #lockShardOf}, for every shard. */
    public void lockAllShards() {
        lockShards(-1L >>> (Long.SIZE - SHARD_COUNT));
    }

    void unlockShards() {
        for (; lockedShards != 0; lockedShards &= lockedShards - 1) {
            shards[Long.numberOfTrailingZeros(lockedShards)].unlockWrite();
        }
    }

    void waitUntilUnused() {
        for (NamespaceShard shard : shards) {
            shard.waitUntilUnused();
        }
    }

    private static int getShardIndex(long nameHash) {
        return (int) (nameHash >>> SHARD_HASH_SHIFT) & (SHARD_COUNT - 1);
    }
}
