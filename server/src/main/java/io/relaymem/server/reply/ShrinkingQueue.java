package io.relaymem.server.reply;

import java.util.AbstractQueue;
import java.util.ArrayDeque;
import java.util.Iterator;
import org.jspecify.annotations.Nullable;

/** A FIFO queue that frees a large array once it is empty, because no budget counts the heap of an idle connection. */
public final class ShrinkingQueue<T> extends AbstractQueue<T> {
    /** The number of elements for which a connection's empty collection may keep space. */
    public static final int MAX_RETAINED_COUNT = 64;

    private ArrayDeque<T> elements = new ArrayDeque<>(0);
    private boolean isLarge;

    @Override
    public boolean offer(T element) {
        isLarge |= elements.size() >= MAX_RETAINED_COUNT;
        return elements.add(element);
    }

    @Override
    public @Nullable T poll() {
        T element = elements.poll();
        if (isLarge && elements.isEmpty()) {
            elements = new ArrayDeque<>(0);
            isLarge = false;
        }
        return element;
    }

    @Override
    public @Nullable T peek() {
        return elements.peek();
    }

    @Override
    public int size() {
        return elements.size();
    }

    @Override
    public Iterator<T> iterator() {
        return elements.iterator();
    }
}
