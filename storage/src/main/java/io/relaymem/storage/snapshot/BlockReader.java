package io.relaymem.storage.snapshot;

import io.relaymem.storage.Buffers;
import io.relaymem.storage.DataDirectory;
import io.relaymem.storage.file.CorruptionException;
import io.relaymem.storage.file.DiskFile;
import io.relaymem.storage.file.OpenMode;
import java.io.IOException;
import java.nio.ByteBuffer;
import org.jspecify.annotations.Nullable;

/** Reads and verifies blocks of part files into one reused buffer, which also serves repeated reads of one block. */
final class BlockReader {

    private final DataDirectory directory;
    private ByteBuffer buffer = Buffers.allocate(0);
    private int bufferedBlockIndex;

    /** A file number would not identify it, because numbers start again after a quarantine. */
    private @Nullable PartFile bufferedPart;

    BlockReader(DataDirectory directory) {
        this.directory = directory;
    }

    /** Returns the block, which is valid until the next call. */
    ByteBuffer readBlock(PartFile part, int blockIndex) throws IOException {
        long offset = (long) blockIndex * part.blockBytes();
        int byteCount = (int) Math.min(part.blockBytes(), part.summary().byteCount() - offset);
        if (!part.equals(bufferedPart) || blockIndex != bufferedBlockIndex) {
            bufferedPart = null;
            String name = PartFile.getFileName(part.fileNumber());
            readPages(name, offset, directory.config().limits().roundUpToPage(byteCount));
            if (Buffers.computeChecksum(buffer, byteCount) != part.blockChecksums()[blockIndex]) {
                throw new CorruptionException(name + " has a wrong checksum in the block at offset " + offset);
            }
            bufferedPart = part;
            bufferedBlockIndex = blockIndex;
        }
        return buffer.clear().limit(byteCount);
    }

    private void readPages(String name, long offset, int byteCount) throws IOException {
        if (buffer.capacity() < byteCount) {
            buffer = directory
                    .disk()
                    .allocateBuffer(
                            Math.max(byteCount, directory.config().limits().partBlockBytes()));
        }
        try (DiskFile file = directory.openRequiredFile(name, OpenMode.DIRECT_READ)) {
            if (file.getSize() < offset + byteCount) {
                throw new CorruptionException(name + " is truncated to " + file.getSize() + " bytes");
            }
            file.read(buffer.clear().limit(byteCount), offset);
        }
    }
}
