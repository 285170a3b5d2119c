package io.relaymem.engine.approximate;

import io.relaymem.engine.store.MemoryRecord;
import io.relaymem.engine.store.VersionIndex;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.SplittableRandom;

/** Reads a random sample of a namespace's records in batches, by ascending version. The writer may run between the batches. */
final class RecordCursor {
    /** Indexing this many takes a few milliseconds. */
    private static final int MAX_SELECTED_COUNT = 256;

    /** Passing this many holds the lock for about 0.1 ms. */
    private static final int MAX_VISITED_COUNT = 8192;

    private final SplittableRandom random;
    private final double probability;
    private long version = -1;

    RecordCursor(double probability, long seed) {
        this.probability = probability;
        random = new SplittableRandom(seed);
    }

    /** Returns the version up to which all records have been passed. */
    long getVersion() {
        return version;
    }

    /** Replaces {@code records} by the sample of the next versions, and returns false if there was no version. Requires the lock. */
    boolean readBatch(long namespace, LongArrayList records) {
        records.clear();
        long position = VersionIndex.findLastPositionUpTo(namespace, version);
        long endVersion = Long.MAX_VALUE;
        int visitedCount = 0;
        long lastPosition = position;
        while ((position = VersionIndex.getNextPosition(namespace, position)) != VersionIndex.NO_POSITION) {
            long record = VersionIndex.getRecord(namespace, position);
            if (++visitedCount >= MAX_VISITED_COUNT || records.size() >= MAX_SELECTED_COUNT) {
                endVersion = Math.min(endVersion, MemoryRecord.getVersion(record));
                if (MemoryRecord.getVersion(record) > endVersion) {
                    break;
                }
            }
            lastPosition = position;
            if (random.nextDouble() < probability) {
                records.add(record);
            }
        }
        if (visitedCount > 0) {
            version = MemoryRecord.getVersion(VersionIndex.getRecord(namespace, lastPosition));
        }
        return visitedCount > 0;
    }
}
