package io.relaymem.storage.wal;

import com.dynatrace.hash4j.hashing.Hasher64;
import io.relaymem.storage.Buffers;
import io.relaymem.storage.DataDirectory;
import io.relaymem.storage.file.DiskFile;
import java.io.Closeable;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import org.jspecify.annotations.Nullable;

/** Reads headers and verified batches at given offsets of one segment file, through a read-ahead buffer. */
final class SegmentReader implements Closeable {
    private final DiskFile file;
    private final long size;
    private final Hasher64 hasher;
    private ByteBuffer window;
    private long windowOffset;

    SegmentReader(DataDirectory directory, long number, Hasher64 hasher) throws IOException {
        this.file = directory.openRequiredFile(Segment.getFileName(number));
        this.size = file.getSize();
        this.hasher = hasher;
        this.window = Buffers.allocate(directory.config().limits().blockBytes()).limit(0);
    }

    long getSize() {
        return size;
    }

    /** Returns the unverified header at {@code offset}, or null at the end of the file. */
    @Nullable
    BatchHeader readHeader(long offset) throws IOException {
        return offset + BatchHeader.BYTES > size ? null : BatchHeader.decode(readRange(offset, BatchHeader.BYTES));
    }

    /** Returns the records of the batch at {@code offset}, valid until the next read, or null if it is invalid. */
    @Nullable
    ByteBuffer readRecords(long offset, BatchHeader header) throws IOException {
        if (header.byteCount() < BatchHeader.BYTES || offset + header.byteCount() > size) {
            return null;
        }
        ByteBuffer batch = readRange(offset, header.byteCount());
        return BatchHeader.computeHash(batch, hasher) == header.hash() ? batch.position(BatchHeader.BYTES) : null;
    }

    @Override
    public void close() throws IOException {
        file.close();
    }

    private ByteBuffer readRange(long offset, int byteCount) throws IOException {
        if (offset < windowOffset || offset + byteCount > windowOffset + window.limit()) {
            if (byteCount > window.capacity()) {
                window = Buffers.allocate(byteCount);
            }
            file.read(window.clear().limit((int) Math.min(window.capacity(), size - offset)), offset);
            windowOffset = offset;
        }
        return window.slice((int) (offset - windowOffset), byteCount).order(ByteOrder.LITTLE_ENDIAN);
    }
}
