package io.relaymem.storage.snapshot;

import io.relaymem.storage.Buffers;
import io.relaymem.storage.file.Disk;
import io.relaymem.storage.file.DiskFile;
import io.relaymem.storage.file.LocalDisk;
import java.io.IOException;
import java.io.InterruptedIOException;
import java.nio.ByteBuffer;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;

/** Appends to a file in a direct mode. Its own thread writes one buffer while the caller fills the other. */
final class WriteBehindWriter implements AutoCloseable {
    private static final int BUFFER_BYTES = 1 << 20;

    private final ExecutorService executor = Executors.newSingleThreadExecutor();
    private final DiskFile file;
    private ByteBuffer buffer;
    private ByteBuffer spareBuffer;
    private Future<?> pendingWrite = CompletableFuture.completedFuture(null);
    private long submittedBytes;

    WriteBehindWriter(Disk disk, DiskFile file) {
        this.file = file;
        buffer = disk.allocateBuffer(BUFFER_BYTES);
        spareBuffer = disk.allocateBuffer(BUFFER_BYTES);
    }

    void appendBytes(ByteBuffer source) throws IOException {
        while (source.hasRemaining()) {
            Buffers.transferBytes(source, buffer, BUFFER_BYTES);
            if (!buffer.hasRemaining()) {
                submitBuffer();
            }
        }
    }

    /** Writes the last page, removes its padding, and makes the file durable. */
    void finishFile() throws IOException {
        long fileSize = submittedBytes + buffer.position();
        Buffers.padTo(buffer, Math.ceilDiv(buffer.position(), LocalDisk.PAGE_BYTES) * LocalDisk.PAGE_BYTES);
        submitBuffer();
        waitForWrite();
        file.truncate(fileSize);
        file.sync();
    }

    @Override
    public void close() {
        executor.close();
    }

    private void submitBuffer() throws IOException {
        waitForWrite();
        ByteBuffer content = buffer.flip();
        long offset = submittedBytes;
        submittedBytes += content.remaining();
        buffer = spareBuffer.clear();
        spareBuffer = content;
        pendingWrite = executor.submit(() -> {
            file.write(content, offset);
            return null;
        });
    }

    private void waitForWrite() throws IOException {
        try {
            pendingWrite.get();
        } catch (ExecutionException e) {
            throw e.getCause() instanceof IOException cause ? cause : new IOException(e);
        } catch (InterruptedException e) {
            Thread.currentThread().interrupt();
            throw new InterruptedIOException("interrupted while waiting for a write");
        }
    }
}
