package io.relaymem.storage.wal;

import io.relaymem.consensus.log.Layer;
import io.relaymem.consensus.port.StoredLog;
import io.relaymem.storage.DataDirectory;
import io.relaymem.storage.StorageContext;
import java.io.IOException;
import java.util.Arrays;
import java.util.Map;
import java.util.TreeMap;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Serves a lagging peer from the WAL's segments, and decides which released segments the {@link SegmentPool} may reuse. The
 * manifest no longer names a released segment, so a start neither replays nor keeps it. It is confined to the replica's thread.
 * See journal/catching-up-from-the-wal.md.
 */
final class WalStoredLog implements StoredLog {
    private static final Logger LOG = LoggerFactory.getLogger(WalStoredLog.class);

    /** Bounds the heap that the indexes take, at about 100 bytes for each block. It is half an hour of 30,000 writes/s. */
    private static final long MAX_RETAINED_BYTES = 32L << 30;

    private final StorageContext context;
    private final SegmentPool pool;
    private final LayerIndex[] indexes = new LayerIndex[Layer.values().length];
    private final long[] retainedIndexes = new long[indexes.length];

    /** For each kept segment that this process has written to, the bytes that it had written before. */
    private final TreeMap<Long, Long> startBytesBySegment = new TreeMap<>();

    private long writtenBytes;

    /** The segments before this one are released. */
    private long firstUnreleasedNumber;

    /** The segments before this one belong to the pool. */
    private long firstKeptNumber;

    WalStoredLog(StorageContext context, long firstSegmentNumber) {
        this.context = context;
        this.pool = new SegmentPool(context, firstSegmentNumber, this::onSegmentsReleased, this::dropSegmentsBefore);
        Arrays.setAll(indexes, _ -> new LayerIndex(context.getLimits().blockBytes()));
        Arrays.fill(retainedIndexes, Long.MAX_VALUE);
        firstUnreleasedNumber = firstSegmentNumber;
        firstKeptNumber = firstSegmentNumber;
    }

    SegmentPool getPool() {
        return pool;
    }

    LayerIndex getIndex(Layer layer) {
        return indexes[layer.ordinal()];
    }

    void recordWrite(PendingBatch batch, BatchRange range) {
        if (startBytesBySegment.isEmpty() || startBytesBySegment.lastKey() < range.segmentNumber()) {
            startBytesBySegment.put(range.segmentNumber(), writtenBytes);
        }
        writtenBytes += range.getByteCount();
        for (int ordinal = 0; ordinal < indexes.length; ordinal++) {
            if (batch.lastMarks[ordinal] != 0) {
                indexes[ordinal].recordWrite(batch.lastMarks[ordinal], batch.endIndexes[ordinal], range);
            }
        }
    }

    @Override
    public long getBaseIndex(Layer layer) {
        return getIndex(layer).getBaseIndex();
    }

    @Override
    public long getByteCount(Layer layer, long previousIndex) {
        return getReleasedBytes(findFirstSegment(layer, previousIndex));
    }

    @Override
    public void retainAfter(Layer layer, long index) {
        if (retainedIndexes[layer.ordinal()] != index) {
            retainedIndexes[layer.ordinal()] = index;
            dropUnneededSegments();
        }
    }

    @Override
    public void readEntries(Layer layer, long previousIndex, long lastIndex, int maxBytes, Reader reader) {
        BatchRange range = getIndex(layer).findRange(previousIndex);
        context.submitHousekeepingTask(() -> {
            if (range == null) {
                context.submitCallback(reader::onUnavailable);
                return;
            }
            EntryCollector collector = new EntryCollector(layer, previousIndex, lastIndex, maxBytes);
            try {
                collector.readRange(context.getDirectory(), range);
                context.submitCallback(() -> reader.onEntries(collector.getPrevious(), collector.getEntries()));
            } catch (IOException error) {
                context.submitCallback(() -> handleReadError(layer, range, error, reader));
            }
        });
    }

    private void handleReadError(Layer layer, BatchRange range, IOException error, Reader reader) {
        if (range.segmentNumber() >= firstKeptNumber) {
            LOG.warn("Cannot read the WAL for a lagging peer: {}", error.toString());
        }
        getIndex(layer).dropThrough(range);
        reader.onUnavailable();
    }

    /** The retained bytes grow only here, so the free space is checked only here. */
    private void onSegmentsReleased(long firstNumber) {
        firstUnreleasedNumber = firstNumber;
        dropUnneededSegments();
        long retainedBytes = getReleasedBytes(firstKeptNumber);
        if (retainedBytes > 0) {
            context.submitHousekeepingTask(() -> {
                long maxBytes = Math.min(MAX_RETAINED_BYTES, retainedBytes + measureSpareBytes());
                context.submitCallback(() -> limitRetainedBytes(maxBytes));
            });
        }
    }

    /** Returns the free space beyond a full snapshot and the WAL until then. It may be negative. Blocks. */
    private long measureSpareBytes() {
        DataDirectory directory = context.getDirectory();
        long reservedBytes = 2L
                * context.getLimits().maxRecycledSegmentCount()
                * context.getLimits().maxSegmentBytes();
        try {
            for (long number : directory.listNumbers(DataDirectory.Series.SNAPSHOT_PART)) {
                reservedBytes += directory.getFileSizeOrZero(DataDirectory.Series.SNAPSHOT_PART.getFileName(number));
            }
            return context.getDisk().getFreeBytes(directory.config().dataDirectory()) - reservedBytes;
        } catch (IOException error) {
            LOG.warn("Cannot measure the free disk space: {}", error.toString());
            return -MAX_RETAINED_BYTES;
        }
    }

    private void limitRetainedBytes(long maxBytes) {
        long number = firstKeptNumber;
        while (number < firstUnreleasedNumber && getReleasedBytes(number) > maxBytes) {
            number++;
        }
        if (number > firstKeptNumber) {
            LOG.warn(
                    "Dropping WAL segments that a lagging peer needs, because the disk has space for only {} bytes of them",
                    Math.max(0, maxBytes));
            dropSegmentsBefore(number);
        }
    }

    private void dropUnneededSegments() {
        long number = firstUnreleasedNumber;
        for (Layer layer : Layer.values()) {
            number = Math.min(number, findFirstSegment(layer, retainedIndexes[layer.ordinal()]));
        }
        dropSegmentsBefore(number);
    }

    private void dropSegmentsBefore(long number) {
        if (number > firstKeptNumber) {
            firstKeptNumber = number;
            firstUnreleasedNumber = Math.max(firstUnreleasedNumber, number);
            startBytesBySegment.headMap(number).clear();
            for (LayerIndex index : indexes) {
                index.dropSegmentsBefore(number);
            }
            pool.reuseSegmentsBefore(number);
        }
    }

    /** Returns the first segment with a readable entry after {@code previousIndex}, or the first unreleased one. */
    private long findFirstSegment(Layer layer, long previousIndex) {
        LayerIndex index = getIndex(layer);
        BatchRange range = index.findRange(Math.max(previousIndex, index.getBaseIndex()));
        return range == null ? firstUnreleasedNumber : range.segmentNumber();
    }

    /** Returns the size of the released segments from {@code segmentNumber} on. */
    private long getReleasedBytes(long segmentNumber) {
        return Math.max(0, getStartBytes(firstUnreleasedNumber) - getStartBytes(segmentNumber));
    }

    private long getStartBytes(long segmentNumber) {
        Map.Entry<Long, Long> entry = startBytesBySegment.ceilingEntry(segmentNumber);
        return entry == null ? writtenBytes : entry.getValue();
    }
}
