package io.relaymem.storage.wal;

import java.nio.ByteBuffer;

/** Identifies a WAL batch and, because {@code hash} covers the previous batch's hash, the whole history before it. */
public record BatchId(long sequence, long hash) {
    /** The predecessor of the first batch of a new WAL. */
    static final BatchId ORIGIN = new BatchId(0, 0);

    static final int ENCODED_BYTES = 2 * Long.BYTES;

    static BatchId decode(ByteBuffer input) {
        return new BatchId(input.getLong(), input.getLong());
    }

    ByteBuffer encode(ByteBuffer output) {
        return output.putLong(sequence).putLong(hash);
    }
}
