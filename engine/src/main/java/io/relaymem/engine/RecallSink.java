package io.relaymem.engine;

import org.jspecify.annotations.Nullable;

/**
 * Receives the result of a recall: the header, then each memory in order. The calls may hold a read lock, so they must
 * only copy bytes, and neither block nor call the engine.
 */
public interface RecallSink {
    /** {@code cursor} is ASCII, and null unless a list has another page. */
    void onHeader(long index, byte @Nullable [] cursor, int memoryCount);

    void onMemory(MemoryView memory);
}
