package io.relaymem.engine.offheap;

import static io.relaymem.engine.offheap.NativeMemory.NULL;
import static io.relaymem.engine.offheap.NativeMemory.copyBytes;
import static io.relaymem.engine.offheap.NativeMemory.getInt;
import static io.relaymem.engine.offheap.NativeMemory.getLong;
import static io.relaymem.engine.offheap.NativeMemory.putInt;
import static io.relaymem.engine.offheap.NativeMemory.putLong;

/**
 * Operations on off-heap arrays of fixed-size elements that grow and shrink at the end. Only the last page is ever
 * copied, and at most two growth steps are unused. An array is the address of {@link #HEADER_BYTES} bytes, which are
 * zero for an empty array; an empty array owns no memory. Elements of whole cache lines are aligned to them, so that no
 * SIMD load spans two.
 */
public final class PagedArray {
    public static final int HEADER_BYTES = 16;

    private static final int DIRECTORY = 0;
    private static final int SIZE = 8;
    private static final int CAPACITY = 12;
    private static final int MAX_PAGE_BYTES = 32 << 10;
    private static final int MIN_STEP_BYTES = 64;

    private final Allocator allocator;
    private final int elementBytes;
    private final int pageShift;
    private final int stepElements;

    /** One less than the alignment of a page's first element; 0 if the allocator's alignment suffices. */
    private final int alignmentMask;

    public PagedArray(Allocator allocator, int elementBytes) {
        this.allocator = allocator;
        this.elementBytes = elementBytes;
        this.stepElements = Integer.highestOneBit(Math.max(1, MIN_STEP_BYTES / elementBytes));
        this.alignmentMask = elementBytes % Prefetcher.LINE_BYTES == 0 ? Prefetcher.LINE_BYTES - 1 : 0;
        int pageElements = Math.clamp(MAX_PAGE_BYTES / elementBytes, 1, 32 * stepElements);
        this.pageShift = Integer.numberOfTrailingZeros(Integer.highestOneBit(pageElements));
    }

    public static int getSize(long array) {
        return getInt(array + SIZE);
    }

    public long getElementAddress(long array, int index) {
        long page = getLong(getLong(array + DIRECTORY) + (long) (index >>> pageShift) * Long.BYTES);
        return getFirstElement(page) + (long) (index & ((1 << pageShift) - 1)) * elementBytes;
    }

    /** Writes the addresses of {@code count} elements from {@code firstIndex} on. */
    public void findElementAddresses(long array, int firstIndex, int count, long[] addresses) {
        int indexMask = (1 << pageShift) - 1;
        for (int i = 0; i < count; ) {
            long address = getElementAddress(array, firstIndex + i);
            for (int end = Math.min(count, ((firstIndex + i) | indexMask) + 1 - firstIndex); i < end; i++) {
                addresses[i] = address;
                address += elementBytes;
            }
        }
    }

    /** Queues the directory entry that {@link #getElementAddress} reads. */
    public void prefetchDirectory(long array, int index, Prefetcher prefetcher) {
        prefetcher.addLine(getLong(array + DIRECTORY) + (long) (index >>> pageShift) * Long.BYTES);
    }

    /** Appends an uninitialized element and returns its address. */
    public long addLast(long array) {
        int size = getSize(array);
        if (size == getInt(array + CAPACITY)) {
            int pageIndex = size >>> pageShift;
            if (size == pageIndex << pageShift) {
                resizeDirectory(array, pageIndex + 1);
                putLong(getLong(array + DIRECTORY) + (long) pageIndex * Long.BYTES, NULL);
            }
            resizeLastPage(array, pageIndex, size + stepElements);
        }
        putInt(array + SIZE, size + 1);
        return getElementAddress(array, size);
    }

    public void removeLast(long array) {
        int size = getSize(array) - 1;
        putInt(array + SIZE, size);
        int maxCapacity = size == 0 ? 0 : size + 2 * stepElements - 1;
        while (getInt(array + CAPACITY) > maxCapacity) {
            int capacity = getInt(array + CAPACITY) - stepElements;
            int pageIndex = capacity >>> pageShift;
            resizeLastPage(array, pageIndex, capacity);
            if (capacity == pageIndex << pageShift) {
                resizeDirectory(array, pageIndex);
            }
        }
    }

    private void resizeLastPage(long array, int pageIndex, int capacity) {
        long entry = getLong(array + DIRECTORY) + (long) pageIndex * Long.BYTES;
        int firstIndex = pageIndex << pageShift;
        long page = getLong(entry);
        int paddingBytes = alignmentMask & -Long.BYTES;
        long resized = capacity == firstIndex
                ? NULL
                : allocator.allocate((capacity - firstIndex) * elementBytes + paddingBytes);
        if (page != NULL) {
            long copiedCount = (long) Math.min(capacity, getInt(array + CAPACITY)) - firstIndex;
            copyBytes(getFirstElement(page), getFirstElement(resized), copiedCount * elementBytes);
            allocator.free(page);
        }
        putLong(entry, resized);
        putInt(array + CAPACITY, capacity);
    }

    private long getFirstElement(long page) {
        return (page + alignmentMask) & ~alignmentMask;
    }

    private void resizeDirectory(long array, int pageCount) {
        putLong(array + DIRECTORY, allocator.resizeAmortized(getLong(array + DIRECTORY), pageCount * Long.BYTES));
    }
}
