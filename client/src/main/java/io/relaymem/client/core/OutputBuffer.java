package io.relaymem.client.core;

import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.Arrays;

/** A growable byte array in which the requests for one write system call are encoded. */
public final class OutputBuffer {
    private static final int MAX_HEADER_BYTES = 13;

    private byte[] array;
    private int length;

    public OutputBuffer() {
        this(1024);
    }

    OutputBuffer(int capacity) {
        array = new byte[capacity];
    }

    public void appendBytes(byte[] source) {
        appendBytes(source, 0, source.length);
    }

    void appendBytes(byte[] source, int offset, int byteCount) {
        reserveBytes(byteCount);
        System.arraycopy(source, offset, array, length, byteCount);
        length += byteCount;
    }

    /** Appends the RESP line of {@code type} and the non-negative {@code value}. */
    void appendHeader(char type, int value) {
        reserveBytes(MAX_HEADER_BYTES);
        length = putHeader(array, length, type, value);
    }

    /** Appends {@code value} as a RESP bulk string. */
    void appendBulk(byte[] value) {
        reserveBytes(MAX_HEADER_BYTES + value.length + 2);
        byte[] target = array;
        int offset = putHeader(target, length, '$', value.length);
        System.arraycopy(value, 0, target, offset, value.length);
        length = putLineEnd(target, offset + value.length);
    }

    void appendLineEnd() {
        reserveBytes(2);
        length = putLineEnd(array, length);
    }

    /** Returns the offset after the line. */
    private static int putHeader(byte[] target, int offset, char type, int value) {
        target[offset] = (byte) type;
        int end = offset + 2;
        for (int rest = value; rest >= 10; rest /= 10) {
            end++;
        }
        for (int index = end - 1, rest = value; index > offset; index--, rest /= 10) {
            target[index] = (byte) ('0' + rest % 10);
        }
        return putLineEnd(target, end);
    }

    private static int putLineEnd(byte[] target, int offset) {
        target[offset] = '\r';
        target[offset + 1] = '\n';
        return offset + 2;
    }

    void appendFloats(float[] values) {
        reserveBytes(values.length * Float.BYTES);
        ByteBuffer.wrap(array, length, values.length * Float.BYTES)
                .order(ByteOrder.LITTLE_ENDIAN)
                .asFloatBuffer()
                .put(values);
        length += values.length * Float.BYTES;
    }

    private void reserveBytes(int byteCount) {
        if (length + byteCount > array.length) {
            array = Arrays.copyOf(array, Math.max(2 * array.length, length + byteCount));
        }
    }

    void truncate(int newLength) {
        length = newLength;
    }

    byte[] getArray() {
        return array;
    }

    int getLength() {
        return length;
    }
}
