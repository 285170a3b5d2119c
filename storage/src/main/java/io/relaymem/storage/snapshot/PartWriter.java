package io.relaymem.storage.snapshot;

import io.relaymem.storage.Buffers;
import io.relaymem.storage.DataDirectory;
import io.relaymem.storage.StorageLimits;
import io.relaymem.storage.file.DiskFile;
import io.relaymem.storage.file.OpenMode;
import java.io.Closeable;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.concurrent.Executor;
import java.util.stream.IntStream;
import java.util.zip.CRC32C;
import org.jspecify.annotations.Nullable;

/** Writes part files, one at a time and block by block. The caller fills {@link #getBuffer}. */
final class PartWriter implements Closeable {
    private final DataDirectory directory;
    private final StorageLimits limits;
    private final CRC32C partChecksum = new CRC32C();
    private ByteBuffer buffer;

    /** Holds the previous block until {@link #previousWrite} has ended. */
    private ByteBuffer previousBuffer;

    private BackgroundIo previousWrite = new BackgroundIo(() -> {});
    private Executor writeExecutor = Runnable::run;
    private IntStream.Builder blockChecksums = IntStream.builder();
    private @Nullable DiskFile file;
    private OpenMode openMode = OpenMode.DIRECT_BULK;
    private long fileNumber;
    private long writtenBytes;

    /** New files get numbers above {@code lastFileNumber}. */
    PartWriter(DataDirectory directory, long lastFileNumber) {
        this.directory = directory;
        this.limits = directory.config().limits();
        this.buffer = directory.disk().allocateBuffer(limits.partBlockBytes());
        this.previousBuffer = directory.disk().allocateBuffer(limits.partBlockBytes());
        this.fileNumber = lastFileNumber;
    }

    /** Sets how the following parts are written. While {@code executor} writes a block, the caller fills the next. */
    void setWriteMode(OpenMode mode, Executor executor) {
        openMode = mode;
        writeExecutor = executor;
    }

    /** Returns the buffer of the current block. */
    ByteBuffer getBuffer() {
        return buffer;
    }

    /** Returns the size of the current part so far. */
    long getByteCount() {
        return writtenBytes + buffer.position();
    }

    void writeBlockIfFull() throws IOException {
        if (!buffer.hasRemaining()) {
            writeBlock();
        }
    }

    /** Makes the content of the current part durable. Further bytes belong to the next part. */
    PartFile finishPart(long id) throws IOException {
        if (buffer.position() > 0) {
            writeBlock();
        }
        previousWrite.finishTask();
        getOrCreateFile().sync();
        PartSummary summary = new PartSummary(id, writtenBytes, (int) partChecksum.getValue());
        PartFile part = new PartFile(
                summary, fileNumber, buffer.capacity(), blockChecksums.build().toArray());
        close();
        return part;
    }

    /** Abandons the current part, if any. The writer remains usable. */
    @Override
    public void close() throws IOException {
        previousWrite.cancelTask();
        previousWrite = new BackgroundIo(() -> {});
        DiskFile openFile = file;
        file = null;
        buffer.clear();
        partChecksum.reset();
        blockChecksums = IntStream.builder();
        writtenBytes = 0;
        if (openFile != null) {
            openFile.close();
        }
    }

    private void writeBlock() throws IOException {
        int byteCount = buffer.position();
        blockChecksums.add(Buffers.computeChecksum(buffer, byteCount));
        partChecksum.update(buffer.slice(0, byteCount));
        Buffers.padTo(buffer, limits.roundUpToPage(byteCount));
        submitWrite(getOrCreateFile(), buffer.flip(), writtenBytes);
        writtenBytes += byteCount;
    }

    /** Submits before it waits for the preceding write, so that the device is never idle between them. */
    private void submitWrite(DiskFile target, ByteBuffer block, long offset) throws IOException {
        BackgroundIo precedingWrite = previousWrite;
        previousWrite = new BackgroundIo(() -> target.write(block, offset));
        writeExecutor.execute(previousWrite::runUnlessStarted);
        precedingWrite.finishTask();
        buffer = previousBuffer.clear();
        previousBuffer = block;
    }

    private DiskFile getOrCreateFile() throws IOException {
        if (file == null) {
            file = directory.openFile(PartFile.getFileName(++fileNumber), openMode);
        }
        return file;
    }
}
