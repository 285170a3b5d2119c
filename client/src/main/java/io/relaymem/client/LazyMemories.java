package io.relaymem.client;

import io.relaymem.client.core.RecallReply;
import java.util.AbstractList;
import java.util.List;
import java.util.RandomAccess;
import org.jspecify.annotations.Nullable;

/**
 * An unmodifiable list whose memories are created at the first access. That spares the I/O thread, and a few arrays reach
 * the caller's core faster than dozens of strings. Thread-safe. See journal/client-batches.md.
 */
final class LazyMemories extends AbstractList<Memory> implements RandomAccess {
    private final int size;

    /** Guarded by this object. */
    private @Nullable RecallReply reply;

    private volatile List<Memory> memories = List.of();

    LazyMemories(RecallReply source) {
        reply = source.createCopy();
        size = source.getMemoryCount();
    }

    @Override
    public Memory get(int index) {
        if (memories.isEmpty()) {
            decodeMemories();
        }
        return memories.get(index);
    }

    private synchronized void decodeMemories() {
        if (reply != null) {
            memories = Recall.copyOf(reply).memories();
            reply = null;
        }
    }

    @Override
    public int size() {
        return size;
    }
}
