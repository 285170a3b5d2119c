package io.relaymem.engine.query;

import com.dynatrace.hash4j.hashing.HashStream64;
import io.relaymem.engine.offheap.NativeMemory;
import io.relaymem.engine.store.MemoryRecord;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteOrder;
import java.util.HexFormat;

/**
 * A position in a copy of a record's metadata. Stored metadata is valid JSON without white space, and only quotes,
 * backslashes and control characters are escaped, so the cursor compares values in place and validates nothing. A
 * general parser takes two to four times as long on typical metadata; see journal/filters.md.
 */
final class JsonCursor {
    private static final String ESCAPE_LETTERS = "\"\\/bfnrt";
    private static final String ESCAPED_CHARACTERS = "\"\\/\b\f\n\r\t";
    private static final int UNICODE_ESCAPE_LENGTH = 6;
    private static final int MAX_RETAINED_BYTES = 512;
    private static final long LOW_BITS = 0x0101_0101_0101_0101L;
    private static final VarHandle WORDS = MethodHandles.byteArrayViewVarHandle(long[].class, ByteOrder.LITTLE_ENDIAN);

    private byte[] json;
    private int position;

    JsonCursor(byte[] json, int position) {
        this.json = json;
        this.position = position;
    }

    /** Moves to the start of the metadata of {@code record}, and returns false if it has none. */
    boolean loadMetadata(long record) {
        int length = MemoryRecord.getMetadataLength(record);
        if (length > json.length) {
            json = new byte[2 * length];
        }
        NativeMemory.copyToArray(MemoryRecord.getMetadataAddress(record), json, 0, length);
        position = 0;
        return length > 0;
    }

    int getPosition() {
        return position;
    }

    void setPosition(int index) {
        position = index;
    }

    byte peekByte() {
        return json[position];
    }

    /** Advances if the next byte is {@code expected}, and returns whether it was. */
    boolean skipByte(char expected) {
        boolean isPresent = json[position] == expected;
        position += isPresent ? 1 : 0;
        return isPresent;
    }

    /** Advances to the comma or bracket after the current value, which is inside an object or array. */
    void skipValue() {
        int index = position;
        for (int depth = 0; ; index++) {
            if (depth > 0) {
                index = skipToQuoteOrBracket(index);
            }
            byte next = json[index];
            if (next == '"') {
                index = findClosingQuote(index);
            } else if (next == '{' || next == '[') {
                depth++;
            } else if ((next == ',' && depth == 0) || ((next == '}' || next == ']') && --depth < 0)) {
                position = index;
                return;
            }
        }
    }

    /** Advances over a key and its colon. */
    void skipKey() {
        position = findClosingQuote(position) + 2;
    }

    /** Compares the content of the string that starts at {@code quoteIndex} with {@code operand}, bytewise. */
    int compareString(int quoteIndex, byte[] operand) {
        int index = quoteIndex + 1;
        for (byte expected : operand) {
            int actual = Byte.toUnsignedInt(json[index]);
            if (actual == '"') {
                return -1;
            }
            int length = 1;
            if (actual == '\\') {
                actual = decodeEscape(index);
                length = getEscapeLength(index);
            }
            if (actual != Byte.toUnsignedInt(expected)) {
                return actual - Byte.toUnsignedInt(expected);
            }
            index += length;
        }
        return json[index] == '"' ? 0 : 1;
    }

    /** Adds the content of the string at the current position to {@code hash}. */
    void hashString(HashStream64 hash) {
        int start = position + 1;
        int index = start;
        while (json[index] != '"') {
            if (json[index] == '\\') {
                hash.putBytes(json, start, index - start).putByte((byte) decodeEscape(index));
                start = index + getEscapeLength(index);
                index = start;
            } else {
                index++;
            }
        }
        hash.putBytes(json, start, index - start);
    }

    /** Keeps an instance that lives long from retaining the copy of one large record. */
    void releaseLargeBuffer() {
        if (json.length > MAX_RETAINED_BYTES) {
            json = new byte[0];
        }
    }

    boolean isAtNumber() {
        return json[position] == '-' || (json[position] >= '0' && json[position] <= '9');
    }

    /** Returns the number at the current position. */
    JsonNumber peekNumber() {
        int end = position;
        while (json[end] != ',' && json[end] != '}' && json[end] != ']') {
            end++;
        }
        return JsonNumber.parse(json, position, end);
    }

    private int findClosingQuote(int quoteIndex) {
        int index = skipToQuoteOrBackslash(quoteIndex + 1);
        while (json[index] != '"') {
            index = skipToQuoteOrBackslash(index + (json[index] == '\\' ? 2 : 1));
        }
        return index;
    }

    /** Skips other bytes, eight at a time. Like the next method, it stops early near the end of the buffer. */
    private int skipToQuoteOrBackslash(int start) {
        int index = start;
        for (; index <= json.length - Long.BYTES; index += Long.BYTES) {
            long word = (long) WORDS.get(json, index);
            long matches = matchBytes(word, '"') | matchBytes(word, '\\');
            if (matches != 0) {
                return index + Long.numberOfTrailingZeros(matches) / Byte.SIZE;
            }
        }
        return index;
    }

    private int skipToQuoteOrBracket(int start) {
        int index = start;
        for (; index <= json.length - Long.BYTES; index += Long.BYTES) {
            long word = (long) WORDS.get(json, index);
            // This bit turns square brackets into braces.
            long folded = word | (('{' - '[') * LOW_BITS);
            long matches = matchBytes(word, '"') | matchBytes(folded, '{') | matchBytes(folded, '}');
            if (matches != 0) {
                return index + Long.numberOfTrailingZeros(matches) / Byte.SIZE;
            }
        }
        return index;
    }

    /** Returns a mask whose lowest bit lies in the first byte of {@code word} that equals {@code expected}, or 0. */
    private static long matchBytes(long word, char expected) {
        long difference = word ^ (expected * LOW_BITS);
        return (difference - LOW_BITS) & ~difference & (LOW_BITS << (Byte.SIZE - 1));
    }

    private int getEscapeLength(int backslashIndex) {
        return json[backslashIndex + 1] == 'u' ? UNICODE_ESCAPE_LENGTH : 2;
    }

    private int decodeEscape(int backslashIndex) {
        byte letter = json[backslashIndex + 1];
        if (letter != 'u') {
            return ESCAPED_CHARACTERS.charAt(ESCAPE_LETTERS.indexOf(letter));
        }
        int end = backslashIndex + UNICODE_ESCAPE_LENGTH;
        return HexFormat.fromHexDigit(json[end - 2]) * 16 + HexFormat.fromHexDigit(json[end - 1]);
    }
}
