package io.relaymem.storage.snapshot;

import io.relaymem.storage.Buffers;
import io.relaymem.storage.file.Disk;
import io.relaymem.storage.file.DiskFile;
import io.relaymem.storage.file.LocalDisk;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;

/** Appends to a file in a direct mode. Its own thread writes one buffer while the caller fills the other. */
final class WriteBehindWriter implements AutoCloseable {
    private static final int BUFFER_BYTES = 1 << 20;

    private final ExecutorService executor = Executors.newSingleThreadExecutor();
    private final DiskFile file;
    private final WriteBehindBuffers buffers;
    private long submittedBytes;

    WriteBehindWriter(Disk disk, DiskFile file) {
        this.file = file;
        buffers = new WriteBehindBuffers(disk, BUFFER_BYTES);
    }

    void appendBytes(ByteBuffer source) throws IOException {
        while (source.hasRemaining()) {
            Buffers.transferBytes(source, buffers.getBuffer(), BUFFER_BYTES);
            if (!buffers.getBuffer().hasRemaining()) {
                submitBuffer();
            }
        }
    }

    /** Writes the last page, removes its padding, and makes the file durable. */
    void finishFile() throws IOException {
        ByteBuffer buffer = buffers.getBuffer();
        long fileSize = submittedBytes + buffer.position();
        Buffers.padTo(buffer, Math.ceilDiv(buffer.position(), LocalDisk.PAGE_BYTES) * LocalDisk.PAGE_BYTES);
        submitBuffer();
        buffers.finishWrites();
        file.truncate(fileSize);
        file.sync();
    }

    @Override
    public void close() {
        executor.close();
    }

    private void submitBuffer() throws IOException {
        long offset = submittedBytes;
        submittedBytes += buffers.getBuffer().position();
        // A throttled file takes one write at a time.
        buffers.finishWrites();
        buffers.submitWrite(file, offset, executor);
    }
}
