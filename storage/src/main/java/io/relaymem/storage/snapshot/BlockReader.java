package io.relaymem.storage.snapshot;

import io.relaymem.storage.Buffers;
import io.relaymem.storage.DataDirectory;
import io.relaymem.storage.file.CorruptionException;
import io.relaymem.storage.file.DiskFile;
import java.io.IOException;
import java.nio.ByteBuffer;

/** Reads and verifies blocks of part files into one reused buffer. */
final class BlockReader {
    private final DataDirectory directory;
    private ByteBuffer buffer = Buffers.allocate(0);

    BlockReader(DataDirectory directory) {
        this.directory = directory;
    }

    /** Returns the block, which is valid until the next call. */
    ByteBuffer readBlock(PartFile part, int blockIndex) throws IOException {
        if (buffer.capacity() < part.blockBytes()) {
            buffer = directory.disk().allocateBuffer(part.blockBytes());
        }
        String name = PartFile.getFileName(part.fileNumber());
        long offset = (long) blockIndex * part.blockBytes();
        int byteCount = (int) Math.min(part.blockBytes(), part.summary().byteCount() - offset);
        try (DiskFile file = directory.openRequiredFile(name)) {
            if (file.getSize() < offset + byteCount) {
                throw new CorruptionException(name + " is truncated to " + file.getSize() + " bytes");
            }
            file.read(buffer.clear().limit(byteCount), offset);
        }
        if (Buffers.computeChecksum(buffer, byteCount) != part.blockChecksums()[blockIndex]) {
            throw new CorruptionException(name + " has a wrong checksum in the block at offset " + offset);
        }
        return buffer.flip();
    }
}
