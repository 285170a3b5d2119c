package io.relaymem.consensus.log;

import java.nio.ByteBuffer;
import java.nio.ByteOrder;

/** The layout of an encoded entry: size, type, epoch, timestamp and key, little-endian, followed by the payload. */
public final class EntryFormat {
    public static final int HEADER_BYTES = 29;

    private static final int TYPE_OFFSET = 4;
    private static final int EPOCH_OFFSET = 5;
    private static final int TIMESTAMP_OFFSET = 13;
    private static final int KEY_OFFSET = 21;
    private static final int FENCE_PAYLOAD_BYTES = 3 * Long.BYTES;
    private static final EntryType[] TYPES = EntryType.values();

    private EntryFormat() {}

    /** Returns the size, including the header, of the entry at {@code offset}. */
    public static int getSize(ByteBuffer buffer, int offset) {
        return buffer.getInt(offset);
    }

    public static EntryType getType(ByteBuffer buffer, int offset) {
        return TYPES[buffer.get(offset + TYPE_OFFSET)];
    }

    public static long getEpoch(ByteBuffer buffer, int offset) {
        return buffer.getLong(offset + EPOCH_OFFSET);
    }

    static long getTimestampMs(ByteBuffer buffer, int offset) {
        return buffer.getLong(offset + TIMESTAMP_OFFSET);
    }

    static long getKey(ByteBuffer buffer, int offset) {
        return buffer.getLong(offset + KEY_OFFSET);
    }

    static void encode(
            ByteBuffer buffer, int offset, EntryType type, long epoch, long timestampMs, long key, byte[] payload) {
        buffer.putInt(offset, HEADER_BYTES + payload.length)
                .put(offset + TYPE_OFFSET, (byte) type.ordinal())
                .putLong(offset + EPOCH_OFFSET, epoch)
                .putLong(offset + TIMESTAMP_OFFSET, timestampMs)
                .putLong(offset + KEY_OFFSET, key)
                .put(offset + HEADER_BYTES, payload);
    }

    public static byte[] encodeFencePayload(long fenceEpoch, Position lastLegacy) {
        byte[] payload = new byte[FENCE_PAYLOAD_BYTES];
        ByteBuffer.wrap(payload)
                .order(ByteOrder.LITTLE_ENDIAN)
                .putLong(fenceEpoch)
                .putLong(lastLegacy.epoch())
                .putLong(lastLegacy.index());
        return payload;
    }

    /** Decodes the fence entry at {@code offset}, whose index in the Raft log is {@code index}. */
    public static Fence decodeFence(ByteBuffer buffer, int offset, long index) {
        int payload = offset + HEADER_BYTES;
        return new Fence(
                new Position(Layer.RAFT, getEpoch(buffer, offset), index),
                buffer.getLong(payload),
                new Position(
                        Layer.LEGACY, buffer.getLong(payload + Long.BYTES), buffer.getLong(payload + 2 * Long.BYTES)));
    }

    /** Throws {@link IllegalArgumentException} unless {@code batch} holds exactly its count of well-formed entries. */
    public static void validate(EntryBatch batch) {
        ByteBuffer bytes = batch.bytes();
        int entryCount = 0;
        for (int offset = 0; offset < bytes.limit(); offset += getSize(bytes, offset), entryCount++) {
            if (!isWellFormed(bytes, offset)) {
                throw new IllegalArgumentException("malformed entry at offset " + offset);
            }
        }
        if (entryCount != batch.entryCount()) {
            throw new IllegalArgumentException(
                    "expected %d entries, found %d".formatted(batch.entryCount(), entryCount));
        }
    }

    private static boolean isWellFormed(ByteBuffer bytes, int offset) {
        int remainingBytes = bytes.limit() - offset;
        if (remainingBytes < HEADER_BYTES || Byte.toUnsignedInt(bytes.get(offset + TYPE_OFFSET)) >= TYPES.length) {
            return false;
        }
        int minSize = HEADER_BYTES + (getType(bytes, offset) == EntryType.FENCE ? FENCE_PAYLOAD_BYTES : 0);
        return getSize(bytes, offset) >= minSize
                && getSize(bytes, offset) <= remainingBytes
                && (getType(bytes, offset) != EntryType.EXPIRE || ExpirySlots.isWellFormed(new Entry(bytes, offset)));
    }
}
