package io.relaymem.consensus.port;

import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * A temporary byte stream on disk, which holds committed entries that a lagging peer needs and that exceed the log's memory. It
 * needs no fsync and no checksum, and a start deletes it. No method blocks. The calls take effect in their order, and each callback
 * runs later, on the replica's thread.
 */
public interface LogSpool {
    /**
     * Stores {@code block} at {@code offset}, which is the end of the previous block, or 0 for a process's first. The callback
     * receives false after an I/O error, or if the block would leave too little space for the WAL and a full snapshot. The replica
     * then releases all blocks, and may append further ones.
     */
    void appendBlock(long offset, byte[] block, Consumer<Boolean> callback);

    /** Reads one whole block that was appended and not released. Yields null if that fails. */
    void readBlock(long offset, int byteCount, Consumer<byte @Nullable []> callback);

    /**
     * Permits the deletion of the blocks before {@code endOffset}. If those are all blocks, their bytes are gone from the disk before
     * a later {@link CompactionStore#deleteObsoleteFiles} succeeds.
     */
    void releaseBlocks(long endOffset);
}
