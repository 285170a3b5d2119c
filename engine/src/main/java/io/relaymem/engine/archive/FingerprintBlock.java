package io.relaymem.engine.archive;

import io.relaymem.api.HashSlots;
import io.relaymem.engine.format.Buffers;
import io.relaymem.engine.store.DamagedStateException;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.zip.CRC32C;

/**
 * A reusable buffer for one block of a {@link FingerprintRun}, which is the payload of one snapshot frame.
 *
 * <pre>
 * CRC-32C of the rest (4) | block index (4) | partition (1) | unused (2) | entries: key (8), day (2)
 * </pre>
 *
 * <p>Entries ascend by key and then by day. With its frame header, a full block is one page of the file.
 */
public final class FingerprintBlock {
    static final int CAPACITY = 408;

    private static final int ENTRY_BYTES = Long.BYTES + Character.BYTES;
    private static final int SLOT_BITS = Integer.numberOfTrailingZeros(HashSlots.SLOT_COUNT);
    private static final int PAGE_BYTES = 4_096;
    private static final int INDEX = Integer.BYTES;
    private static final int PARTITION = INDEX + Integer.BYTES;
    private static final int ENTRIES = PARTITION + 3;
    private static final int MAX_BYTES = ENTRIES + CAPACITY * ENTRY_BYTES;

    private final ByteBuffer bytes = Buffers.allocate(MAX_BYTES).limit(ENTRIES);
    private final CRC32C checksum = new CRC32C();

    /** Moves the slot to the high bits, so that the keys of each slot are adjacent and the slots ascend. */
    public static long toKey(long fingerprint) {
        return Long.rotateRight(fingerprint, SLOT_BITS) ^ Long.MIN_VALUE;
    }

    public static long toFingerprint(long key) {
        return Long.rotateLeft(key ^ Long.MIN_VALUE, SLOT_BITS);
    }

    static int getSlot(long key) {
        return (int) toFingerprint(key) & (HashSlots.SLOT_COUNT - 1);
    }

    public int getEntryCount() {
        return (bytes.limit() - ENTRIES) / ENTRY_BYTES;
    }

    public int getPartition() {
        return Byte.toUnsignedInt(bytes.get(PARTITION));
    }

    public long getKey(int entryIndex) {
        return bytes.getLong(ENTRIES + entryIndex * ENTRY_BYTES);
    }

    public int getDay(int entryIndex) {
        return bytes.getChar(ENTRIES + entryIndex * ENTRY_BYTES + Long.BYTES);
    }

    /** Copies a frame's payload, or throws {@link IllegalArgumentException} if that is no block. */
    public void decode(ByteBuffer payload) {
        int length = payload.remaining();
        if (length <= ENTRIES || length > MAX_BYTES || (length - ENTRIES) % ENTRY_BYTES != 0) {
            throw new IllegalArgumentException("invalid block of fingerprints with " + length + " bytes");
        }
        if (bytes.clear().put(payload).flip().getInt(0) != computeChecksum()) {
            throw new IllegalArgumentException("block " + getIndex() + " of fingerprints has a wrong checksum");
        }
    }

    int getIndex() {
        return bytes.getInt(INDEX);
    }

    /** Returns the last entry whose key is at most {@code key}, or -1. */
    int findFloorIndex(long key) {
        int low = -1;
        for (int high = getEntryCount(); high - low > 1; ) {
            int middle = (low + high) >> 1;
            if (getKey(middle) <= key) {
                low = middle;
            } else {
                high = middle;
            }
        }
        return low;
    }

    void clear() {
        bytes.limit(ENTRIES);
    }

    void addEntry(long key, int day) {
        int end = bytes.limit();
        bytes.limit(end + ENTRY_BYTES).putLong(end, key).putChar(end + Long.BYTES, (char) day);
    }

    /** Returns the frame's payload, which is valid until the next change. */
    ByteBuffer encode(int partition, int blockIndex) {
        return bytes.putInt(INDEX, blockIndex)
                .put(PARTITION, (byte) partition)
                .putInt(0, computeChecksum())
                .rewind();
    }

    /** Throws {@link DamagedStateException} unless the block is read and intact. */
    void readFrom(StoredPart part, int blockIndex, int entryCount) {
        try {
            part.read(
                    bytes.clear().limit(ENTRIES + entryCount * ENTRY_BYTES),
                    (blockIndex + 1L) * PAGE_BYTES - MAX_BYTES);
            if (bytes.getInt(0) != computeChecksum() || getIndex() != blockIndex) {
                throw new IOException("block " + blockIndex + " has a wrong checksum or index");
            }
        } catch (IOException cause) {
            throw DamagedStateException.ofStoredFingerprints(cause);
        }
    }

    private int computeChecksum() {
        checksum.reset();
        checksum.update(bytes.position(INDEX));
        return (int) checksum.getValue();
    }
}
