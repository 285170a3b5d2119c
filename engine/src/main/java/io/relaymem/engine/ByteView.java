package io.relaymem.engine;

import static io.relaymem.engine.offheap.NativeMemory.copyBytes;
import static io.relaymem.engine.offheap.NativeMemory.copyToArray;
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

    /** Copies to native memory, which must have room for {@link #getLength} bytes. */
    public void copyToAddress(long nativeAddress) {
        copyBytes(address, nativeAddress, length);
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
