package io.relaymem.consensus.numbering;

import java.nio.ByteBuffer;
import java.nio.ByteOrder;

/** The payload of an {@code INDEX_JUMP} entry: lower bounds for the client index and client epoch of that entry. */
public record IndexJump(long minIndex, long minEpoch) {
    /** Client indexes and epochs stay below this value, so that every JSON parser reads them exactly. */
    public static final long LIMIT = 1L << 53;

    public IndexJump {
        if (minIndex < 0 || minIndex >= LIMIT || minEpoch < 0 || minEpoch >= LIMIT) {
            throw new IllegalArgumentException(
                    "expected values from 0 to 2^53 - 1, got minIndex=%d, minEpoch=%d".formatted(minIndex, minEpoch));
        }
    }

    /** Reads the payload at {@code offset} of the little-endian {@code buffer}. */
    public static IndexJump decode(ByteBuffer buffer, int offset) {
        return new IndexJump(buffer.getLong(offset), buffer.getLong(offset + Long.BYTES));
    }

    public byte[] encode() {
        byte[] payload = new byte[2 * Long.BYTES];
        ByteBuffer.wrap(payload)
                .order(ByteOrder.LITTLE_ENDIAN)
                .putLong(minIndex)
                .putLong(minEpoch);
        return payload;
    }
}
