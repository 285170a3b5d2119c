package io.relaymem.consensus.log;

import java.nio.ByteBuffer;

/**
 * Consecutive entries in one buffer. Entries grow from the start and their end offsets from the end, so an entry costs
 * no heap memory.
 */
final class LogChunk {
    final ByteBuffer buffer;
    final long firstIndex;

    /** The total size of the log's entries before this chunk, from an arbitrary origin. */
    final long firstByte;

    /** The total capacity of the log's chunks before this one, from an arbitrary origin. */
    final long firstBufferByte;

    private int entryCount;

    LogChunk(ByteBuffer buffer, long firstIndex, long firstByte, long firstBufferByte) {
        this.firstBufferByte = firstBufferByte;
        this.buffer = buffer;
        this.firstIndex = firstIndex;
        this.firstByte = firstByte;
    }

    long getLastIndex() {
        return firstIndex + entryCount - 1;
    }

    /** Returns the offset of the entry at {@code index}, which may be one past the last. */
    int getOffset(long index) {
        return index == firstIndex ? 0 : buffer.getInt(buffer.capacity() - Integer.BYTES * (int) (index - firstIndex));
    }

    boolean hasCapacity(int entryBytes) {
        return getOffset(getLastIndex() + 1) + entryBytes <= buffer.capacity() - Integer.BYTES * (entryCount + 1);
    }

    /** Adds an entry of {@code entryBytes} and returns the offset at which the caller must write it. */
    int reserveEntry(int entryBytes) {
        int offset = getOffset(getLastIndex() + 1);
        entryCount++;
        buffer.putInt(buffer.capacity() - Integer.BYTES * entryCount, offset + entryBytes);
        return offset;
    }

    void truncateAfter(long index) {
        entryCount = (int) (index - firstIndex + 1);
    }
}
