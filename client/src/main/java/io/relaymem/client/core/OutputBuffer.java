package io.relaymem.client.core;

import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteOrder;
import java.util.Arrays;

/** A growable byte array in which the requests for one write system call are encoded. */
public final class OutputBuffer {
    private static final VarHandle FLOAT_VIEW =
            MethodHandles.byteArrayViewVarHandle(float[].class, ByteOrder.LITTLE_ENDIAN);

    private byte[] array = new byte[1024];
    private int length;

    public void appendBytes(byte[] source) {
        appendBytes(source, 0, source.length);
    }

    void appendBytes(byte[] source, int offset, int byteCount) {
        reserveBytes(byteCount);
        System.arraycopy(source, offset, array, length, byteCount);
        length += byteCount;
    }

    void appendByte(char value) {
        reserveBytes(1);
        array[length++] = (byte) value;
    }

    /** Appends the decimal digits of the non-negative {@code value}. */
    void appendDecimal(int value) {
        if (value >= 10) {
            appendDecimal(value / 10);
        }
        appendByte((char) ('0' + value % 10));
    }

    void appendFloats(float[] values) {
        reserveBytes(values.length * Float.BYTES);
        for (int i = 0; i < values.length; i++) {
            FLOAT_VIEW.set(array, length + i * Float.BYTES, values[i]);
        }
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
