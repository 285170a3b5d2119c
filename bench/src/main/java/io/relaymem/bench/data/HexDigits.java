package io.relaymem.bench.data;

import java.util.Arrays;

/** Fixed-width lower-case hexadecimal numbers within byte arrays, with no string in between. */
final class HexDigits {
    static final int INVALID = -1;

    private static final byte[] VALUES = new byte[256];

    static {
        Arrays.fill(VALUES, (byte) INVALID);
        for (byte value = 0; value < 16; value++) {
            VALUES[Character.forDigit(value, 16)] = value;
        }
    }

    private HexDigits() {}

    static void writeNumber(int number, byte[] target, int offset, int digitCount) {
        for (int i = 0; i < digitCount; i++) {
            target[offset + i] = (byte) Character.forDigit((number >> (4 * (digitCount - 1 - i))) & 15, 16);
        }
    }

    /** Returns a negative number if a byte is not a digit. */
    static int parseNumber(byte[] source, int offset, int digitCount) {
        int number = 0;
        for (int i = 0; i < digitCount; i++) {
            number = (number << 4) | VALUES[source[offset + i] & 0xFF];
        }
        return number;
    }
}
