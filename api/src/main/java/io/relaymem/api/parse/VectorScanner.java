package io.relaymem.api.parse;

import com.fasterxml.jackson.core.io.NumberInput;
import java.util.stream.DoubleStream;

/**
 * Reads the usual JSON form of a vector in one pass. It accepts a subset of JSON and reports no errors: the general parser
 * reads whatever it declines (journal/http-speed.md).
 */
final class VectorScanner {
    private static final int MAX_DIGIT_COUNT = 30;
    private static final int MAX_EXPONENT_DIGIT_COUNT = 2;

    /** Appending a digit to a smaller value cannot overflow. */
    private static final long ACCUMULATOR_LIMIT = Long.MAX_VALUE / 10;

    /** Those that a double holds exactly. */
    private static final double[] POWERS_OF_TEN =
            DoubleStream.iterate(1, power -> 10 * power).limit(23).toArray();

    /** The distance from a float to the midpoint before its successor, in units of a double's last bit. */
    private static final long HALF_FLOAT_ULP = 1L << (Double.PRECISION - Float.PRECISION - 1);

    /** Exceeds the error of rounding the digits to a double and dividing them, in the same units. */
    private static final long MAX_ERROR = 4;

    private final char[] text;
    private final int end;
    private int position;
    private long accumulator;

    /** {@code start} is the index after the opening bracket. */
    VectorScanner(char[] text, int start, int end) {
        this.text = text;
        this.end = end;
        position = start;
    }

    /** Fills {@code components} and returns the index of the closing bracket, or -1 for any other form or length. */
    int scanComponents(float[] components) {
        for (int index = 0; index < components.length; index++) {
            if (index > 0 && !skipCharacter(',')) {
                return -1;
            }
            skipCharacter(' ');
            components[index] = scanNumber();
            if (Float.isNaN(components[index])) {
                return -1;
            }
        }
        return skipCharacter(']') ? position - 1 : -1;
    }

    /** Returns NaN if it declines the number. */
    private float scanNumber() {
        int start = position;
        // A branch on the sign would be mispredicted for half of the components.
        int signBit = start < end ? ((text[start] ^ '-') - 1) >>> (Integer.SIZE - 1) : 0;
        position += signBit;
        accumulator = 0;
        int integerDigitCount = scanDigits(MAX_DIGIT_COUNT);
        if (integerDigitCount == 0 || (integerDigitCount > 1 && text[start + signBit] == '0')) {
            return Float.NaN;
        }
        int scale = 0;
        if (skipCharacter('.')) {
            scale = scanDigits(MAX_DIGIT_COUNT);
            if (scale == 0) {
                return Float.NaN;
            }
        }
        long digits = accumulator;
        if (skipCharacter('e') || skipCharacter('E')) {
            accumulator = 0;
            if (!skipCharacter('-') || scanDigits(MAX_EXPONENT_DIGIT_COUNT) == 0) {
                return Float.NaN;
            }
            scale += (int) accumulator;
        }
        if (scale < POWERS_OF_TEN.length) {
            double magnitude = (double) digits / POWERS_OF_TEN[scale];
            if (!isNearFloatMidpoint(magnitude)) {
                return Float.intBitsToFloat(
                        Float.floatToRawIntBits((float) magnitude) | (signBit << (Integer.SIZE - 1)));
            }
        }
        return NumberInput.parseFloat(text, start, position - start, /* useFastParser= */ true);
    }

    /** Only there can rounding to a double first change the float. */
    private static boolean isNearFloatMidpoint(double value) {
        long extraBits = Double.doubleToRawLongBits(value) & (2 * HALF_FLOAT_ULP - 1);
        return Math.abs(extraBits - HALF_FLOAT_ULP) <= MAX_ERROR;
    }

    /** Appends digits to the accumulator, and returns their count. A digit that remains makes the caller decline. */
    private int scanDigits(int maxCount) {
        int start = position;
        int limit = Math.min(end, start + maxCount);
        int index = start;
        long value = accumulator;
        for (; index < limit && value < ACCUMULATOR_LIMIT && text[index] >= '0' && text[index] <= '9'; index++) {
            value = 10 * value + (text[index] - '0');
        }
        accumulator = value;
        position = index;
        return index - start;
    }

    private boolean skipCharacter(char expected) {
        boolean isPresent = position < end && text[position] == expected;
        if (isPresent) {
            position++;
        }
        return isPresent;
    }
}
