package io.relaymem.engine.format;

import java.util.HexFormat;

/** Reads the time in a request id that is a UUIDv7 (RFC 9562). */
public final class Uuid7 {
    private static final int DIGIT_COUNT = 32;
    private static final int HYPHENATED_LENGTH = 36;
    private static final int TIME_DIGIT_COUNT = 12;
    private static final int VERSION_DIGIT = 12;
    private static final int VARIANT_DIGIT = 16;

    private Uuid7() {}

    /**
     * Returns the time, or {@link Command#NO_REQUEST_TIME} for any other text. The hyphens are required: without them, one
     * in 64 hexadecimal hashes would pass as a UUIDv7 with an arbitrary time.
     */
    public static long parseTimeMs(byte[] text) {
        if (text.length != HYPHENATED_LENGTH) {
            return Command.NO_REQUEST_TIME;
        }
        long timeMs = 0;
        int position = 0;
        for (int digitIndex = 0; digitIndex < DIGIT_COUNT; digitIndex++) {
            boolean followsHyphen = digitIndex >= 8 && digitIndex <= 20 && digitIndex % 4 == 0;
            if ((followsHyphen && text[position++] != '-') || !HexFormat.isHexDigit(text[position])) {
                return Command.NO_REQUEST_TIME;
            }
            int digit = HexFormat.fromHexDigit(text[position++]);
            if (digitIndex < TIME_DIGIT_COUNT) {
                timeMs = (timeMs << 4) | digit;
            } else if ((digitIndex == VERSION_DIGIT && digit != 7)
                    || (digitIndex == VARIANT_DIGIT && digit >> 2 != 0b10)) {
                return Command.NO_REQUEST_TIME;
            }
        }
        return timeMs;
    }
}
