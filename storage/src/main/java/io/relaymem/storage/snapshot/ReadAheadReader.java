package io.relaymem.storage.snapshot;

import io.relaymem.storage.StorageContext;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Reads the blocks of part files, and meanwhile the following blocks on the housekeeping executor, so that the device
 * works while the caller does.
 */
final class ReadAheadReader {
    private static final int SLOT_COUNT = 4;

    private final StorageContext context;
    private final List<Slot> slots;

    ReadAheadReader(StorageContext context) {
        this.context = context;
        this.slots = Stream.generate(() -> new Slot(new BlockReader(context.getDirectory())))
                .limit(SLOT_COUNT)
                .toList();
    }

    /** Returns the verified block, which is valid until the next call. */
    ByteBuffer readBlock(PartFile part, int blockIndex) throws IOException {
        for (int index = blockIndex; index < Math.min(blockIndex + SLOT_COUNT, part.blockChecksums().length); index++) {
            getSlot(index).scheduleRead(part, index);
        }
        Slot slot = getSlot(blockIndex);
        if (slot.read.isRunning()) {
            // The device is the bottleneck, and is faster with two requests.
            getSlot(blockIndex + 1).read.runUnlessStarted();
        }
        slot.read.cancelTask();
        // Unless the background read has succeeded, this reads the block and reports any error.
        return slot.reader.readBlock(part, blockIndex);
    }

    private Slot getSlot(int blockIndex) {
        return slots.get(blockIndex % SLOT_COUNT);
    }

    /** A block's buffer, which belongs to {@link #read} until that is cancelled. */
    private final class Slot {
        private final BlockReader reader;
        private BackgroundIo read = new BackgroundIo(() -> {});
        private @Nullable PartFile scheduledPart;
        private int scheduledBlockIndex;

        Slot(BlockReader reader) {
            this.reader = reader;
        }

        void scheduleRead(PartFile part, int blockIndex) {
            if (part.equals(scheduledPart) && blockIndex == scheduledBlockIndex) {
                return;
            }
            read.cancelTask();
            scheduledPart = part;
            scheduledBlockIndex = blockIndex;
            read = new BackgroundIo(() -> reader.readBlock(part, blockIndex));
            context.submitHousekeepingTask(read::runUnlessStarted);
        }
    }
}
