package io.relaymem.storage.wal;

import io.relaymem.storage.DataDirectory;
import io.relaymem.storage.StorageContext;
import io.relaymem.storage.StorageLimits;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.LongConsumer;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Prepares the next segment and disposes of released ones, on the housekeeping executor. A released segment keeps its
 * name until it is reused; its old batches need no erasing, because they do not continue the hash chain. No commit
 * depends on this work, so a failure is logged and a later request repeats it.
 */
final class SegmentPool {
    private static final Logger LOG = LoggerFactory.getLogger(SegmentPool.class);

    private final StorageContext context;
    private final DataDirectory directory;
    private final StorageLimits limits;
    private final LongConsumer releaseListener;
    private final LongConsumer deletionListener;
    private volatile long preparedNumber;

    // Confined to the WAL executor.
    private long requestedNumber;
    private long requestedAtOffset;

    // Confined to the housekeeping executor.
    private long firstRetainedNumber;
    private long firstKeptNumber;
    private int maxPooledCount;
    private int previousReleasedCount;
    private boolean recyclingSuspended;
    private @Nullable ByteBuffer zeros;

    /**
     * The listeners get the number of the first retained segment, on the replica's thread.
     *
     * @param releaseListener must call {@link #reuseSegmentsBefore}, once no peer needs the released segments
     * @param deletionListener learns that a compaction deletes them
     */
    SegmentPool(
            StorageContext context,
            long firstRetainedNumber,
            LongConsumer releaseListener,
            LongConsumer deletionListener) {
        this.context = context;
        this.directory = context.getDirectory();
        this.limits = context.getLimits();
        this.firstRetainedNumber = firstRetainedNumber;
        this.firstKeptNumber = firstRetainedNumber;
        this.releaseListener = releaseListener;
        this.deletionListener = deletionListener;
    }

    boolean isPrepared(long number) {
        return preparedNumber >= number;
    }

    /**
     * Requests segment {@code number} while its predecessor, of {@code currentSize} bytes, is filled to {@code offset}.
     * An idle node prepares nothing, and a request is repeated only when the offset has doubled.
     */
    void requestSegment(long number, long offset, long currentSize) {
        if (offset >= (number == requestedNumber ? 2 * requestedAtOffset : limits.minSegmentBytes() / 2)) {
            requestedNumber = number;
            requestedAtOffset = offset;
            long byteCount = Math.min(2 * currentSize, limits.maxSegmentBytes());
            submitOptionalTask(() -> prepareSegment(number, byteCount));
        }
    }

    /** Stores {@code manifest}, which starts {@code releasedCount} segments later than its predecessor. */
    void releaseSegments(WalManifest manifest, int releasedCount) {
        submitOptionalTask(() -> {
            storeManifest(manifest);
            // The pool shrinks with the load. It covers two releases, because a snapshot that the log's size forces
            // shortens the interval until the node's next turn, but not the following one.
            int neededCount = Math.max(releasedCount, previousReleasedCount) + 1;
            maxPooledCount = Math.min(neededCount, limits.maxRecycledSegmentCount());
            previousReleasedCount = releasedCount;
            context.submitCallback(() -> releaseListener.accept(manifest.firstSegment()));
        });
    }

    void deleteSurplusAtStart() throws IOException {
        maxPooledCount = limits.maxRecycledSegmentCount();
        if (listReleasedSegments().size() > maxPooledCount) {
            submitOptionalTask(this::deleteSurplusSegments);
        }
    }

    /** Permits reusing or deleting the released segments before {@code number}. */
    void reuseSegmentsBefore(long number) {
        submitOptionalTask(() -> {
            firstKeptNumber = number;
            deleteSurplusSegments();
        });
    }

    /** Prepares segment {@code number} with the size of its predecessor, however little of that is used. */
    void prepareSegmentNow(long number, long currentSize, Consumer<Boolean> callback) {
        long byteCount = Math.min(currentSize, limits.maxSegmentBytes());
        context.submitHousekeepingTask(() -> callback.accept(tryTask(() -> prepareSegment(number, byteCount))));
    }

    /** Returns the number after which all segments start zero-filled. Must run on the housekeeping executor. */
    long suspendRecycling() {
        recyclingSuspended = true;
        return preparedNumber;
    }

    /** Stores {@code manifest}, deletes all segments that are neither retained nor prepared, and resumes recycling. */
    void deleteUnusedSegments(WalManifest manifest, Consumer<Boolean> callback) {
        context.submitHousekeepingTask(() -> {
            boolean isManifestStored = tryTask(() -> storeManifest(manifest));
            if (isManifestStored) {
                context.submitCallback(() -> deletionListener.accept(manifest.firstSegment()));
            }
            continueDeletion(isManifestStored, callback);
        });
    }

    private void continueDeletion(boolean isManifestStored, Consumer<Boolean> callback) throws IOException {
        List<Long> unused = directory.listNumbers(DataDirectory.Series.WAL_SEGMENT).stream()
                .filter(number -> number < firstRetainedNumber || number > preparedNumber)
                .toList();
        for (long number : unused) {
            if (isManifestStored && tryTask(() -> directory.deleteBulkFile(Segment.getFileName(number)))) {
                context.submitHousekeepingTask(() -> continueDeletion(isManifestStored, callback));
                return;
            }
        }
        recyclingSuspended = false;
        callback.accept(isManifestStored && unused.isEmpty());
    }

    private void storeManifest(WalManifest manifest) throws IOException {
        manifest.write(directory);
        firstRetainedNumber = manifest.firstSegment();
    }

    private void prepareSegment(long number, long byteCount) throws IOException {
        if (isPrepared(number)) {
            return;
        }
        List<String> released = listReleasedSegments();
        if (!recyclingSuspended && !released.isEmpty() && isReusable(released.getLast())) {
            context.getDisk()
                    .renameFile(directory.resolve(released.getLast()), directory.resolve(Segment.getFileName(number)));
        } else {
            if (zeros == null) {
                zeros = context.getDisk().allocateBuffer(limits.blockBytes());
            }
            try {
                SegmentAppender.prewriteSegment(directory, number, byteCount, zeros);
            } catch (IOException error) {
                // The partial file may hold the last free blocks, which a start needs for its manifest.
                directory.deleteFile(Segment.getFileName(number));
                throw error;
            }
        }
        directory.sync();
        preparedNumber = number;
    }

    /** Deletes one file per task, so that the preparation of a segment never waits for many deletions. */
    private void deleteSurplusSegments() throws IOException {
        List<String> released = listReleasedSegments();
        for (String name : released) {
            if ((released.size() > maxPooledCount || !isReusable(name))
                    && tryTask(() -> directory.deleteBulkFile(name))) {
                submitOptionalTask(this::deleteSurplusSegments);
                return;
            }
        }
    }

    private List<String> listReleasedSegments() throws IOException {
        return directory.listNumbers(DataDirectory.Series.WAL_SEGMENT).stream()
                .filter(number -> number < firstKeptNumber)
                .map(Segment::getFileName)
                .toList();
    }

    private boolean isReusable(String name) throws IOException {
        long size = directory.getFileSize(name);
        return size >= limits.maxSegmentBytes() && size <= 2L * limits.maxSegmentBytes();
    }

    private void submitOptionalTask(StorageContext.IoTask task) {
        context.submitHousekeepingTask(() -> tryTask(task));
    }

    /** Returns whether {@code task} succeeded. */
    private static boolean tryTask(StorageContext.IoTask task) {
        try {
            task.run();
            return true;
        } catch (IOException error) {
            LOG.warn("Cannot prepare or release a WAL segment: {}", error.toString());
            return false;
        }
    }
}
