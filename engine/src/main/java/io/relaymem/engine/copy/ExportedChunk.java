package io.relaymem.engine.copy;

import java.nio.ByteBuffer;
import org.jspecify.annotations.Nullable;

/**
 * The next changes to the copy of one partition.
 *
 * @param sourceIndex at least each index that the partition had applied
 * @param digest null unless the chunk makes the copy equal to the partition's moving slots; then their digest
 * @param hasExpiringMemory whether this or an earlier chunk has a memory with an expiry time
 */
public record ExportedChunk(
        ByteBuffer frames, long sourceIndex, @Nullable Long digest, boolean hasExpiringMemory) {}
