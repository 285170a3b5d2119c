package io.relaymem.engine.format;

import static java.nio.ByteOrder.LITTLE_ENDIAN;

import java.nio.BufferUnderflowException;
import java.nio.ByteBuffer;
import org.agrona.concurrent.UnsafeBuffer;

/** Helpers for the little-endian heap buffers of the command and snapshot formats. */
public final class Buffers {
    private Buffers() {}

    public static ByteBuffer allocate(int capacity) {
        return wrap(new byte[capacity]);
    }

    public static ByteBuffer wrap(byte[] bytes) {
        return ByteBuffer.wrap(bytes).order(LITTLE_ENDIAN);
    }

    /** Returns a view of {@code source}, which wraps a range of a {@link ByteBuffer}. */
    public static ByteBuffer toByteBuffer(UnsafeBuffer source) {
        ByteBuffer whole = source.byteBuffer();
        int offset = source.wrapAdjustment() - (whole.hasArray() ? whole.arrayOffset() : 0);
        return whole.duplicate().clear().slice(offset, source.capacity());
    }

    static byte[] copyRange(UnsafeBuffer source, int offset, int length) {
        byte[] bytes = new byte[length];
        source.getBytes(offset, bytes);
        return bytes;
    }

    /** Reads {@code length} bytes. The length is checked first, so a corrupt one cannot exhaust the heap. */
    public static byte[] readArray(ByteBuffer input, int length) {
        if (length < 0 || length > input.remaining()) {
            throw new BufferUnderflowException();
        }
        byte[] bytes = new byte[length];
        input.get(bytes);
        return bytes;
    }
}
