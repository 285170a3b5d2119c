package io.relaymem.storage.snapshot;

import io.relaymem.storage.StorageContext;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.FutureTask;

/**
 * Reads the blocks of part files, and meanwhile the following block on the housekeeping executor, so that the device
 * works while the caller does. If that executor has not started a read when it is needed, the caller runs it.
 */
final class ReadAheadReader {
    private final StorageContext context;
    private BlockReader current;

    /** Belongs to {@link #readAhead} until that is done. */
    private BlockReader next;

    private FutureTask<?> readAhead = new FutureTask<>(() -> true);

    ReadAheadReader(StorageContext context) {
        this.context = context;
        this.current = new BlockReader(context.getDirectory());
        this.next = new BlockReader(context.getDirectory());
    }

    /** Returns the verified block, which is valid until the next call. */
    ByteBuffer readBlock(PartFile part, int blockIndex) throws IOException {
        if (!current.holdsBlock(part, blockIndex)) {
            finishReadAhead();
            BlockReader idle = current;
            current = next;
            next = idle;
            if (blockIndex + 1 < part.blockChecksums().length) {
                readAhead = new FutureTask<>(() -> idle.readBlock(part, blockIndex + 1));
                context.submitHousekeepingTask(readAhead::run);
            }
        }
        return current.readBlock(part, blockIndex);
    }

    private void finishReadAhead() throws IOException {
        readAhead.run();
        try {
            readAhead.get();
        } catch (ExecutionException ignored) {
            // If the block is needed, it is read again, and that read reports the error.
        } catch (InterruptedException interrupt) {
            Thread.currentThread().interrupt();
            throw new IOException("interrupted while reading a snapshot block", interrupt);
        }
    }
}
