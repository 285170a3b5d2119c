package io.relaymem.bench.data;

import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteOrder;
import java.util.Arrays;

/** Fixed-width lower-case hexadecimal numbers within byte arrays, with no string in between. */
final class HexDigits {
    static final int INVALID = -1;

    private static final long SIX_ONES = 0x01_01_01_01_01_01L;
    private static final VarHandle INT_VIEW = MethodHandles.byteArrayViewVarHandle(int[].class, ByteOrder.BIG_ENDIAN);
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

    /** Like {@link #parseNumber} for six digits, which it decodes side by side in one long. */
    static int parseSixDigits(byte[] source, int offset) {
        long digits = (Integer.toUnsignedLong((int) INT_VIEW.get(source, offset)) << Short.SIZE)
                | Integer.toUnsignedLong((int) INT_VIEW.get(source, offset + 2));
        // Only letters have the bit 0x40.
        long values = (digits & (0xF * SIX_ONES)) + ((digits >>> 6) & SIX_ONES) * 9;
        long nibbles = values & (0xF * SIX_ONES);
        long letterFlags = ((nibbles + 6 * SIX_ONES) >>> 4) & SIX_ONES;
        long expectedDigits = nibbles + '0' * SIX_ONES + letterFlags * ('a' - '0' - 10);
        return digits == expectedDigits ? (int) Long.compress(nibbles, 0xF * SIX_ONES) : INVALID;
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
