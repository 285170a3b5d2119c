package io.relaymem.consensus.log;

import java.nio.ByteBuffer;
import java.nio.ByteOrder;

/**
 * The layout of an encoded entry: size, type, epoch, timestamp and key, little-endian, followed by the payload. The entry of a
 * leader with a marked disk ends with a checksum: the CRC-32C of the payload, XOR a hash of the header.
 */
public final class EntryFormat {
    public static final int HEADER_BYTES = 29;

    static final int CHECKSUM_BYTES = Integer.BYTES;

    /** Set in the type of an entry with a checksum. They are two, so that one flipped bit cannot turn the check off. */
    private static final int CHECKSUM_FLAGS = 0xc0;

    private static final long HASH_MULTIPLIER = 0x9e3779b97f4a7c15L;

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
        return TYPES[getTypeOrdinal(buffer, offset)];
    }

    static int getPayloadLength(ByteBuffer buffer, int offset) {
        return getSize(buffer, offset) - HEADER_BYTES - (hasChecksum(buffer, offset) ? CHECKSUM_BYTES : 0);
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

    /** Extends the entry at {@code offset} by a checksum. {@code payloadChecksum} was computed where the payload originated. */
    static void addChecksum(ByteBuffer buffer, int offset, int payloadChecksum) {
        int size = getSize(buffer, offset);
        buffer.putInt(offset, size + CHECKSUM_BYTES)
                .put(offset + TYPE_OFFSET, (byte) (buffer.get(offset + TYPE_OFFSET) | CHECKSUM_FLAGS));
        buffer.putInt(offset + size, payloadChecksum ^ hashHeader(buffer, offset));
    }

    /** Returns whether the well-formed entry at {@code offset} has a correct checksum, or none. */
    public static boolean isIntact(ByteBuffer buffer, int offset) {
        if (!hasChecksum(buffer, offset)) {
            return true;
        }
        int length = getPayloadLength(buffer, offset);
        return buffer.getInt(offset + HEADER_BYTES + length)
                == (Checksums.computeChecksum(buffer, offset + HEADER_BYTES, length) ^ hashHeader(buffer, offset));
    }

    /** Throws {@link DamagedEntryException} unless all entries of this node's {@code batch} are well-formed and intact. */
    public static void requireIntact(EntryBatch batch, Position previous) {
        ByteBuffer bytes = batch.bytes();
        long index = previous.index() + 1;
        for (int offset = 0; offset < bytes.limit(); offset += getSize(bytes, offset), index++) {
            if (!isWellFormed(bytes, offset) || !isIntact(bytes, offset)) {
                throw new DamagedEntryException("the " + previous.layer() + " entry at index " + index);
            }
        }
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
        if (remainingBytes < HEADER_BYTES || getTypeOrdinal(bytes, offset) >= TYPES.length) {
            return false;
        }
        int minSize = HEADER_BYTES
                + (hasChecksum(bytes, offset) ? CHECKSUM_BYTES : 0)
                + (getType(bytes, offset) == EntryType.FENCE ? FENCE_PAYLOAD_BYTES : 0);
        return getSize(bytes, offset) >= minSize
                && getSize(bytes, offset) <= remainingBytes
                && (getType(bytes, offset) != EntryType.EXPIRE || ExpirySlots.isWellFormed(new Entry(bytes, offset)));
    }

    private static boolean hasChecksum(ByteBuffer buffer, int offset) {
        return (buffer.get(offset + TYPE_OFFSET) & CHECKSUM_FLAGS) == CHECKSUM_FLAGS;
    }

    private static int getTypeOrdinal(ByteBuffer buffer, int offset) {
        int value = Byte.toUnsignedInt(buffer.get(offset + TYPE_OFFSET));
        return value >= CHECKSUM_FLAGS ? value - CHECKSUM_FLAGS : value;
    }

    private static int hashHeader(ByteBuffer buffer, int offset) {
        long hash = mixHash(buffer.getLong(offset), getEpoch(buffer, offset));
        hash = mixHash(mixHash(hash, getTimestampMs(buffer, offset)), getKey(buffer, offset));
        return (int) mixHash(hash, 0);
    }

    private static long mixHash(long hash, long value) {
        long product = hash * HASH_MULTIPLIER;
        return (product ^ (product >>> Integer.SIZE)) + value;
    }
}
