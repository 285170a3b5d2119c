package io.relaymem.consensus.log;

import static java.nio.ByteOrder.LITTLE_ENDIAN;

import io.relaymem.consensus.request.NamespaceHashes;
import java.nio.ByteBuffer;
import java.util.Arrays;

/**
 * The payload of an {@link EntryType#EXPIRE} entry: a format version and 16-bit hash slots. The entries of the first
 * format have no payload.
 */
public final class ExpirySlots {
    private static final byte FORMAT_VERSION = 2;

    private ExpirySlots() {}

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

    static boolean isWellFormed(Entry entry) {
        int length = entry.getPayloadLength();
        return length == 0
                || (length > 1
                        && length % Character.BYTES == 1
                        && entry.buffer().get(entry.getPayloadOffset()) == FORMAT_VERSION
                        && Arrays.stream(decodeSlots(entry)).allMatch(slot -> slot < NamespaceHashes.SLOT_COUNT));
    }
}
