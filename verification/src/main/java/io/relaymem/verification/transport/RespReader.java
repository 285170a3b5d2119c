package io.relaymem.verification.transport;

import java.io.EOFException;
import java.io.IOException;
import java.io.InputStream;
import java.net.ProtocolException;
import java.util.ArrayList;
import java.util.List;

/** Reads RESP2 values. It shares no code with the server or the client, so that a framing mistake cannot cancel out. */
final class RespReader {
    /** The null bulk string and the null array. */
    static final Object NULL = new Object();

    /** An error reply. */
    record ErrorLine(String text) {}

    private final InputStream input;
    private final byte[] buffer = new byte[1 << 16];
    private final StringBuilder line = new StringBuilder();
    private int position;
    private int limit;

    RespReader(InputStream input) {
        this.input = input;
    }

    /** Returns a String, an ErrorLine, a Long, a byte array, a List of these, or {@link #NULL}. */
    Object readValue() throws IOException {
        byte type = readByte();
        readLine();
        return switch (type) {
            case '+' -> line.toString();
            case '-' -> new ErrorLine(line.toString());
            case ':' -> parseNumber();
            case '$' -> readBulkString((int) parseNumber());
            case '*' -> readArray((int) parseNumber());
            default -> throw new ProtocolException("unknown RESP2 type byte " + type);
        };
    }

    private Object readArray(int length) throws IOException {
        List<Object> elements = new ArrayList<>();
        for (int i = 0; i < length; i++) {
            elements.add(readValue());
        }
        return length < 0 ? NULL : elements;
    }

    private Object readBulkString(int length) throws IOException {
        if (length < 0) {
            return NULL;
        }
        byte[] bytes = new byte[length];
        int bufferedCount = Math.min(length, limit - position);
        System.arraycopy(buffer, position, bytes, 0, bufferedCount);
        position += bufferedCount;
        for (int i = bufferedCount; i < length; i++) {
            bytes[i] = readByte();
        }
        readLine();
        if (!line.isEmpty()) {
            throw new ProtocolException("bulk string is longer than its declared length " + length);
        }
        return bytes;
    }

    private long parseNumber() throws ProtocolException {
        try {
            return Long.parseLong(line, 0, line.length(), 10);
        } catch (NumberFormatException e) {
            throw new ProtocolException("expected an integer, but received " + line);
        }
    }

    private void readLine() throws IOException {
        line.setLength(0);
        for (byte next = readByte(); next != '\r'; next = readByte()) {
            line.append((char) Byte.toUnsignedInt(next));
        }
        if (readByte() != '\n') {
            throw new ProtocolException("expected LF after CR in line " + line);
        }
    }

    private byte readByte() throws IOException {
        if (position == limit) {
            position = 0;
            limit = input.read(buffer);
            if (limit < 0) {
                throw new EOFException("connection closed by the node");
            }
        }
        return buffer[position++];
    }
}
