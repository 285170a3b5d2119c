package io.relaymem.engine.archive;

import io.relaymem.api.HashSlots;
import java.util.BitSet;
import java.util.List;
import java.util.OptionalLong;
import java.util.function.LongConsumer;

/**
 * The runs of one partition in the latest snapshot, oldest first. They differ between nodes. Any thread may call the
 * methods. Reads hold the monitor, so no part is read after {@link #replaceRuns} has closed it.
 */
public final class RunSet {
    private volatile List<FingerprintRun> runs = List.of();
    private volatile long endOffset;

    public List<FingerprintRun> getRuns() {
        return runs;
    }

    /** Returns the offset in the log of pending fingerprints before which the runs have all that have not expired. */
    public long getEndOffset() {
        return endOffset;
    }

    /** Opens the new runs, and closes those that {@code nextRuns} lacks. */
    public synchronized void replaceRuns(List<FingerprintRun> nextRuns, StoredPart.Source source) {
        for (FingerprintRun run : nextRuns) {
            run.openPart(source);
        }
        List<FingerprintRun> previousRuns = runs;
        runs = List.copyOf(nextRuns);
        // After the runs, because the writer discards the pending fingerprints before this offset.
        endOffset = nextRuns.stream().mapToLong(FingerprintRun::getEndOffset).reduce(endOffset, Math::max);
        previousRuns.stream().filter(run -> !nextRuns.contains(run)).forEach(FingerprintRun::closePart);
    }

    /** Returns whether a run has {@code fingerprint} with a day from {@code firstDay} on. It reads one block of each run. */
    public synchronized boolean containsFingerprint(long fingerprint, int firstDay) {
        long key = FingerprintBlock.toKey(fingerprint);
        for (FingerprintRun run : runs) {
            if (run.containsKey(key, firstDay)) {
                return true;
            }
        }
        return false;
    }

    /**
     * Visits the fingerprints of {@code slots} in the next range of keys, which spans at most one block of each run. Runs may
     * be merged between two calls.
     *
     * @param minEndOffset omits the runs that hold only fingerprints from before this offset of the pending ones
     * @return the first key of the following range, or nothing after the last
     */
    public synchronized OptionalLong visitRange(
            long startKey, BitSet slots, long minEndOffset, int firstDay, LongConsumer visitor) {
        int slot = slots.nextSetBit(FingerprintBlock.getSlot(startKey));
        List<FingerprintRun> selectedRuns =
                runs.stream().filter(run -> run.getEndOffset() > minEndOffset).toList();
        if (slot < 0 || selectedRuns.isEmpty()) {
            return OptionalLong.empty();
        }
        long firstKey = Math.max(startKey, FingerprintBlock.toKey(slot));
        int lastSlot = Math.min(slots.nextClearBit(slot), HashSlots.SLOT_COUNT) - 1;
        long lastKey = FingerprintBlock.toKey(-HashSlots.SLOT_COUNT | lastSlot);
        for (FingerprintRun run : selectedRuns) {
            int nextIndex = run.findBlockIndex(firstKey) + 1;
            if (nextIndex < run.getBlockCount()) {
                lastKey = Math.min(lastKey, run.getFirstKey(nextIndex) - 1);
            }
        }
        for (FingerprintRun run : selectedRuns) {
            int blockIndex = run.findBlockIndex(firstKey);
            if (blockIndex >= 0) {
                FingerprintBlock block = run.readCachedBlock(blockIndex);
                for (int i = block.findFloorIndex(lastKey); i >= 0 && block.getKey(i) >= firstKey; i--) {
                    if (block.getDay(i) >= firstDay) {
                        visitor.accept(FingerprintBlock.toFingerprint(block.getKey(i)));
                    }
                }
            }
        }
        return lastKey == Long.MAX_VALUE ? OptionalLong.empty() : OptionalLong.of(lastKey + 1);
    }
}
