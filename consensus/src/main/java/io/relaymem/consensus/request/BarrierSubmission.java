package io.relaymem.consensus.request;

import java.util.function.LongPredicate;

/** Waits for every acknowledged write, of all namespaces, and reads no memory. */
public interface BarrierSubmission extends ReadSubmission {
    @Override
    default long getNamespaceHash() {
        return ALL_NAMESPACES;
    }

    @Override
    default long getMinIndex() {
        return -1;
    }

    @Override
    default boolean namesIndex(LongPredicate condition) {
        return false;
    }

    @Override
    default boolean mayHaveDueMemory(long timeMs) {
        return false;
    }
}
