package io.relaymem.engine.offheap;

/** Supplies an allocator's chunks, and decides which thread makes them resident. */
interface ChunkSource {
    /** Returns the size, at least {@code minBytes}, of the next chunk of an allocator that has {@code reservedBytes}. */
    int selectChunkBytes(long reservedBytes, int minBytes);

    long takeChunk(int chunkBytes);

    void freeChunk(long chunk, int chunkBytes);

    /** Announces that the next chunk will probably have {@code chunkBytes}. */
    default void prepareChunk(int chunkBytes) {}

    /** Frees the chunk that was prepared, if any. */
    default void discardChunk() {}
}
