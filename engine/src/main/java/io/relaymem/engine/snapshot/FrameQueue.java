package io.relaymem.engine.snapshot;

import static io.relaymem.engine.offheap.NativeMemory.NULL;
import static io.relaymem.engine.offheap.NativeMemory.copyToArray;

import io.relaymem.engine.format.Buffers;
import java.nio.BufferUnderflowException;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.List;
import java.util.function.BiConsumer;

/** A FIFO of bytes that converts between whole frames and the arbitrary chunks in which storage reads and writes. */
final class FrameQueue {

    private static final List<FrameType> TYPES = List.of(FrameType.values());

    private byte[] bytes;
    private ByteBuffer buffer;
    private int head;
    private int tail;

    FrameQueue() {
        this(256);
    }

    FrameQueue(int initialCapacity) {
        bytes = new byte[initialCapacity];
        buffer = Buffers.wrap(bytes);
    }

    boolean isEmpty() {
        return head == tail;
    }

    int getByteCount() {
        return tail - head;
    }

    /** Adds a frame with the remaining bytes of {@code payload}, without consuming them. */
    void addFrame(FrameType type, ByteBuffer payload) {
        int start = reserveBytes(FrameType.HEADER_BYTES + payload.remaining());
        buffer.putInt(start, payload.remaining()).put(start + Integer.BYTES, (byte) type.ordinal());
        payload.get(payload.position(), bytes, start + FrameType.HEADER_BYTES, payload.remaining());
    }

    void addFrame(FrameType type, byte[] payload) {
        addFrame(type, payload, NULL, 0);
    }

    /** Adds a frame whose payload is {@code prefix}, followed by a range of native memory. */
    void addFrame(FrameType type, byte[] prefix, long address, int length) {
        int start = reserveBytes(FrameType.HEADER_BYTES + prefix.length + length);
        buffer.position(start)
                .putInt(prefix.length + length)
                .put((byte) type.ordinal())
                .put(prefix);
        copyToArray(address, bytes, buffer.position(), length);
    }

    /** Moves as many bytes as fit into {@code target}. */
    void drainBytes(ByteBuffer target) {
        int length = Math.min(tail - head, target.remaining());
        target.put(bytes, head, length);
        head += length;
    }

    void addBytes(ByteBuffer source, int length) {
        int start = reserveBytes(length);
        source.get(bytes, start, length);
    }

    /** Removes all complete frames, and passes each to {@code consumer} with a payload that is valid during the call. */
    void drainFrames(BiConsumer<FrameType, ByteBuffer> consumer) {
        ByteBuffer payload = Buffers.wrap(bytes);
        while (tail - head >= FrameType.HEADER_BYTES) {
            int length = buffer.getInt(head);
            int ordinal = Byte.toUnsignedInt(bytes[head + Integer.BYTES]);
            if (length < 0 || length > FrameType.MAX_PAYLOAD_BYTES || ordinal >= TYPES.size()) {
                throw new IllegalArgumentException(
                        "invalid snapshot frame of type " + ordinal + " and length " + length);
            }
            int start = head + FrameType.HEADER_BYTES;
            if (tail - start < length) {
                return;
            }
            head = start + length;
            try {
                consumer.accept(TYPES.get(ordinal), payload.limit(head).position(start));
            } catch (BufferUnderflowException cause) {
                throw new IllegalArgumentException("truncated " + TYPES.get(ordinal) + " frame in the snapshot", cause);
            }
        }
    }

    /** Extends the queue by {@code length} bytes and returns the index of the first. */
    private int reserveBytes(int length) {
        if (head > 0) {
            System.arraycopy(bytes, head, bytes, 0, tail - head);
            tail -= head;
            head = 0;
        }
        if (tail + length > bytes.length) {
            bytes = Arrays.copyOf(bytes, Math.max(tail + length, 2 * bytes.length));
            buffer = Buffers.wrap(bytes);
        }
        tail += length;
        return tail - length;
    }
}
