package io.relaymem.storage.wal;

import io.relaymem.storage.Buffers;
import io.relaymem.storage.DataDirectory;
import io.relaymem.storage.StorageLimits;
import io.relaymem.storage.file.DiskFile;
import io.relaymem.storage.file.OpenMode;
import java.io.Closeable;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * Appends sector-aligned batches to a segment file in writes of whole pages, so that the kernel never has to read a
 * page first. The earlier sectors of a partly filled page are written again with the same bytes.
 */
final class SegmentAppender implements Closeable {
    private final DataDirectory directory;
    private final StorageLimits limits;

    /** Between appends, holds the filled part of the last page. */
    private final ByteBuffer buffer;

    private @Nullable DiskFile file;
    private long bufferOffset;
    private long prewrittenBytes;

    SegmentAppender(DataDirectory directory) {
        this.directory = directory;
        this.limits = directory.config().limits();
        this.buffer = directory.disk().allocateBuffer(limits.blockBytes());
    }

    /** Fills a segment with zeros, so that later fsyncs of it have no file system metadata to write. */
    static void prewriteSegment(DataDirectory directory, long number, long byteCount, ByteBuffer zeros)
            throws IOException {
        try (DiskFile segment = directory.openFile(Segment.getFileName(number), OpenMode.BULK)) {
            // An earlier process may have left a longer, recycled file under this name.
            long endOffset = Math.max(byteCount, segment.getSize());
            for (long offset = 0; offset < endOffset; offset += zeros.capacity()) {
                segment.write(zeros.clear(), offset);
            }
            segment.sync();
        }
    }

    /** Creates and opens the first segment of a new WAL. Must be the first call, while the buffer is still zeroed. */
    void createSegment(long number) throws IOException {
        prewriteSegment(directory, number, limits.minSegmentBytes(), buffer);
        openSegment(number);
    }

    /** Continues at the start of a prepared segment. */
    void openSegment(long number) throws IOException {
        close();
        file = directory.openFile(Segment.getFileName(number), OpenMode.COMMIT);
        prewrittenBytes = file.getSize();
        bufferOffset = 0;
        buffer.clear();
    }

    /**
     * Continues after the last replayed batch, and makes that batch durable. It is written again, because after a
     * failed fsync Linux keeps the pages readable but no longer considers them dirty.
     */
    void resumeSegment(WalTail tail) throws IOException {
        long number = tail.segments().getLast().number();
        openSegment(number);
        bufferOffset = tail.lastBatchOffset() - tail.lastBatchOffset() % limits.pageBytes();
        ByteBuffer lastPages = Buffers.allocate((int) (Math.min(tail.endOffset(), prewrittenBytes) - bufferOffset));
        try (DiskFile source = directory.openRequiredFile(Segment.getFileName(number))) {
            source.read(lastPages, bufferOffset);
        }
        appendDurably(lastPages.flip());
    }

    /** Writes the remainder of {@code bytes}, padded to a whole sector, and fsyncs. */
    void appendDurably(ByteBuffer bytes) throws IOException {
        DiskFile output = Objects.requireNonNull(file);
        while (bytes.remaining() > buffer.remaining()) {
            Buffers.transferBytes(bytes, buffer, buffer.remaining());
            output.write(buffer.flip(), bufferOffset);
            bufferOffset += buffer.clear().capacity();
        }
        int end = limits.roundUpToSector(buffer.put(bytes).position());
        Buffers.padTo(buffer, limits.roundUpToPage(end));
        output.write(buffer.flip(), bufferOffset);
        output.sync();
        int lastPageStart = end - end % limits.pageBytes();
        buffer.limit(end).position(lastPageStart).compact();
        bufferOffset += lastPageStart;
    }

    /** Frees the rest of a segment that is left before it is full. */
    void truncateUnusedPages() throws IOException {
        Objects.requireNonNull(file).truncate(bufferOffset + limits.roundUpToPage(buffer.position()));
    }

    long getOffset() {
        return bufferOffset + buffer.position();
    }

    long getPrewrittenBytes() {
        return prewrittenBytes;
    }

    @Override
    public void close() throws IOException {
        if (file != null) {
            file.close();
        }
    }
}
