package io.relaymem.consensus.log;

import static java.nio.ByteOrder.LITTLE_ENDIAN;

import java.nio.ByteBuffer;
import java.util.Arrays;

/**
 * The hash slots in the log. The payload of an {@link EntryType#EXPIRE} entry is a format version and its 16-bit slots;
 * the entries of the first format have no payload. The highest bits of a namespace hash are the namespace's slot.
 */
public final class ExpirySlots {
    private static final int SLOT_BITS = 14;

    static final int SLOT_COUNT = 1 << SLOT_BITS;

    private static final int SLOT_SHIFT = Long.SIZE - SLOT_BITS;
    private static final byte FORMAT_VERSION = 2;

    private ExpirySlots() {}

    /** Returns the namespace hash that a submission reports for a name with {@code nameHash} in {@code slot}. */
    public static long createNamespaceHash(long nameHash, int slot) {
        return ((long) slot << SLOT_SHIFT) | (nameHash & (-1L >>> SLOT_BITS));
    }

    public static byte[] encodePayload(int[] slots) {
        ByteBuffer payload =
                ByteBuffer.allocate(1 + slots.length * Character.BYTES).order(LITTLE_ENDIAN);
        payload.put(FORMAT_VERSION);
        for (int slot : slots) {
            payload.putChar((char) slot);
        }
        return payload.array();
    }

    /** Returns no slot for an entry of the first format, which can change any namespace. */
    public static int[] decodeSlots(Entry entry) {
        int[] slots = new int[entry.getPayloadLength() / Character.BYTES];
        Arrays.setAll(slots, i -> entry.buffer().getChar(entry.getPayloadOffset() + 1 + i * Character.BYTES));
        return slots;
    }

    static int getSlot(long namespaceHash) {
        return (int) (namespaceHash >>> SLOT_SHIFT);
    }

    static boolean isWellFormed(Entry entry) {
        int length = entry.getPayloadLength();
        return length == 0
                || (length > 1
                        && length % Character.BYTES == 1
                        && entry.buffer().get(entry.getPayloadOffset()) == FORMAT_VERSION
                        && Arrays.stream(decodeSlots(entry)).allMatch(slot -> slot < SLOT_COUNT));
    }
}
