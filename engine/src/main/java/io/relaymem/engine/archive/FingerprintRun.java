package io.relaymem.engine.archive;

import io.relaymem.engine.store.DamagedStateException;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.Arrays;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * One snapshot part of sorted fingerprints, of which RAM holds the first key of each {@link FingerprintBlock}. It grows while
 * the part is written or loaded, and is immutable once it is opened.
 */
public final class FingerprintRun {
    private final long partId;
    private final long endOffset;
    private final LongArrayList firstKeys = new LongArrayList();
    private long entryCount;
    private int lastDay;
    private @Nullable StoredPart part;

    /** The block of the last lookup, which the monitor of the {@link RunSet} guards. A slot move looks up ascending keys. */
    private final FingerprintBlock cachedBlock = new FingerprintBlock();

    private int cachedBlockIndex = -1;

    /** Each entry was before {@code endOffset} in this process's log of pending fingerprints. It is 0 for a loaded run. */
    public FingerprintRun(long partId, long endOffset) {
        this.partId = partId;
        this.endOffset = endOffset;
    }

    public long getPartId() {
        return partId;
    }

    public long getEntryCount() {
        return entryCount;
    }

    public int getLastDay() {
        return lastDay;
    }

    /** Throws {@link IllegalArgumentException} unless {@code block} is the next one. */
    public void addBlock(FingerprintBlock block) {
        if ((long) block.getIndex() * FingerprintBlock.CAPACITY != entryCount) {
            throw new IllegalArgumentException(
                    "block " + block.getIndex() + " of fingerprints follows " + entryCount + " entries");
        }
        firstKeys.add(block.getKey(0));
        entryCount += block.getEntryCount();
        for (int i = 0; i < block.getEntryCount(); i++) {
            lastDay = Math.max(lastDay, block.getDay(i));
        }
    }

    long getEndOffset() {
        return endOffset;
    }

    int getBlockCount() {
        return firstKeys.size();
    }

    long getFirstKey(int blockIndex) {
        return firstKeys.getLong(blockIndex);
    }

    /** Has no effect on an open run. */
    void openPart(StoredPart.Source source) {
        if (part == null) {
            firstKeys.trim();
            try {
                part = source.openPart(partId);
            } catch (IOException cause) {
                throw DamagedStateException.ofStoredFingerprints(cause);
            }
        }
    }

    void closePart() {
        try {
            if (part != null) {
                part.close();
            }
        } catch (IOException cause) {
            throw new UncheckedIOException(cause);
        }
    }

    /** Returns whether the run has {@code key} with a day from {@code firstDay} on. */
    boolean containsKey(long key, int firstDay) {
        int blockIndex = findBlockIndex(key);
        if (blockIndex < 0 || lastDay < firstDay) {
            return false;
        }
        FingerprintBlock block = readCachedBlock(blockIndex);
        int index = block.findFloorIndex(key);
        return block.getKey(index) == key && block.getDay(index) >= firstDay;
    }

    /** Returns the last block whose first key is at most {@code key}, or -1. It has the latest entry with that key. */
    int findBlockIndex(long key) {
        int index = Arrays.binarySearch(firstKeys.elements(), 0, firstKeys.size(), key);
        if (index < 0) {
            return -index - 2;
        }
        while (index + 1 < firstKeys.size() && firstKeys.getLong(index + 1) == key) {
            index++;
        }
        return index;
    }

    FingerprintBlock readCachedBlock(int blockIndex) {
        if (blockIndex != cachedBlockIndex) {
            cachedBlockIndex = -1;
            readBlock(blockIndex, cachedBlock);
            cachedBlockIndex = blockIndex;
        }
        return cachedBlock;
    }

    void readBlock(int blockIndex, FingerprintBlock target) {
        long remainingCount = entryCount - (long) blockIndex * FingerprintBlock.CAPACITY;
        target.readFrom(
                Objects.requireNonNull(part), blockIndex, (int) Math.min(FingerprintBlock.CAPACITY, remainingCount));
    }
}
