package io.relaymem.engine.store;

import static io.relaymem.engine.offheap.NativeMemory.clearBytes;
import static io.relaymem.engine.offheap.NativeMemory.copyBytes;
import static io.relaymem.engine.offheap.NativeMemory.getInt;
import static io.relaymem.engine.offheap.NativeMemory.getLong;
import static io.relaymem.engine.offheap.NativeMemory.getUnsignedByte;
import static io.relaymem.engine.offheap.NativeMemory.putByte;
import static io.relaymem.engine.offheap.NativeMemory.putInt;
import static io.relaymem.engine.offheap.NativeMemory.putLong;
import static io.relaymem.engine.offheap.NativeMemory.putUnsigned48;

import io.relaymem.engine.offheap.Allocator;
import io.relaymem.engine.offheap.Prefetcher;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.function.LongPredicate;

/**
 * Operations on a namespace's records in {@link MemoryRecord#compareVersionOrder} order, which a list reads backwards.
 * Versions only increase, so insertion is an append. A directory refers to non-empty pages of up to 64 entries, each a
 * record's address and tag signature.
 *
 * <p>A position combines a page index and an entry index. It is valid until the namespace changes.
 */
public final class VersionIndex {
    /** The position before the first entry and after the last. */
    public static final long NO_POSITION = -1;

    public static final int PREFETCHED_PAGE_COUNT = 3;

    static final int HEADER_BYTES = 12;

    private static final int DIRECTORY = 0;
    private static final int PAGE_COUNT = 8;

    // Page descriptor. MIN_VERSION is at most every version in its page and at least every version in earlier pages.
    private static final int MIN_VERSION = 0;
    private static final int ENTRIES = 8;
    private static final int ENTRY_COUNT = 16;
    private static final int CAPACITY = 17;

    /** No record of the page expires after this 48-bit time. A removal does not lower it. */
    private static final int MAX_EXPIRY = 18;

    private static final int DESCRIPTOR_BYTES = 24;

    private static final long NO_EXPIRY = (1L << 48) - 1;

    private static final int SIGNATURE = 8;
    private static final int ENTRY_BYTES = 12;
    private static final int MAX_PAGE_ENTRIES = 64;
    private static final int MIN_PAGE_ENTRIES = 4;

    private final Allocator allocator;

    VersionIndex(Allocator allocator) {
        this.allocator = allocator;
    }

    public static long getRecord(long namespace, long position) {
        return getLong(getEntry(getPage(namespace, getPageIndex(position)), (int) position));
    }

    public static long getLastPosition(long namespace) {
        return getLastPositionOfPage(namespace, getPageCount(namespace) - 1);
    }

    /** Returns the following position. The first position follows {@link #NO_POSITION}. */
    public static long getNextPosition(long namespace, long position) {
        int pageIndex = getPageIndex(position);
        if (position != getLastPositionOfPage(namespace, pageIndex)) {
            return position + 1;
        }
        return pageIndex + 1 < getPageCount(namespace) ? toPosition(pageIndex + 1, 0) : NO_POSITION;
    }

    /** Returns the preceding position, which is numerically lower. */
    public static long getPreviousPosition(long namespace, long position) {
        return (int) position > 0 ? position - 1 : getLastPositionOfPage(namespace, getPageIndex(position) - 1);
    }

    /** Returns the position of the last record whose version is at most {@code version}. */
    public static long findLastPositionUpTo(long namespace, long version) {
        return findPrefixEnd(namespace, version, record -> MemoryRecord.getVersion(record) <= version);
    }

    /** Returns an upper bound of the number of records above {@code version}, without reading one. */
    public static long estimateCountAbove(long namespace, long version) {
        return (long) (getPageCount(namespace) - findLastPage(namespace, version)) * MAX_PAGE_ENTRIES;
    }

    /**
     * Returns the last position of a prefix of the index. {@code isInPrefix} must hold for every record below {@code
     * version}, and for none above it.
     */
    public static long findPrefixEnd(long namespace, long version, LongPredicate isInPrefix) {
        for (int pageIndex = findLastPage(namespace, version); pageIndex >= 0; pageIndex--) {
            long page = getPage(namespace, pageIndex);
            int low = 0;
            int high = getEntryCount(page);
            while (low < high) {
                int middle = (low + high) >>> 1;
                if (isInPrefix.test(getLong(getEntry(page, middle)))) {
                    low = middle + 1;
                } else {
                    high = middle;
                }
            }
            if (low > 0) {
                return toPosition(pageIndex, low - 1);
            }
        }
        return NO_POSITION;
    }

    /** Returns the position of {@code record} or, if it was removed, of its predecessor. */
    public static long findPositionAtOrBefore(long namespace, long record) {
        return findPrefixEnd(
                namespace,
                MemoryRecord.getVersion(record),
                other -> MemoryRecord.compareVersionOrder(other, record) <= 0);
    }

    /**
     * Scans backwards from {@code position} within its page, and adds up to {@code maxCount} records whose signature
     * contains {@code signature} to {@code matches}. Returns the position at which the scan continues.
     */
    public static long collectBackwards(
            long namespace, long position, int signature, int maxCount, LongArrayList matches) {
        int pageIndex = getPageIndex(position);
        long entries = getEntry(getPage(namespace, pageIndex), 0);

        // A branch on each signature would be mispredicted at every match, which also discards the loads in progress.
        long matchMask = signature == 0 ? -1L >>> (Long.SIZE - 1 - (int) position) : 0;
        for (int i = 0; signature != 0 && i <= (int) position; i++) {
            int missingBits = signature & ~getInt(entries + (long) i * ENTRY_BYTES + SIGNATURE);
            matchMask |= ((Integer.toUnsignedLong(missingBits) - 1) >>> (Long.SIZE - 1)) << i;
        }
        for (int count = 0; matchMask != 0; count++) {
            int entryIndex = Long.SIZE - 1 - Long.numberOfLeadingZeros(matchMask);
            if (count == maxCount) {
                return toPosition(pageIndex, entryIndex);
            }
            matches.add(getLong(entries + (long) entryIndex * ENTRY_BYTES));
            matchMask ^= 1L << entryIndex;
        }
        return getLastPositionOfPage(namespace, pageIndex - 1);
    }

    /** Returns the last position at or before {@code position} whose page may have a record that expires after {@code timeMs}. */
    public static long skipExpiredPages(long namespace, long position, long timeMs) {
        int pageIndex = getPageIndex(position);
        while (pageIndex >= 0 && getMaxExpiryMs(getPage(namespace, pageIndex)) <= Math.min(timeMs, NO_EXPIRY - 1)) {
            pageIndex--;
        }
        return pageIndex == getPageIndex(position) ? position : getLastPositionOfPage(namespace, pageIndex);
    }

    /** Queues the page of {@code position} and the pages before it, {@link #PREFETCHED_PAGE_COUNT} in all. */
    public static void prefetchBackwards(long namespace, long position, Prefetcher prefetcher) {
        int endPageIndex = getPageIndex(position) + 1;
        for (int pageIndex = Math.max(0, endPageIndex - PREFETCHED_PAGE_COUNT); pageIndex < endPageIndex; pageIndex++) {
            prefetchPage(getPage(namespace, pageIndex), prefetcher);
        }
    }

    /** Queues the page descriptors of a namespace that is not empty. */
    static void prefetchDirectory(long namespace, Prefetcher prefetcher) {
        prefetcher.addRange(getPage(namespace, 0), getPageCount(namespace) * DESCRIPTOR_BYTES);
    }

    /** Queues the last page descriptor of a namespace that is not empty. */
    static void prefetchLastPage(long namespace, Prefetcher prefetcher) {
        prefetcher.addRange(getPage(namespace, getPageCount(namespace) - 1), DESCRIPTOR_BYTES);
    }

    /** Queues the entry that the next record of a namespace that is not empty will get, unless it starts a page. */
    static void prefetchAppend(long namespace, Prefetcher prefetcher) {
        long page = getPage(namespace, getPageCount(namespace) - 1);
        prefetcher.addRange(getEntry(page, getEntryCount(page)), ENTRY_BYTES);
    }

    /** Queues the last page that can hold {@code version}, which is that of a record in the index. */
    static void prefetchVersion(long namespace, long version, Prefetcher prefetcher) {
        prefetchPage(getPage(namespace, findLastPage(namespace, version)), prefetcher);
    }

    /** Adds all records of a small namespace to {@code records}. */
    public static void collectAll(long namespace, LongArrayList records) {
        long position = getLastPosition(namespace);
        while (position != NO_POSITION) {
            position = collectBackwards(namespace, position, 0, MAX_PAGE_ENTRIES, records);
        }
    }

    /** Appends a record that sorts after all others. */
    void appendRecord(long namespace, long record, int signature) {
        int pageCount = getPageCount(namespace);
        if (pageCount == 0 || getEntryCount(getPage(namespace, pageCount - 1)) == MAX_PAGE_ENTRIES) {
            setPageCount(namespace, ++pageCount);
            long added = getPage(namespace, pageCount - 1);
            clearBytes(added, DESCRIPTOR_BYTES);
            putLong(added + MIN_VERSION, MemoryRecord.getVersion(record));
            resizePage(added, pageCount == 1 ? MIN_PAGE_ENTRIES : MAX_PAGE_ENTRIES);
        }
        long page = getPage(namespace, pageCount - 1);
        long entry = extendPage(page, 1);
        raiseMaxExpiry(page, Math.min(NO_EXPIRY, MemoryRecord.getExpiresAtMs(record)));
        putLong(entry, record);
        putInt(entry + SIGNATURE, signature);
    }

    void removeRecord(long namespace, long record) {
        long position = findPosition(namespace, record, MemoryRecord.getVersion(record));
        long page = getPage(namespace, getPageIndex(position));
        long entry = getEntry(page, (int) position);
        int entryCount = getEntryCount(page) - 1;
        copyBytes(entry + ENTRY_BYTES, entry, getEntry(page, entryCount) - entry);
        putByte(page + ENTRY_COUNT, entryCount);
        compactPage(namespace, getPageIndex(position));
    }

    static void relocateRecord(long namespace, long previousAddress, long record) {
        long position = findPosition(namespace, previousAddress, MemoryRecord.getVersion(record));
        putLong(getEntry(getPage(namespace, getPageIndex(position)), (int) position), record);
    }

    private static long findPosition(long namespace, long address, long version) {
        // The records of one batch share a version, and can span several pages.
        for (int pageIndex = findLastPage(namespace, version); pageIndex >= 0; pageIndex--) {
            long page = getPage(namespace, pageIndex);
            int entryCount = getEntryCount(page);
            long entries = getEntry(page, 0);
            for (int i = 0; i < entryCount; i++) {
                if (getLong(entries + (long) i * ENTRY_BYTES) == address) {
                    return toPosition(pageIndex, i);
                }
            }
        }
        throw new IllegalStateException("version " + version + " is not in the version index");
    }

    /** Removes an empty page, or merges the page with a neighbor if they fit in one, so that pages average half full. */
    private void compactPage(long namespace, int pageIndex) {
        if (getEntryCount(getPage(namespace, pageIndex)) == 0) {
            removePage(namespace, pageIndex);
        } else if (!mergeWithNext(namespace, pageIndex - 1)) {
            mergeWithNext(namespace, pageIndex);
        }
    }

    private boolean mergeWithNext(long namespace, int pageIndex) {
        if (pageIndex < 0 || pageIndex + 1 >= getPageCount(namespace)) {
            return false;
        }
        long page = getPage(namespace, pageIndex);
        long next = getPage(namespace, pageIndex + 1);
        int movedCount = getEntryCount(next);
        if (getEntryCount(page) + movedCount > MAX_PAGE_ENTRIES) {
            return false;
        }
        copyBytes(getEntry(next, 0), extendPage(page, movedCount), (long) movedCount * ENTRY_BYTES);
        raiseMaxExpiry(page, getMaxExpiryMs(next));
        removePage(namespace, pageIndex + 1);
        return true;
    }

    /** Appends uninitialized entries and returns the address of the first. */
    private long extendPage(long page, int addedCount) {
        int entryCount = getEntryCount(page);
        if (entryCount + addedCount > getUnsignedByte(page + CAPACITY)) {
            resizePage(page, Math.min(MAX_PAGE_ENTRIES, entryCount + addedCount + MIN_PAGE_ENTRIES - 1));
        }
        putByte(page + ENTRY_COUNT, entryCount + addedCount);
        return getEntry(page, entryCount);
    }

    private void resizePage(long page, int capacity) {
        putLong(page + ENTRIES, allocator.reallocate(getLong(page + ENTRIES), capacity * ENTRY_BYTES));
        putByte(page + CAPACITY, capacity);
    }

    private void removePage(long namespace, int pageIndex) {
        long page = getPage(namespace, pageIndex);
        int pageCount = getPageCount(namespace) - 1;
        allocator.free(getLong(page + ENTRIES));
        copyBytes(page + DESCRIPTOR_BYTES, page, (long) (pageCount - pageIndex) * DESCRIPTOR_BYTES);
        setPageCount(namespace, pageCount);
    }

    private void setPageCount(long namespace, int pageCount) {
        long header = Namespace.getVersionIndex(namespace);
        putLong(
                header + DIRECTORY,
                allocator.resizeAmortized(getLong(header + DIRECTORY), pageCount * DESCRIPTOR_BYTES));
        putInt(header + PAGE_COUNT, pageCount);
    }

    /** Returns the index of the last page that can hold {@code version} or a lower one, or -1. */
    private static int findLastPage(long namespace, long version) {
        int low = 0;
        int high = getPageCount(namespace);
        while (low < high) {
            int middle = (low + high) >>> 1;
            if (getLong(getPage(namespace, middle) + MIN_VERSION) <= version) {
                low = middle + 1;
            } else {
                high = middle;
            }
        }
        return low - 1;
    }

    private static long getLastPositionOfPage(long namespace, int pageIndex) {
        return pageIndex < 0 ? NO_POSITION : toPosition(pageIndex, getEntryCount(getPage(namespace, pageIndex)) - 1);
    }

    private static long getMaxExpiryMs(long page) {
        return getLong(page + ENTRY_COUNT) >>> ((MAX_EXPIRY - ENTRY_COUNT) * Byte.SIZE);
    }

    private static void raiseMaxExpiry(long page, long timeMs) {
        putUnsigned48(page + MAX_EXPIRY, Math.max(timeMs, getMaxExpiryMs(page)));
    }

    private static void prefetchPage(long page, Prefetcher prefetcher) {
        prefetcher.addRange(getEntry(page, 0), getEntryCount(page) * ENTRY_BYTES);
    }

    private static long toPosition(int pageIndex, int entryIndex) {
        return ((long) pageIndex << Integer.SIZE) | entryIndex;
    }

    private static int getPageIndex(long position) {
        return (int) (position >> Integer.SIZE);
    }

    private static int getPageCount(long namespace) {
        return getInt(Namespace.getVersionIndex(namespace) + PAGE_COUNT);
    }

    private static long getPage(long namespace, int pageIndex) {
        return getLong(Namespace.getVersionIndex(namespace) + DIRECTORY) + (long) pageIndex * DESCRIPTOR_BYTES;
    }

    private static int getEntryCount(long page) {
        return getUnsignedByte(page + ENTRY_COUNT);
    }

    private static long getEntry(long page, int entryIndex) {
        return getLong(page + ENTRIES) + (long) entryIndex * ENTRY_BYTES;
    }
}
