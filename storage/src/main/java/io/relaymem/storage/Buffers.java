package io.relaymem.storage;

import io.relaymem.storage.file.LocalDisk;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.zip.CRC32C;

/** Operations on byte buffers that the file formats share. All formats are little-endian. */
public final class Buffers {
    private static final byte[] ZEROS = new byte[LocalDisk.PAGE_BYTES];

    private Buffers() {}

    public static ByteBuffer allocate(int byteCount) {
        return ByteBuffer.allocate(byteCount).order(ByteOrder.LITTLE_ENDIAN);
    }

    /** Returns the CRC-32C of the first {@code byteCount} bytes of {@code buffer}. */
    public static int computeChecksum(ByteBuffer buffer, int byteCount) {
        CRC32C checksum = new CRC32C();
        checksum.update(buffer.slice(0, byteCount));
        return (int) checksum.getValue();
    }

    /** Advances {@code buffer} to {@code position}, which is at most a page ahead, by writing zeros. */
    public static void padTo(ByteBuffer buffer, int position) {
        buffer.put(ZEROS, 0, position - buffer.position());
    }

    /** Moves as many bytes as both buffers allow, and at most {@code maxBytes}. */
    public static void transferBytes(ByteBuffer source, ByteBuffer target, long maxBytes) {
        int byteCount = (int) Math.min(maxBytes, Math.min(source.remaining(), target.remaining()));
        target.put(target.position(), source, source.position(), byteCount);
        source.position(source.position() + byteCount);
        target.position(target.position() + byteCount);
    }
}
