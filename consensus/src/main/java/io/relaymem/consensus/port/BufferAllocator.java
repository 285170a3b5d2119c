package io.relaymem.consensus.port;

import java.nio.ByteBuffer;

/** Provides the memory of the logs. */
public interface BufferAllocator {
    ByteBuffer allocateBuffer(int byteCount);

    /** Receives a buffer that is never accessed again. By default, the garbage collector frees it. */
    default void freeBuffer(ByteBuffer buffer) {}
}
