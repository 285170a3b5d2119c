package io.relaymem.engine.store;

import static io.relaymem.engine.offheap.NativeMemory.hashBytes;

import io.relaymem.engine.format.StableHash;
import io.relaymem.engine.offheap.ByteLog;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.List;

/**
 * The sum of the hashes of an {@link IndexedLog}'s entries. It keeps the sum up to every {@link #INTERVAL}th entry, so that a
 * part of the log can be verified. Entries are numbered in the order of their addition, from 0.
 */
final class LogDigest {
    private static final int INTERVAL = 4_096;

    /** How many of the entries that a snapshot retains it verifies. For all partitions, that takes about 15 ms. */
    private static final int SCRUBBED_ENTRY_COUNT = 16 * INTERVAL;

    private final ByteLog entries;
    private final int entryBytes;

    /** The {@link #addedSum} at each multiple of the interval above {@link #removedCount}. */
    private final LongArrayList checkpoints = new LongArrayList(0);

    private long addedCount;
    private long addedSum;
    private long removedCount;
    private long removedSum;

    /** The entry at which the next snapshot continues to verify retained entries. */
    private long scrubbedCount;

    LogDigest(ByteLog entries, int entryBytes) {
        this.entries = entries;
        this.entryBytes = entryBytes;
    }

    long getSum() {
        return addedSum - removedSum;
    }

    long getRemovedCount() {
        return removedCount;
    }

    void addLastEntry(long entry) {
        addedSum += hashEntry(entry);
        if (++addedCount % INTERVAL == 0) {
            checkpoints.add(addedSum);
        }
    }

    void removeFirstEntry(long entry) {
        removedSum += hashEntry(entry);
        if (++removedCount % INTERVAL == 0) {
            checkpoints.removeLong(0);
        }
    }

    /** Runs {@code change} on a recent entry. */
    void updateEntry(long entry, Runnable change) {
        long previousHash = hashEntry(entry);
        change.run();
        long difference = hashEntry(entry) - previousHash;
        addedSum += difference;
        for (int i = getCheckpointIndex(toNumber(entries.findOffset(entry)) + INTERVAL); i < checkpoints.size(); i++) {
            checkpoints.set(i, checkpoints.getLong(i) + difference);
        }
    }

    /**
     * Pins the entries from {@code writtenOffset} on, the first few, and the next of the others in turn. Until they are
     * unpinned, any thread may run the result, which throws {@link DamagedStateException} if one of them is damaged. The check of
     * the first entries also fails if a damaged entry was removed, which has falsified the sum.
     */
    Runnable createCheck(long writtenOffset) {
        long writtenNumber = Math.max(removedCount, toNumber(writtenOffset) / INTERVAL * INTERVAL);
        long firstEnd = Math.min(writtenNumber, (removedCount / INTERVAL + 1) * INTERVAL);
        if (scrubbedCount < firstEnd
                || scrubbedCount >= writtenNumber
                || writtenNumber - firstEnd <= SCRUBBED_ENTRY_COUNT) {
            scrubbedCount = firstEnd;
        }
        long scrubStart = scrubbedCount;
        scrubbedCount = Math.min(writtenNumber, scrubStart + SCRUBBED_ENTRY_COUNT);
        List<Runnable> checks = List.of(
                createCheck(removedCount, firstEnd),
                createCheck(scrubStart, scrubbedCount),
                createCheck(writtenNumber, addedCount));
        return () -> checks.forEach(Runnable::run);
    }

    private Runnable createCheck(long startNumber, long endNumber) {
        List<ByteLog.Range> ranges = entries.pinRanges(toOffset(startNumber), toOffset(endNumber));
        // An empty log must have the sum 0.
        long expectedSum = (endNumber == addedCount ? addedSum : getSumBefore(endNumber)) - getSumBefore(startNumber);
        return () -> {
            long actualSum = 0;
            for (ByteLog.Range range : ranges) {
                for (int offset = 0; offset < range.length(); offset += entryBytes) {
                    actualSum += hashEntry(range.address() + offset);
                }
            }
            DamagedStateException.requireDigest("request ids", actualSum, expectedSum);
        };
    }

    /** {@code number} is that of the first entry, or a multiple of the interval. */
    private long getSumBefore(long number) {
        return number == removedCount ? removedSum : checkpoints.getLong(getCheckpointIndex(number));
    }

    /** Returns the index of the last checkpoint at or before {@code number}. */
    private int getCheckpointIndex(long number) {
        return (int) (number / INTERVAL - removedCount / INTERVAL - 1);
    }

    private long toNumber(long offset) {
        return removedCount + (offset - entries.getHeadOffset()) / entryBytes;
    }

    private long toOffset(long number) {
        return entries.getHeadOffset() + (number - removedCount) * entryBytes;
    }

    private long hashEntry(long entry) {
        return hashBytes(StableHash.HASHER, entry, entryBytes);
    }
}
