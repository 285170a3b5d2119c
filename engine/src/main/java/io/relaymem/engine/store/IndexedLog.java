package io.relaymem.engine.store;

import static io.relaymem.engine.offheap.NativeMemory.NULL;
import static io.relaymem.engine.offheap.NativeMemory.copyFromArray;
import static io.relaymem.engine.offheap.NativeMemory.hashBytes;

import io.relaymem.engine.format.StableHash;
import io.relaymem.engine.offheap.Allocator;
import io.relaymem.engine.offheap.ByteLog;
import io.relaymem.engine.offheap.FixedKeyIndex;
import io.relaymem.engine.offheap.HashIndex;
import io.relaymem.engine.offheap.Prefetcher;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.function.LongUnaryOperator;

/** A FIFO of fixed-size entries that start with their key, and its hash index. The bytes are the snapshot format. */
public final class IndexedLog {
    /** The restored entries whose cache misses in the hash table overlap. */
    private static final int RESTORE_BATCH_SIZE = 64;

    private final int entryBytes;
    private final ByteLog entries;
    private final FixedKeyIndex keys;
    private final long table;
    private long entryCount;
    private long digest;

    IndexedLog(Allocator allocator, long hashSeed, int keyBytes, int entryBytes) {
        this.entryBytes = entryBytes;
        entries = new ByteLog(allocator);
        keys = new FixedKeyIndex(allocator, hashSeed, keyBytes);
        table = allocator.allocateZeroed(HashIndex.HEADER_BYTES);
    }

    public ByteLog getEntries() {
        return entries;
    }

    /** Adds the remaining entries of a heap buffer, which start at {@code offset}, except those before the head. */
    public void restoreEntries(long offset, ByteBuffer input) {
        long skipped = entries.getTailOffset() - offset;
        if (skipped < 0 || input.remaining() % entryBytes != 0 || skipped % entryBytes != 0) {
            throw new IllegalArgumentException(input.remaining() + " bytes of request ids at offset " + offset
                    + " do not continue offset " + entries.getTailOffset());
        }
        int start = input.position() + (int) Math.min(skipped, input.remaining());
        for (int position = start; position < input.limit(); position += entryBytes) {
            copyFromArray(input.array(), input.arrayOffset() + position, appendEntry(), entryBytes);
        }
    }

    void indexRestoredEntries(Prefetcher prefetcher) {
        keys.presizeTable(table, entryCount);
        int batchBytes = RESTORE_BATCH_SIZE * entryBytes;
        for (ByteLog.Range range : entries.pinRanges(0)) {
            long end = range.address() + range.length();
            for (long start = range.address(); start < end; start += batchBytes) {
                indexEntries(start, Math.min(end, start + batchBytes), prefetcher);
            }
        }
        entries.unpinRanges();
    }

    /** Returns the highest {@code value} of an entry, or {@link Long#MIN_VALUE}. No snapshot is open. */
    long findMaximum(LongUnaryOperator value) {
        long maximum = Long.MIN_VALUE;
        for (ByteLog.Range range : entries.pinRanges(0)) {
            for (int offset = 0; offset < range.length(); offset += entryBytes) {
                maximum = Math.max(maximum, value.applyAsLong(range.address() + offset));
            }
        }
        entries.unpinRanges();
        return maximum;
    }

    /**
     * Pins the current entries. Until they are unpinned, any thread may run the result, which throws {@link
     * DamagedStateException} unless they match the current digest.
     */
    public Runnable createDigestCheck() {
        List<ByteLog.Range> ranges = entries.pinRanges(0);
        long expectedDigest = digest;
        return () -> {
            long actualDigest = 0;
            for (ByteLog.Range range : ranges) {
                for (int offset = 0; offset < range.length(); offset += entryBytes) {
                    actualDigest += hashBytes(StableHash.HASHER, range.address() + offset, entryBytes);
                }
            }
            DamagedStateException.requireDigest("request ids", actualDigest, expectedDigest);
        };
    }

    long getEntryCount() {
        return entryCount;
    }

    /** Returns the sum of the entries' hashes. */
    long getDigest() {
        return digest;
    }

    /** Returns the address of the entry, or null. */
    long findEntry(long keyPrefix, long keySuffix) {
        return entryCount == 0 ? NULL : keys.findItem(table, keyPrefix, keySuffix);
    }

    /** Returns an uninitialized entry, which the caller fills and passes to {@link #indexEntry}. */
    long appendEntry() {
        entryCount++;
        return entries.appendEntry(entryBytes);
    }

    void indexEntry(long entry) {
        keys.addItem(table, entry);
        digest += hashBytes(StableHash.HASHER, entry, entryBytes);
    }

    /** Runs {@code change}, which keeps the key, on an entry that no snapshot has included. */
    void updateEntry(long entry, Runnable change) {
        digest -= hashBytes(StableHash.HASHER, entry, entryBytes);
        change.run();
        digest += hashBytes(StableHash.HASHER, entry, entryBytes);
    }

    long getFirstEntry() {
        return entries.getHeadAddress();
    }

    void removeFirstEntry() {
        long entry = getFirstEntry();
        digest -= hashBytes(StableHash.HASHER, entry, entryBytes);
        keys.removeItem(table, entry);
        entries.discardBefore(entries.getHeadOffset() + entryBytes);
        entryCount--;
    }

    /** Queues the first read of {@link #prefetchAddition}. */
    void prefetchDirectory(long keyPrefix, Prefetcher prefetcher) {
        HashIndex.prefetchDirectory(table, keys.hashPrefix(keyPrefix), prefetcher);
    }

    void prefetchAddition(long keyPrefix, Prefetcher prefetcher) {
        HashIndex.prefetchSlots(table, keys.hashPrefix(keyPrefix), prefetcher);
    }

    private void indexEntries(long start, long end, Prefetcher prefetcher) {
        for (long entry = start; entry < end; entry += entryBytes) {
            keys.prefetchAddition(table, entry, prefetcher);
        }
        prefetcher.loadLines();
        for (long entry = start; entry < end; entry += entryBytes) {
            indexEntry(entry);
        }
    }
}
