package io.relaymem.storage.snapshot;

import java.nio.ByteBuffer;

/** Identifies the content of a part on every node. {@code checksum} is the CRC-32C of all its bytes. */
record PartSummary(long id, long byteCount, int checksum) {
    static final int ENCODED_BYTES = 2 * Long.BYTES + Integer.BYTES;

    static PartSummary decode(ByteBuffer input) {
        return new PartSummary(input.getLong(), input.getLong(), input.getInt());
    }

    void encode(ByteBuffer output) {
        output.putLong(id).putLong(byteCount).putInt(checksum);
    }
}
