package io.relaymem.engine;

import io.relaymem.engine.query.SharedWork;
import java.util.BitSet;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Receives the result of a recall: the header, then each memory in order. The calls may hold a read lock, so they must
 * only copy bytes, and neither block nor call the engine.
 */
public interface RecallSink {
    /** {@code cursor} is ASCII, and null unless a list has another page. */
    void onHeader(long index, byte @Nullable [] cursor, int memoryCount);

    /** Precedes the result of a request without a slot, if the cluster has taken part in a move: the slots that it covers. */
    default void onCoveredSlots(BitSet slots) {}

    void onMemory(MemoryView memory);

    /** Receives the whole result of a count. */
    default void onCount(long index, long memoryCount) {
        throw new UnsupportedOperationException("this sink accepts only memories");
    }

    /** Receives the whole result of a namespace listing. {@code cursor} is null unless there is another page. */
    default void onNamespaces(long index, byte @Nullable [] cursor, List<byte[]> names) {
        throw new UnsupportedOperationException("this sink accepts only memories");
    }

    /** Called between the steps of a long scan. Idle threads may run {@code work}; this call must not wait for them. */
    default void offerWork(SharedWork work) {}

    /** Called between the steps of a long scan, before any result. An exception ends the recall. */
    default void checkDeadline() {}
}
