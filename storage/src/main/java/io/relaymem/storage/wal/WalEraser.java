package io.relaymem.storage.wal;

import io.relaymem.storage.StorageContext;
import java.io.IOException;
import java.util.function.Consumer;

/**
 * Removes all old bytes from the WAL's files, which releasing segments does not: the last segment always stays, and a
 * recycled one keeps its earlier content beyond its last batch. Callbacks run on a storage executor.
 */
public final class WalEraser {
    private final StorageContext context;
    private final WalWriter writer;
    private final SegmentPool pool;

    // Confined to the WAL executor.
    private long firstCleanNumber;

    WalEraser(StorageContext context, WalWriter writer, SegmentPool pool) {
        this.context = context;
        this.writer = writer;
        this.pool = pool;
    }

    /** Moves the WAL to a zero-filled segment, and recycles none until {@link #deleteEarlierSegments}. */
    public void startCleanSegments(Consumer<Boolean> callback) {
        context.submitHousekeepingTask(() -> {
            long lastPreparedNumber = pool.suspendRecycling();
            context.submitWalTask(() -> {
                firstCleanNumber = Math.max(lastPreparedNumber, writer.getLastSegmentNumber()) + 1;
                advanceToCleanSegment(callback);
            });
        });
    }

    /** Deletes all segments before the clean ones. Whatever is still needed of their records must be durable elsewhere. */
    public void deleteEarlierSegments(Consumer<Boolean> callback) {
        context.submitWalTask(() -> pool.deleteUnusedSegments(writer.dropSegmentsBefore(firstCleanNumber), callback));
    }

    private void advanceToCleanSegment(Consumer<Boolean> callback) throws IOException {
        while (writer.getLastSegmentNumber() < firstCleanNumber) {
            long nextNumber = writer.getLastSegmentNumber() + 1;
            if (!pool.isPrepared(nextNumber)) {
                pool.prepareSegmentNow(nextNumber, writer.getLastSegmentBytes(), prepared -> {
                    if (prepared) {
                        context.submitWalTask(() -> advanceToCleanSegment(callback));
                    } else {
                        callback.accept(false);
                    }
                });
                return;
            }
            writer.rotateWithEmptyBatch();
        }
        callback.accept(true);
    }
}
