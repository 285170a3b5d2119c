package io.relaymem.engine.offheap;

import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;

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
    private final ArrayDeque<Page> pages = new ArrayDeque<>();
    private final LongArrayList deferredFrees = new LongArrayList();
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
        Page page = pages.peekLast();
        if (page == null || page.length + length > page.capacity) {
            int capacity = Math.max(length, Math.clamp(getByteCount(), MIN_PAGE_BYTES, MAX_PAGE_BYTES));
            page = new Page(tailOffset, allocator.allocate(capacity), capacity);
            pages.addLast(page);
        }
        long address = page.address + page.length;
        page.length += length;
        tailOffset += length;
        return address;
    }

    /** Returns the address of the oldest entry of a non-empty log. */
    public long getHeadAddress() {
        Page page = pages.getFirst();
        return page.address + (headOffset - page.offset);
    }

    /** Discards the entries before {@code offset}. Beyond a few pages, {@link #freeDiscardedPages} frees them. */
    public void discardBefore(long offset) {
        headOffset = Math.max(headOffset, offset);
        while (!pages.isEmpty() && pages.getFirst().offset + pages.getFirst().length <= headOffset) {
            deferredFrees.add(pages.removeFirst().address);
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
        pinned = true;
        List<Range> ranges = new ArrayList<>();
        for (Page page : pages.reversed()) {
            long skipped = Math.max(0, Math.max(offset, headOffset) - page.offset);
            if (skipped >= page.length) {
                break;
            }
            ranges.add(new Range(page.offset + skipped, page.address + skipped, (int) (page.length - skipped)));
        }
        return ranges.reversed();
    }

    public void unpinRanges() {
        pinned = false;
        freeDiscardedPages(2 * MAX_PAGE_BYTES);
    }
}
