package io.relaymem.engine.store;

import static io.relaymem.engine.offheap.NativeMemory.copyFromArray;

import com.dynatrace.hash4j.hashing.Hasher64;
import io.relaymem.engine.format.Command;
import io.relaymem.engine.format.Settings;
import io.relaymem.engine.format.StableHash;
import io.relaymem.engine.offheap.Allocator;
import io.relaymem.engine.offheap.ByteLog;
import io.relaymem.engine.offheap.HashIndex;
import io.relaymem.engine.offheap.Prefetcher;
import java.nio.ByteBuffer;

/**
 * The first result of each recent write, by request key. Entries have a fixed size and leave oldest first, so they are
 * stored in a {@link ByteLog}, whose bytes are also their snapshot format. Only the writer thread changes the table.
 */
public final class RequestIdTable {
    /** What an entry counts towards the table's size: its own bytes and its mean share of the hash index. */
    private static final int LOGICAL_ENTRY_BYTES = RequestIdEntry.BYTES + 16;

    /**
     * More than the one entry that a write adds, so that the table shrinks after a burst. All entries of one second
     * expire together, so a higher limit concentrates their cache misses in a few batches, which delays recalls.
     */
    private static final int MAX_EVICTIONS_PER_WRITE = 2;

    /** The restored entries whose cache misses in the hash table overlap. */
    private static final int RESTORE_BATCH_BYTES = 64 * RequestIdEntry.BYTES;

    private final ByteLog entries;
    private final HashIndex keys;
    private final long table;
    private long evictedRequestTimeMs = Command.NO_REQUEST_TIME;
    private long oldestTimestampMs = Long.MAX_VALUE;
    private long entryCount;
    private long digest;

    RequestIdTable(Allocator allocator, Hasher64 tableHasher) {
        entries = new ByteLog(allocator);
        keys = new HashIndex(allocator, tableHasher, RequestIdEntry.KEY, _ -> Command.REQUEST_KEY_BYTES);
        table = allocator.allocateZeroed(HashIndex.HEADER_BYTES);
    }

    public ByteLog getEntries() {
        return entries;
    }

    public long getEntryCount() {
        return entryCount;
    }

    public long getLogicalBytes() {
        return entryCount * LOGICAL_ENTRY_BYTES;
    }

    /** Returns when the oldest entry was added, or {@link Long#MAX_VALUE} if the table is empty. */
    public long getOldestTimestampMs() {
        return oldestTimestampMs;
    }

    /** Returns the latest time in any evicted UUIDv7 request id, or {@link Command#NO_REQUEST_TIME}. */
    public long getEvictedRequestTimeMs() {
        return evictedRequestTimeMs;
    }

    /** Returns the {@link RequestIdEntry}, or null. */
    public long findEntry(byte[] requestKey) {
        return keys.findItem(table, requestKey);
    }

    public void addEntry(Command command, long timestampMs, int status, long epoch, long index, int count) {
        long entry = entries.appendEntry(RequestIdEntry.BYTES);
        RequestIdEntry.setRequest(entry, command, timestampMs);
        RequestIdEntry.setResult(entry, command, status, epoch, index, count);
        keys.addItem(table, entry, hashKey(command.requestKey()));
        addToTotals(entry);
    }

    /** Evicts a few entries that are past the retention, if the table is full or exceeds a tenth of max-memory. */
    public void evictEntries(long timestampMs, Settings settings) {
        for (int i = 0; i < MAX_EVICTIONS_PER_WRITE && canEvict(timestampMs, settings); i++) {
            long entry = entries.getHeadAddress();
            evictedRequestTimeMs = Math.max(evictedRequestTimeMs, RequestIdEntry.getRequestTimeMs(entry));
            digest -= RequestIdEntry.computeDigest(entry);
            keys.removeItem(table, entry);
            entries.discardBefore(entries.getHeadOffset() + RequestIdEntry.BYTES);
            entryCount--;
            oldestTimestampMs =
                    entryCount == 0 ? Long.MAX_VALUE : RequestIdEntry.getTimestampMs(entries.getHeadAddress());
        }
    }

    /** Prepares an empty table for {@link #restoreEntries}. */
    public void beginRestore(long headOffset, long restoredEvictedRequestTimeMs) {
        entries.setInitialOffset(headOffset);
        evictedRequestTimeMs = restoredEvictedRequestTimeMs;
    }

    /** Adds the remaining entries of a heap buffer, which start at {@code offset}, except those already evicted. */
    public void restoreEntries(long offset, ByteBuffer input) {
        long skipped = entries.getTailOffset() - offset;
        if (skipped < 0 || input.remaining() % RequestIdEntry.BYTES != 0 || skipped % RequestIdEntry.BYTES != 0) {
            throw new IllegalArgumentException(input.remaining() + " bytes of request ids at offset " + offset
                    + " do not continue offset " + entries.getTailOffset());
        }
        int start = input.position() + (int) Math.min(skipped, input.remaining());
        for (int position = start; position < input.limit(); position += RequestIdEntry.BYTES) {
            long entry = entries.appendEntry(RequestIdEntry.BYTES);
            copyFromArray(input.array(), input.arrayOffset() + position, entry, RequestIdEntry.BYTES);
        }
    }

    /** Builds the hash table after the last call of {@link #restoreEntries}. It uses nothing that the memories use. */
    public void indexRestoredEntries() {
        keys.presizeTable(table, entries.getByteCount() / RequestIdEntry.BYTES);
        Prefetcher prefetcher = new Prefetcher();
        for (ByteLog.Range range : entries.pinRanges(0)) {
            long end = range.address() + range.length();
            for (long start = range.address(); start < end; start += RESTORE_BATCH_BYTES) {
                indexEntries(start, Math.min(end, start + RESTORE_BATCH_BYTES), prefetcher);
            }
        }
        entries.unpinRanges();
    }

    private void indexEntries(long start, long end, Prefetcher prefetcher) {
        for (long entry = start; entry < end; entry += RequestIdEntry.BYTES) {
            keys.prefetchAddition(table, entry, prefetcher);
        }
        prefetcher.loadLines();
        for (long entry = start; entry < end; entry += RequestIdEntry.BYTES) {
            indexEntry(entry);
        }
    }

    long getTable() {
        return table;
    }

    long hashKey(byte[] requestKey) {
        return keys.hashKey(requestKey);
    }

    long getDigest() {
        return StableHash.HASHER.hashLongLongToLong(digest, evictedRequestTimeMs);
    }

    private boolean canEvict(long timestampMs, Settings settings) {
        return oldestTimestampMs < timestampMs - settings.requestIdRetentionMs()
                && (getLogicalBytes() > settings.maxMemoryBytes() / 10 || entryCount >= settings.maxRequestIdCount());
    }

    private void indexEntry(long entry) {
        keys.addItem(table, entry);
        addToTotals(entry);
    }

    private void addToTotals(long entry) {
        digest += RequestIdEntry.computeDigest(entry);
        if (entryCount++ == 0) {
            oldestTimestampMs = RequestIdEntry.getTimestampMs(entry);
        }
    }
}
