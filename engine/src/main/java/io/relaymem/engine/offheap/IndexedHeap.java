package io.relaymem.engine.offheap;

import static io.relaymem.engine.offheap.NativeMemory.NULL;
import static io.relaymem.engine.offheap.NativeMemory.getInt;
import static io.relaymem.engine.offheap.NativeMemory.getLong;
import static io.relaymem.engine.offheap.NativeMemory.putInt;
import static io.relaymem.engine.offheap.NativeMemory.putLong;

import it.unimi.dsi.fastutil.longs.LongComparator;
import java.util.function.LongUnaryOperator;

/**
 * Operations on off-heap binary min-heaps whose items store their own position, so that any item can be removed in
 * logarithmic time. A heap is a {@link PagedArray} of item addresses.
 */
public final class IndexedHeap {
    private final PagedArray items;
    private final LongComparator order;
    private final LongUnaryOperator positionField;

    /** {@code positionField} maps an item to the address of the 32-bit field that holds its position. */
    public IndexedHeap(Allocator allocator, LongComparator order, LongUnaryOperator positionField) {
        this.items = new PagedArray(allocator, Long.BYTES);
        this.order = order;
        this.positionField = positionField;
    }

    /** Returns the least item, or null. */
    public long getFirst(long heap) {
        return PagedArray.getSize(heap) == 0 ? NULL : getItem(heap, 0);
    }

    public void addItem(long heap, long item) {
        items.addLast(heap);
        siftItem(heap, PagedArray.getSize(heap) - 1, item);
    }

    /** Removes an item without reading its key. */
    public void removeItem(long heap, long item) {
        long last = getItem(heap, PagedArray.getSize(heap) - 1);
        items.removeLast(heap);
        if (last != item) {
            siftItem(heap, getInt(positionField.applyAsLong(item)), last);
        }
    }

    /** Restores the heap order after the key of {@code item} changed. */
    public void updateItem(long heap, long item) {
        siftItem(heap, getInt(positionField.applyAsLong(item)), item);
    }

    private void siftItem(long heap, int startPosition, long item) {
        int position = startPosition;
        while (position > 0 && order.compare(item, getItem(heap, (position - 1) / 2)) < 0) {
            putItem(heap, position, getItem(heap, (position - 1) / 2));
            position = (position - 1) / 2;
        }
        int size = PagedArray.getSize(heap);
        while (position < size / 2) {
            int child = 2 * position + 1;
            if (child + 1 < size && order.compare(getItem(heap, child + 1), getItem(heap, child)) < 0) {
                child++;
            }
            if (order.compare(item, getItem(heap, child)) <= 0) {
                break;
            }
            putItem(heap, position, getItem(heap, child));
            position = child;
        }
        putItem(heap, position, item);
    }

    public long getItem(long heap, int position) {
        return getLong(items.getElementAddress(heap, position));
    }

    private void putItem(long heap, int position, long item) {
        putLong(items.getElementAddress(heap, position), item);
        putInt(positionField.applyAsLong(item), position);
    }
}
