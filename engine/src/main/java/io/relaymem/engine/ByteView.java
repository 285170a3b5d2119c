package io.relaymem.engine;

import static io.relaymem.engine.offheap.NativeMemory.copyToArray;
import static io.relaymem.engine.offheap.NativeMemory.copyToArrayWithPadding;
import static io.relaymem.engine.offheap.NativeMemory.readBytes;

/** A range of the engine's native memory. It is valid until the next call on the {@link MemoryView} that returned it. */
public final class ByteView {
    private long address;
    private int length;

    ByteView() {}

    public int getLength() {
        return length;
    }

    public void copyTo(byte[] target, int offset) {
        copyToArray(address, target, offset, length);
    }

    /** Like {@link #copyTo}, but may also overwrite the 16 bytes from {@code offset}, which is faster for a short range. */
    public void copyWithPadding(byte[] target, int offset) {
        copyToArrayWithPadding(address, target, offset, length);
    }

    public byte[] toByteArray() {
        return readBytes(address, length);
    }

    ByteView setRange(long rangeAddress, int rangeLength) {
        address = rangeAddress;
        length = rangeLength;
        return this;
    }
}
