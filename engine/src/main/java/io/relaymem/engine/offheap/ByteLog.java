package io.relaymem.engine.offheap;

import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * An off-heap FIFO of immutable entries. Entries never move, and each is contiguous. An offset counts the bytes
 * appended before it. Only the writer thread calls the methods; any thread may read pinned ranges.
 */
public final class ByteLog {
    private static final int MIN_PAGE_BYTES = 512;
    private static final int MAX_PAGE_BYTES = 32 << 10;

    /** Whole entries that are contiguous in memory. */
    public record Range(long offset, long address, int length) {}

    private static final class Page {
        final long offset;
        final long address;
        final int capacity;
        int length;

        Page(long offset, long address, int capacity) {
            this.offset = offset;
            this.address = address;
            this.capacity = capacity;
        }
    }

    private final Allocator allocator;

    /** In order. Those before {@link #headIndex} are discarded. */
    private final List<Page> pages = new ArrayList<>();

    private final LongArrayList deferredFrees = new LongArrayList();
    private @Nullable Page tailPage;
    private int headIndex;
    private long headOffset;
    private long tailOffset;
    private boolean pinned;

    public ByteLog(Allocator allocator) {
        this.allocator = allocator;
    }

    public long getHeadOffset() {
        return headOffset;
    }

    public long getTailOffset() {
        return tailOffset;
    }

    public long getByteCount() {
        return tailOffset - headOffset;
    }

    /** Sets the offset of the first entry, before any is appended. */
    public void setInitialOffset(long offset) {
        headOffset = offset;
        tailOffset = offset;
    }

    /** Appends an uninitialized entry and returns its address. */
    public long appendEntry(int length) {
        Page page = tailPage;
        if (page == null || page.length + length > page.capacity) {
            int capacity = Math.max(length, Math.clamp(getByteCount(), MIN_PAGE_BYTES, MAX_PAGE_BYTES));
            page = new Page(tailOffset, allocator.allocate(capacity), capacity);
            pages.addLast(page);
            tailPage = page;
        }
        long address = page.address + page.length;
        page.length += length;
        tailOffset += length;
        return address;
    }

    /** Queues the lines of the next few entries, unless they start a page. */
    public void prefetchTail(Prefetcher prefetcher) {
        if (tailPage != null) {
            prefetcher.addRange(tailPage.address + tailPage.length, 2 * Prefetcher.LINE_BYTES);
        }
    }

    /** Returns the address of the oldest entry of a non-empty log. */
    public long getHeadAddress() {
        Page page = pages.get(headIndex);
        return page.address + (headOffset - page.offset);
    }

    /** Returns the size of the contiguous entries at {@link #getHeadAddress}. */
    public int getHeadLength() {
        Page page = pages.get(headIndex);
        return (int) (page.offset + page.length - headOffset);
    }

    /** Returns the offset of an entry, in time proportional to the number of later ones. */
    public long findOffset(long entry) {
        int index = pages.size() - 1;
        while (entry < pages.get(index).address || entry >= pages.get(index).address + pages.get(index).length) {
            index--;
        }
        return pages.get(index).offset + (entry - pages.get(index).address);
    }

    /** Discards the entries before {@code offset}. Beyond a few pages, {@link #freeDiscardedPages} frees them. */
    public void discardBefore(long offset) {
        headOffset = Math.max(headOffset, offset);
        while (headIndex < pages.size() && pages.get(headIndex).offset + pages.get(headIndex).length <= headOffset) {
            deferredFrees.add(pages.get(headIndex++).address);
        }
        if (headIndex > pages.size() / 8) {
            pages.subList(0, headIndex).clear();
            headIndex = 0;
            tailPage = pages.isEmpty() ? null : tailPage;
        }
        freeDiscardedPages(2 * MAX_PAGE_BYTES);
    }

    /** Returns whether {@link #freeDiscardedPages} has work. */
    public boolean hasGarbage() {
        return !pinned && !deferredFrees.isEmpty();
    }

    /** Frees discarded pages of up to about {@code byteCount} bytes, unless ranges are pinned. */
    public void freeDiscardedPages(long byteCount) {
        for (long remaining = byteCount;
                remaining > 0 && !pinned && !deferredFrees.isEmpty();
                remaining -= MAX_PAGE_BYTES) {
            allocator.free(deferredFrees.popLong());
        }
    }

    /** Returns the entries from {@code offset} on, which stay readable until {@link #unpinRanges}. */
    public List<Range> pinRanges(long offset) {
        return pinRanges(offset, tailOffset);
    }

    /** Like {@link #pinRanges(long)}, for the entries before {@code endOffset}. */
    public List<Range> pinRanges(long offset, long endOffset) {
        pinned = true;
        List<Range> ranges = new ArrayList<>();
        long start = Math.max(offset, headOffset);
        for (int index = findPageIndex(start); start < endOffset; index++) {
            Page page = pages.get(index);
            long end = Math.min(endOffset, page.offset + page.length);
            ranges.add(new Range(start, page.address + (start - page.offset), (int) (end - start)));
            start = end;
        }
        return ranges;
    }

    /** Returns the contiguous entries from {@code offset} on, which is that of an entry. They are valid until the next change. */
    public Range findRange(long offset) {
        Page page = pages.get(findPageIndex(offset));
        int start = (int) (offset - page.offset);
        return new Range(offset, page.address + start, page.length - start);
    }

    public void unpinRanges() {
        pinned = false;
        freeDiscardedPages(2 * MAX_PAGE_BYTES);
    }

    /** Returns the index of the last page that starts at or before {@code offset}. */
    private int findPageIndex(long offset) {
        int low = headIndex;
        for (int high = pages.size(); high - low > 1; ) {
            int middle = (low + high) >>> 1;
            if (pages.get(middle).offset <= offset) {
                low = middle;
            } else {
                high = middle;
            }
        }
        return low;
    }
}
