package io.relaymem.server.http;

import com.fasterxml.jackson.core.io.NumberOutput;
import io.relaymem.server.reply.ReplyBuffer;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteOrder;
import java.util.stream.LongStream;

/**
 * Writes floats as {@link Float#toString} does: the shortest decimal that identifies the value. The usual components of
 * a vector need only exact 64-bit arithmetic and no string; Jackson formats the others (journal/http-speed.md).
 */
final class JsonFloats {
    static final float MIN_FAST_MAGNITUDE = 1e-3f;
    static final float FAST_MAGNITUDE_LIMIT = 10;

    private static final VarHandle WORD = MethodHandles.byteArrayViewVarHandle(long[].class, ByteOrder.LITTLE_ENDIAN);
    private static final int FRACTION_BITS = Float.PRECISION - 1;
    private static final int IMPLICIT_BIT = 1 << FRACTION_BITS;
    private static final int MAX_DECIMAL_COUNT = 10;
    private static final int MAX_FAST_BYTES = "-0.".length() + MAX_DECIMAL_COUNT;
    private static final long WORD_RADIX = 100_000_000;
    private static final long ZERO_CHARACTERS = 0x3030_3030_3030_3030L;
    private static final long[] POWERS_OF_TEN = LongStream.iterate(1, power -> 10 * power)
            .limit(MAX_DECIMAL_COUNT + 1)
            .toArray();

    private JsonFloats() {}

    static void writeFloat(ReplyBuffer buffer, float value) {
        float magnitude = Math.abs(value);
        int bits = Float.floatToRawIntBits(value);
        int fraction = bits & (IMPLICIT_BIT - 1);
        // A power of two has an asymmetric rounding interval.
        if (magnitude >= MIN_FAST_MAGNITUDE && magnitude < FAST_MAGNITUDE_LIMIT && fraction != 0) {
            long decimal = findShortestDecimal(IMPLICIT_BIT | fraction, FRACTION_BITS - Math.getExponent(value));
            writeDecimal(buffer, bits >>> (Integer.SIZE - 1), decimal);
        } else {
            buffer.writeText(NumberOutput.toString(value, /* useFastWriter= */ true));
        }
    }

    /** Returns, in units of 1e-10, the shortest decimal that rounds to {@code significand / 2^binaryScale}. */
    private static long findShortestDecimal(int significand, int binaryScale) {
        // 1233 / 4096 is log10(2). The rounding interval then contains 1 to 10 numbers with this many decimals.
        int decimalCount = ((binaryScale * 1233) >>> 12) + 1;
        // These are fixed-point numbers with `shift` fraction bits, in units of the last decimal.
        int shift = binaryScale + 1;
        long radius = POWERS_OF_TEN[decimalCount];
        long center = 2L * significand * radius;

        long nearestTiesToEven = (center + (1L << binaryScale) - 1 + ((center >>> shift) & 1)) >>> shift;
        long shorter = ((center + radius) >>> shift) / 10 * 10;
        // All ones if the interval contains `shorter`. A branch would be mispredicted for every third value.
        long shorterMask = (center - radius - (shorter << shift)) >> (Long.SIZE - 1);
        long digits = (shorter & shorterMask) | (nearestTiesToEven & ~shorterMask);
        return digits * POWERS_OF_TEN[MAX_DECIMAL_COUNT - decimalCount];
    }

    /** Writes one digit before the point, and no trailing zero after the first decimal. */
    private static void writeDecimal(ReplyBuffer buffer, int signBit, long decimal) {
        int start = buffer.reserveRange(MAX_FAST_BYTES);
        byte[] array = buffer.getArray();
        array[start] = '-';
        int position = start + signBit;
        int hundredths = (int) (decimal / WORD_RADIX);
        array[position++] = (byte) ('0' + hundredths / 100);
        array[position++] = '.';
        array[position++] = (byte) ('0' + hundredths / 10 % 10);
        array[position++] = (byte) ('0' + hundredths % 10);
        long lastDigits = ReplyBuffer.computeDigits(decimal % WORD_RADIX);
        WORD.set(array, position, lastDigits | ZERO_CHARACTERS);
        position += Long.BYTES - Long.numberOfLeadingZeros(lastDigits) / Byte.SIZE;
        buffer.commitRange(lastDigits == 0 && hundredths % 10 == 0 ? position - 1 : position);
    }
}
