package io.relaymem.engine.store;

import static io.relaymem.engine.offheap.NativeMemory.NULL;
import static io.relaymem.engine.offheap.NativeMemory.copyFromArray;

import io.relaymem.engine.offheap.Allocator;
import io.relaymem.engine.offheap.ByteLog;
import io.relaymem.engine.offheap.FixedKeyIndex;
import io.relaymem.engine.offheap.HashIndex;
import io.relaymem.engine.offheap.Prefetcher;
import java.nio.ByteBuffer;
import java.util.function.LongUnaryOperator;

/** A FIFO of fixed-size entries that start with their key, and its hash index. The bytes are the snapshot format. */
public final class IndexedLog {
    /** The restored entries whose cache misses in the hash table overlap. */
    private static final int RESTORE_BATCH_SIZE = 64;

    /** The same for the first entries, which are removed one or two at a time. */
    private static final int REMOVAL_BATCH_SIZE = 16;

    private final int entryBytes;
    private final ByteLog entries;
    private final FixedKeyIndex keys;
    private final long table;
    private final LogDigest digest;
    private long entryCount;

    IndexedLog(Allocator allocator, long hashSeed, int keyBytes, int entryBytes) {
        this.entryBytes = entryBytes;
        entries = new ByteLog(allocator);
        digest = new LogDigest(entries, entryBytes);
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

    void indexRestoredEntries() {
        keys.presizeTable(table, entryCount);
        int batchBytes = RESTORE_BATCH_SIZE * entryBytes;
        for (ByteLog.Range range : entries.pinRanges(0)) {
            long end = range.address() + range.length();
            for (long start = range.address(); start < end; start += batchBytes) {
                indexEntries(start, Math.min(end, start + batchBytes));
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

    /** See {@link LogDigest#createCheck}. A snapshot writes the entries from {@code writtenOffset} on. */
    public Runnable createDigestCheck(long writtenOffset) {
        return digest.createCheck(writtenOffset);
    }

    public long getEntryCount() {
        return entryCount;
    }

    /** Returns the sum of the entries' hashes. */
    public long getDigest() {
        return digest.getSum();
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
        digest.addLastEntry(entry);
    }

    /** Runs {@code change}, which keeps the key, on an entry that no snapshot has included. */
    void updateEntry(long entry, Runnable change) {
        digest.updateEntry(entry, change);
    }

    long getFirstEntry() {
        return entries.getHeadAddress();
    }

    void removeFirstEntry() {
        long entry = getFirstEntry();
        if (digest.getRemovedCount() % REMOVAL_BATCH_SIZE == 0) {
            int byteCount = Math.min(entries.getHeadLength(), REMOVAL_BATCH_SIZE * entryBytes);
            prefetchSlots(entry, entry + byteCount, Prefetcher.getForCurrentThread());
        }
        digest.removeFirstEntry(entry);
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
        entries.prefetchTail(prefetcher);
    }

    private void prefetchSlots(long start, long end, Prefetcher prefetcher) {
        for (long entry = start; entry < end; entry += entryBytes) {
            HashIndex.prefetchDirectory(table, keys.hashItem(entry), prefetcher);
        }
        prefetcher.loadLines();
        for (long entry = start; entry < end; entry += entryBytes) {
            HashIndex.prefetchSlots(table, keys.hashItem(entry), prefetcher);
        }
        prefetcher.loadLines();
    }

    private void indexEntries(long start, long end) {
        prefetchSlots(start, end, Prefetcher.getForCurrentThread());
        for (long entry = start; entry < end; entry += entryBytes) {
            indexEntry(entry);
        }
    }
}
