package io.relaymem.api;

import java.util.stream.IntStream;

/** Maps a namespace to its Redis Cluster hash slot. */
public final class HashSlots {
    public static final int SLOT_COUNT = 16_384;

    private static final int CRC16_POLYNOMIAL = 0x1021;

    /** At {@code 256 * n + b}, the CRC of the byte {@code b} and n zero bytes, so that four lookups need not wait for each other. */
    private static final int[] CRC16_TABLE =
            IntStream.range(0, 4 * 256).map(HashSlots::computeTableEntry).toArray();

    private HashSlots() {}

    /** Returns the slot of the first non-empty hash tag, {@code {tag}}, or otherwise of the whole name. */
    public static int computeSlot(byte[] namespace) {
        int tagStart = findByte(namespace, '{', 0) + 1;
        int tagEnd = tagStart == 0 ? -1 : findByte(namespace, '}', tagStart);
        int crc = tagEnd > tagStart
                ? computeCrc16(namespace, tagStart, tagEnd)
                : computeCrc16(namespace, 0, namespace.length);
        return crc & (SLOT_COUNT - 1);
    }

    /** Returns whether {@code prefix} has a whole hash tag, so that all names that start with it have its slot. */
    public static boolean hasHashTag(byte[] prefix) {
        int tagStart = findByte(prefix, '{', 0) + 1;
        return tagStart > 0 && findByte(prefix, '}', tagStart) > tagStart;
    }

    private static int findByte(byte[] bytes, char value, int start) {
        for (int index = start; index < bytes.length; index++) {
            if (bytes[index] == value) {
                return index;
            }
        }
        return -1;
    }

    private static int computeCrc16(byte[] bytes, int start, int end) {
        int crc = 0;
        int index = start;
        for (; index + 4 <= end; index += 4) {
            crc = CRC16_TABLE[3 * 256 + (((crc >>> Byte.SIZE) ^ bytes[index]) & 0xFF)]
                    ^ CRC16_TABLE[2 * 256 + ((crc ^ bytes[index + 1]) & 0xFF)]
                    ^ CRC16_TABLE[256 + (bytes[index + 2] & 0xFF)]
                    ^ CRC16_TABLE[bytes[index + 3] & 0xFF];
        }
        for (; index < end; index++) {
            crc = ((crc << Byte.SIZE) ^ CRC16_TABLE[((crc >>> Byte.SIZE) ^ bytes[index]) & 0xFF]) & 0xFFFF;
        }
        return crc;
    }

    private static int computeTableEntry(int tableIndex) {
        int crc = (tableIndex % 256) << Byte.SIZE;
        for (int bit = 0; bit < (1 + tableIndex / 256) * Byte.SIZE; bit++) {
            crc = (crc & 0x8000) == 0 ? crc << 1 : (crc << 1) ^ CRC16_POLYNOMIAL;
        }
        return crc & 0xFFFF;
    }
}
