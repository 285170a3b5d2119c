package io.relaymem.client.core;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.netty.handler.codec.DecoderException;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteOrder;
import org.jspecify.annotations.Nullable;

/** Reads RESP2 values from a byte array without copying them. */
final class RespReader {
    /** The input ends within a value. The caller decodes the same reply again when more input has arrived. */
    static final class IncompleteInputException extends Exception {
        IncompleteInputException() {
            super(null, null, false, false);
        }
    }

    private static final VarHandle WORD = MethodHandles.byteArrayViewVarHandle(long[].class, ByteOrder.LITTLE_ENDIAN);

    /** The five bytes of a null bulk string, the first in the lowest bits. */
    private static final long NULL_LINE = 0x0A_0D_31_2D_24L;

    private static final int NULL_LINE_BYTES = 5;

    /** The bit that is set in every ASCII digit, and in neither a minus sign nor a carriage return. */
    private static final long DIGIT_BITS = 0x1010_1010_1010_1010L;

    private final byte[] bytes;
    private final int limit;
    private int position;
    private int bulkOffset;

    RespReader(byte[] bytes, int limit) {
        this.bytes = bytes;
        this.limit = limit;
    }

    byte[] getBytes() {
        return bytes;
    }

    int getPosition() {
        return position;
    }

    /** Returns the offset of the content of the last bulk string read. */
    int getBulkOffset() {
        return bulkOffset;
    }

    byte peekType() throws IncompleteInputException {
        if (position >= limit) {
            throw new IncompleteInputException();
        }
        return bytes[position];
    }

    long readInteger() throws IncompleteInputException {
        int start = position;
        if (start > limit - 2 * Long.BYTES || bytes[start] != ':') {
            return readNumber(':');
        }
        // All digits are converted at once, because the processor cannot predict their count.
        long word = (long) WORD.get(bytes, start + 1);
        int digitCount = Long.numberOfTrailingZeros(~word & DIGIT_BITS) >>> 3;
        int end = start + 1 + digitCount;
        if (digitCount == 0 || bytes[end] != '\r') {
            return readNumber(':');
        }
        position = end + 2;
        long digits = (word << (Long.SIZE - Byte.SIZE * digitCount)) & 0x0F0F_0F0F_0F0F_0F0FL;
        long pairs = (digits * 10 + (digits >>> 8)) & 0x00FF_00FF_00FF_00FFL;
        long quadruples = (pairs * 100 + (pairs >>> 16)) & 0x0000_FFFF_0000_FFFFL;
        return (quadruples * 10_000 + (quadruples >>> 32)) & 0xFFFF_FFFFL;
    }

    int readArrayLength() throws IncompleteInputException {
        return readLength('*');
    }

    /** Skips a bulk string and returns its length, or -1 for null. */
    int readBulk() throws IncompleteInputException {
        int length = readLength('$');
        bulkOffset = position;
        if (length >= 0) {
            if (length > limit - position - 2) {
                throw new IncompleteInputException();
            }
            position += length + 2;
        }
        return length;
    }

    @Nullable
    String readBulkText() throws IncompleteInputException {
        int length = readBulk();
        return length < 0 ? null : new String(bytes, bulkOffset, length, UTF_8);
    }

    /** Reads a simple string or an error, without its type byte. */
    String readLine() throws IncompleteInputException {
        for (int end = position; end + 1 < limit; end++) {
            if (bytes[end] == '\r') {
                String line = new String(bytes, position + 1, end - position - 1, UTF_8);
                position = end + 2;
                return line;
            }
        }
        throw new IncompleteInputException();
    }

    /** Reads null or a length of up to three digits from one word, and any other byte by byte. */
    private int readLength(char type) throws IncompleteInputException {
        int start = position;
        if (start <= limit - Long.BYTES) {
            long word = (long) WORD.get(bytes, start);
            int firstDigit = (int) (word >>> 8) & 0xF;
            if (((int) word & 0x00FF_F0FF) == (type | 0x000D_3000)) {
                position = start + 4;
                return firstDigit;
            }
            if (type == '$' && (word & 0xFF_FFFF_FFFFL) == NULL_LINE) {
                position = start + NULL_LINE_BYTES;
                return -1;
            }
            // The fourth byte is a digit or the carriage return. Text lengths vary too much for a branch on that.
            int hasThirdDigit = (int) (word >>> 28) & 1;
            if (((int) word & 0x00F0_F0FF) == (type | 0x0030_3000)
                    && (byte) (word >>> (24 + 8 * hasThirdDigit)) == '\r') {
                int pair = 10 * firstDigit + ((int) (word >>> 16) & 0xF);
                position = start + 5 + hasThirdDigit;
                return pair + ((9 * pair + ((int) (word >>> 24) & 0xF)) & -hasThirdDigit);
            }
        }
        return Math.toIntExact(readNumber(type));
    }

    private long readNumber(char type) throws IncompleteInputException {
        if (peekType() != type) {
            throw new DecoderException("expected RESP type '" + type + "', but found byte " + bytes[position]);
        }
        byte[] input = bytes;
        long magnitude = 0;
        boolean negative = false;
        for (int i = position + 1; i + 1 < limit; i++) {
            int digit = input[i] - '0';
            if (digit >= 0) {
                magnitude = magnitude * 10 + digit;
            } else if (input[i] == '-') {
                negative = true;
            } else {
                position = i + 2;
                return negative ? -magnitude : magnitude;
            }
        }
        throw new IncompleteInputException();
    }
}
