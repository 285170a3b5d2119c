package io.relaymem.engine.query;

import com.dynatrace.hash4j.hashing.HashStream64;

/**
 * The text of a JSON number, read as {@code sign × 0.digits × 10^exponent}. Comparison is exact and takes linear time.
 * {@code BigDecimal} would take quadratic time to parse the 16,000 digits that metadata may hold, and refuses large
 * exponents.
 *
 * @param firstDigit the index in {@code text} of the first digit other than 0
 * @param digitsEnd the index after the last digit before the exponent
 */
record JsonNumber(byte[] text, int sign, int firstDigit, int digitsEnd, long exponent) {
    /** Larger exponents are clamped. That preserves their order against a filter's operand, whose exponent is smaller. */
    private static final long MAX_EXPONENT = 1_000_000_000_000L;

    /** Parses the valid JSON number from {@code start} to {@code end}. */
    static JsonNumber parse(byte[] text, int start, int end) {
        int firstDigit = -1;
        int point = -1;
        int index = start;
        for (; index < end && text[index] != 'e' && text[index] != 'E'; index++) {
            if (text[index] == '.') {
                point = index;
            } else if (firstDigit < 0 && text[index] > '0') {
                firstDigit = index;
            }
        }
        int integerEnd = point < 0 ? index : point;
        long exponent =
                integerEnd - firstDigit + (firstDigit > integerEnd ? 1 : 0) + parseExponent(text, index + 1, end);
        int sign = text[start] == '-' ? -1 : 1;
        return new JsonNumber(text, firstDigit < 0 ? 0 : sign, firstDigit, index, exponent);
    }

    int compareValue(JsonNumber other) {
        if (sign != other.sign || sign == 0) {
            return Integer.compare(sign, other.sign);
        }
        return sign * (exponent == other.exponent ? compareDigits(other) : Long.compare(exponent, other.exponent));
    }

    /** Adds the same bytes to {@code hash} for all numbers that are equal. */
    void hashValue(HashStream64 hash) {
        hash.putByte((byte) sign);
        if (sign == 0) {
            return;
        }
        hash.putLong(exponent);
        int end = digitsEnd;
        while (text[end - 1] == '0' || text[end - 1] == '.') {
            end--;
        }
        for (int index = firstDigit; index < end; index = findNextDigit(index)) {
            hash.putByte(text[index]);
        }
    }

    private int compareDigits(JsonNumber other) {
        int index = firstDigit;
        int otherIndex = other.firstDigit;
        while (index < digitsEnd || otherIndex < other.digitsEnd) {
            int order = getDigit(index) - other.getDigit(otherIndex);
            if (order != 0) {
                return order;
            }
            index = findNextDigit(index);
            otherIndex = other.findNextDigit(otherIndex);
        }
        return 0;
    }

    private int getDigit(int index) {
        return index < digitsEnd ? text[index] - '0' : 0;
    }

    private int findNextDigit(int index) {
        return index + 1 < digitsEnd && text[index + 1] == '.' ? index + 2 : index + 1;
    }

    private static long parseExponent(byte[] text, int start, int end) {
        long magnitude = 0;
        for (int index = start; index < end; index++) {
            if (text[index] >= '0') {
                magnitude = Math.min(MAX_EXPONENT, magnitude * 10 + text[index] - '0');
            }
        }
        return start < end && text[start] == '-' ? -magnitude : magnitude;
    }
}
