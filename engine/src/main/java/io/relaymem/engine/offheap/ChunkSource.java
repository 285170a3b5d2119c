package io.relaymem.engine.offheap;

/** Supplies an allocator's chunks, and decides which thread makes them resident. */
interface ChunkSource {
    long takeChunk(int chunkBytes);

    /** Announces that the next chunk will probably have {@code chunkBytes}. */
    default void prepareChunk(int chunkBytes) {}

    /** Frees the chunk that was prepared, if any. */
    default void discardChunk() {}
}
