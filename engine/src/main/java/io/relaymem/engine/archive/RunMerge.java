package io.relaymem.engine.archive;

import static io.relaymem.engine.offheap.NativeMemory.getLong;

import io.relaymem.engine.offheap.ByteLog;
import it.unimi.dsi.fastutil.longs.LongArrays;
import it.unimi.dsi.fastutil.objects.ObjectHeapPriorityQueue;
import java.nio.ByteBuffer;
import java.util.List;

/** Produces the blocks of a new run from open runs and pinned pending fingerprints, on the snapshot's thread. */
public final class RunMerge {
    /** A pending entry is a fingerprint and its day. The hash index needs aligned entries. */
    public static final int PENDING_ENTRY_BYTES = 2 * Long.BYTES;

    private final int partition;
    private final FingerprintRun result;
    private final List<FingerprintRun> runs;
    private final List<ByteLog.Range> pendingRanges;
    private final int firstDay;
    private final FingerprintBlock block = new FingerprintBlock();
    private final ObjectHeapPriorityQueue<Cursor> cursors =
            new ObjectHeapPriorityQueue<>((Cursor first, Cursor second) -> first.key == second.key
                    ? Integer.compare(first.day, second.day)
                    : Long.compare(first.key, second.key));

    /** The result omits the entries before {@code firstDay}. At least one must remain. */
    public RunMerge(
            long partId, int partition, List<FingerprintRun> runs, List<ByteLog.Range> pendingRanges, int firstDay) {
        long endOffset = pendingRanges.isEmpty()
                ? runs.getLast().getEndOffset()
                : pendingRanges.getLast().offset() + pendingRanges.getLast().length();
        this.partition = partition;
        this.result = new FingerprintRun(partId, endOffset);
        this.runs = List.copyOf(runs);
        this.pendingRanges = List.copyOf(pendingRanges);
        this.firstDay = firstDay;
    }

    public FingerprintRun getResult() {
        return result;
    }

    public boolean isComplete() {
        return result.getBlockCount() > 0 && cursors.isEmpty();
    }

    /** Returns the payload of the next frame, which is valid until the next call. */
    public ByteBuffer encodeNextBlock() {
        if (result.getBlockCount() == 0) {
            runs.forEach(run -> addCursor(new RunCursor(run)));
            addCursor(new PendingCursor(pendingRanges));
        }
        block.clear();
        while (!cursors.isEmpty() && block.getEntryCount() < FingerprintBlock.CAPACITY) {
            Cursor first = cursors.first();
            block.addEntry(first.key, first.day);
            if (advanceToLiveEntry(first)) {
                cursors.changed();
            } else {
                cursors.dequeue();
            }
        }
        ByteBuffer payload = block.encode(partition, result.getBlockCount());
        result.addBlock(block);
        return payload;
    }

    private void addCursor(Cursor cursor) {
        if (advanceToLiveEntry(cursor)) {
            cursors.enqueue(cursor);
        }
    }

    private boolean advanceToLiveEntry(Cursor cursor) {
        while (cursor.advance()) {
            if (cursor.day >= firstDay) {
                return true;
            }
        }
        return false;
    }

    /** Ascending entries. It starts before the first. */
    private abstract static class Cursor {
        long key;
        int day;

        /** Returns false after the last entry. */
        abstract boolean advance();
    }

    private static final class RunCursor extends Cursor {
        private final FingerprintRun run;
        private final FingerprintBlock block = new FingerprintBlock();
        private int nextBlockIndex;
        private int nextIndex;

        RunCursor(FingerprintRun run) {
            this.run = run;
        }

        @Override
        boolean advance() {
            if (nextIndex == block.getEntryCount()) {
                if (nextBlockIndex == run.getBlockCount()) {
                    return false;
                }
                run.readBlock(nextBlockIndex++, block);
                nextIndex = 0;
            }
            key = block.getKey(nextIndex);
            day = block.getDay(nextIndex++);
            return true;
        }
    }

    private static final class PendingCursor extends Cursor {
        private final long[] keys;
        private final long[] days;
        private int nextIndex;

        PendingCursor(List<ByteLog.Range> ranges) {
            keys = new long[ranges.stream().mapToInt(ByteLog.Range::length).sum() / PENDING_ENTRY_BYTES];
            days = new long[keys.length];
            int count = 0;
            for (ByteLog.Range range : ranges) {
                for (int offset = 0; offset < range.length(); offset += PENDING_ENTRY_BYTES) {
                    keys[count] = FingerprintBlock.toKey(getLong(range.address() + offset));
                    days[count++] = getLong(range.address() + offset + Long.BYTES);
                }
            }
            LongArrays.radixSort(keys, days);
        }

        @Override
        boolean advance() {
            if (nextIndex == keys.length) {
                return false;
            }
            key = keys[nextIndex];
            day = (int) days[nextIndex++];
            return true;
        }
    }
}
