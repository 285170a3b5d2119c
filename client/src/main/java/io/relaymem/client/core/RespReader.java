package io.relaymem.client.core;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.netty.handler.codec.DecoderException;
import org.jspecify.annotations.Nullable;

/** Reads RESP2 values from a byte array without copying them. */
final class RespReader {
    /** The input ends within a value. The caller decodes the same reply again when more input has arrived. */
    static final class IncompleteInputException extends Exception {
        IncompleteInputException() {
            super(null, null, false, false);
        }
    }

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
        return readNumber(':');
    }

    int readArrayLength() throws IncompleteInputException {
        return Math.toIntExact(readNumber('*'));
    }

    /** Skips a bulk string and returns its length, or -1 for null. */
    int readBulk() throws IncompleteInputException {
        int length = Math.toIntExact(readNumber('$'));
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
