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
    private final WriteBehindBuffers buffers;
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
        this.buffers = new WriteBehindBuffers(directory.disk(), limits.partBlockBytes());
        this.fileNumber = lastFileNumber;
    }

    /** Sets how the following parts are written. While {@code executor} writes a block, the caller fills the next. */
    void setWriteMode(OpenMode mode, Executor executor) {
        openMode = mode;
        writeExecutor = executor;
    }

    /** Returns the buffer of the current block. */
    ByteBuffer getBuffer() {
        return buffers.getBuffer();
    }

    /** Returns the size of the current part so far. */
    long getByteCount() {
        return writtenBytes + getBuffer().position();
    }

    void writeBlockIfFull() throws IOException {
        if (!getBuffer().hasRemaining()) {
            writeBlock();
        }
    }

    /** Makes the content of the current part durable. Further bytes belong to the next part. */
    PartFile finishPart(long id) throws IOException {
        if (getBuffer().position() > 0) {
            writeBlock();
        }
        buffers.finishWrites();
        getOrCreateFile().sync();
        PartSummary summary = new PartSummary(id, writtenBytes, (int) partChecksum.getValue());
        PartFile part = new PartFile(
                summary,
                fileNumber,
                getBuffer().capacity(),
                blockChecksums.build().toArray());
        close();
        return part;
    }

    /** Abandons the current part, if any. The writer remains usable. */
    @Override
    public void close() throws IOException {
        buffers.cancelWrites();
        DiskFile openFile = file;
        file = null;
        getBuffer().clear();
        partChecksum.reset();
        blockChecksums = IntStream.builder();
        writtenBytes = 0;
        if (openFile != null) {
            openFile.close();
        }
    }

    private void writeBlock() throws IOException {
        int byteCount = getBuffer().position();
        blockChecksums.add(Buffers.computeChecksum(getBuffer(), byteCount));
        partChecksum.update(getBuffer().slice(0, byteCount));
        Buffers.padTo(getBuffer(), limits.roundUpToPage(byteCount));
        buffers.submitWrite(getOrCreateFile(), writtenBytes, writeExecutor);
        writtenBytes += byteCount;
    }

    private DiskFile getOrCreateFile() throws IOException {
        if (file == null) {
            file = directory.openFile(PartFile.getFileName(++fileNumber), openMode);
        }
        return file;
    }
}
