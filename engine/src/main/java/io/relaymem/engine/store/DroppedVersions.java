package io.relaymem.engine.store;

import it.unimi.dsi.fastutil.longs.Long2LongMap;
import it.unimi.dsi.fastutil.longs.Long2LongOpenHashMap;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * A ring buffer of the versions that one partition's writes have most recently dropped from full {@link VersionHistory
 * histories}. It is local to the node: neither digests nor snapshots cover it. Any thread may call its methods.
 */
public final class DroppedVersions {
    public static final int MAX_ENTRY_COUNT = 1 << 15;

    private static final int MEMORY_KEY = 0;
    private static final int VERSION = 1;
    private static final int WRITE_INDEX = 2;
    private static final int FIELD_COUNT = 3;

    private long[] entries = new long[FIELD_COUNT];
    private long addedCount;

    /** The buffer has every version that a write above this index has dropped. */
    private long baseIndex;

    /** Records that the state was loaded from a snapshot at {@code index}. */
    public synchronized void setBaseIndex(long index) {
        baseIndex = index;
    }

    /** Records that another cluster applied writes up to {@code index} to memories of this partition. */
    public synchronized void raiseBaseIndex(long index) {
        baseIndex = Math.max(baseIndex, index);
    }

    /**
     * Returns, by {@link MemoryStore#computeMemoryKey}, the highest version up to {@code index} that a later write has
     * dropped. Returns null if the buffer may lack such a version.
     */
    public synchronized @Nullable Long2LongMap findVersionsAt(long index) {
        if (index < baseIndex) {
            return null;
        }
        Long2LongMap versionsByKey = new Long2LongOpenHashMap();
        versionsByKey.defaultReturnValue(VersionHistory.ABSENT);
        long firstSequence = Math.max(0, addedCount - MAX_ENTRY_COUNT);
        for (long sequence = addedCount - 1; sequence >= firstSequence; sequence--) {
            int offset = computeOffset(sequence);
            // The writes of a partition's different slots can be applied out of index order, so no entry ends the loop.
            if (entries[offset + VERSION] <= index && entries[offset + WRITE_INDEX] > index) {
                versionsByKey.mergeLong(entries[offset + MEMORY_KEY], entries[offset + VERSION], Math::max);
            }
        }
        return versionsByKey;
    }

    synchronized void addVersion(long memoryKey, long version, long writeIndex) {
        int offset = computeOffset(addedCount++);
        if (offset == entries.length) {
            entries = Arrays.copyOf(entries, 2 * entries.length);
        }
        baseIndex = Math.max(baseIndex, entries[offset + WRITE_INDEX]);
        entries[offset + MEMORY_KEY] = memoryKey;
        entries[offset + VERSION] = version;
        entries[offset + WRITE_INDEX] = writeIndex;
    }

    private static int computeOffset(long sequence) {
        return (int) (sequence % MAX_ENTRY_COUNT) * FIELD_COUNT;
    }
}
