package io.relaymem.storage.snapshot;

import io.relaymem.storage.file.Disk;
import io.relaymem.storage.file.DiskFile;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.concurrent.Executor;

/** Two buffers, of which the owner fills one while the other is written. */
final class WriteBehindBuffers {
    private ByteBuffer buffer;

    /** Holds the previous block until {@link #previousWrite} has ended. */
    private ByteBuffer previousBuffer;

    private BackgroundIo previousWrite = new BackgroundIo(() -> {});

    WriteBehindBuffers(Disk disk, int bufferBytes) {
        buffer = disk.allocateBuffer(bufferBytes);
        previousBuffer = disk.allocateBuffer(bufferBytes);
    }

    ByteBuffer getBuffer() {
        return buffer;
    }

    /** Submits the filled buffer before it waits for the preceding write, so that the device is never idle between them. */
    void submitWrite(DiskFile target, long offset, Executor executor) throws IOException {
        ByteBuffer block = buffer.flip();
        BackgroundIo precedingWrite = previousWrite;
        previousWrite = new BackgroundIo(() -> target.write(block, offset));
        executor.execute(previousWrite::runUnlessStarted);
        precedingWrite.finishTask();
        buffer = previousBuffer.clear();
        previousBuffer = block;
    }

    void finishWrites() throws IOException {
        previousWrite.finishTask();
    }

    void cancelWrites() {
        previousWrite.cancelTask();
        previousWrite = new BackgroundIo(() -> {});
    }
}
