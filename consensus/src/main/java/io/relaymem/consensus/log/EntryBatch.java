package io.relaymem.consensus.log;

import java.nio.ByteBuffer;
import java.nio.ByteOrder;

/**
 * Consecutive encoded entries: all of {@code bytes}, from index 0 to its limit. The log, the WAL and the peer protocol
 * share this encoding. The buffer is borrowed: it is valid only during the call that receives the batch, and the
 * receiver must not change its position or limit.
 */
public record EntryBatch(int entryCount, ByteBuffer bytes) {
    public static final EntryBatch EMPTY = new EntryBatch(0, ByteBuffer.allocate(0));

    public EntryBatch {
        bytes.order(ByteOrder.LITTLE_ENDIAN);
    }

    public int getByteCount() {
        return bytes.limit();
    }
}
