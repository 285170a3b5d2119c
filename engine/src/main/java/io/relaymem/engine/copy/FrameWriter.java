package io.relaymem.engine.copy;

import static io.relaymem.engine.offheap.NativeMemory.copyToArray;

import io.relaymem.engine.format.Buffers;
import io.relaymem.engine.store.RequestIdExport;
import java.nio.ByteBuffer;
import java.util.Arrays;

/** Builds the frames of one chunk. */
@SuppressWarnings("ByteBufferBackingArray") // The buffer wraps a whole array.
final class FrameWriter implements RequestIdExport.Sink {
    private static final int HEADER_BYTES = 1 + Integer.BYTES;
    private static final int INITIAL_BYTES = 4 << 10;

    private final int expectedBytes;
    private ByteBuffer output = Buffers.allocate(INITIAL_BYTES);

    /** A chunk that outgrows a small buffer gets one of {@code expectedBytes} at once. */
    FrameWriter(int expectedBytes) {
        this.expectedBytes = expectedBytes;
    }

    int getByteCount() {
        return output.position();
    }

    ByteBuffer getFrames() {
        return output.slice(0, output.position());
    }

    void addFrame(ExportFrameType type, byte[] payload) {
        beginFrame(type, payload.length).put(payload);
    }

    void addFrame(ExportFrameType type, long address, int length) {
        beginFrame(type, length);
        copyPayload(address, length);
    }

    @Override
    public void addEntry(RequestIdExport.Kind kind, long address) {
        beginRequestId(kind);
        copyPayload(address, kind.getByteCount());
    }

    @Override
    public void addFingerprint(long fingerprint) {
        beginRequestId(RequestIdExport.Kind.FINGERPRINT).putLong(fingerprint);
    }

    @Override
    public void addInterval(int slot, long interval) {
        beginRequestId(RequestIdExport.Kind.INTERVAL).putLong(slot).putLong(interval);
    }

    private ByteBuffer beginRequestId(RequestIdExport.Kind kind) {
        return beginFrame(ExportFrameType.REQUEST_ID, 1 + kind.getByteCount()).put((byte) kind.ordinal());
    }

    private ByteBuffer beginFrame(ExportFrameType type, int length) {
        int requiredBytes = output.position() + HEADER_BYTES + length;
        if (requiredBytes > output.capacity()) {
            int capacity = Math.max(expectedBytes, requiredBytes + requiredBytes / 2);
            output = Buffers.wrap(Arrays.copyOf(output.array(), capacity)).position(output.position());
        }
        return output.put((byte) type.ordinal()).putInt(length);
    }

    private void copyPayload(long address, int length) {
        copyToArray(address, output.array(), output.position(), length);
        output.position(output.position() + length);
    }
}
