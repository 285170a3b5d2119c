package io.relaymem.engine.store;

import io.relaymem.api.HashSlots;
import java.util.Arrays;

/**
 * The expiry time of each hash slot: its memories that expire at or before that time are absent. An instance is
 * immutable, so a snapshot or a namespace listing keeps the times of its index while later entries are applied.
 */
public final class SlotTimes {
    private static final int PAGE_SIZE = 128;

    static final SlotTimes INITIAL = createInitial();

    private final long index;
    private final long commonTimeMs;
    private final long[][] pages;

    private SlotTimes(long index, long commonTimeMs, long[][] pages) {
        this.index = index;
        this.commonTimeMs = commonTimeMs;
        this.pages = pages;
    }

    /** Returns the index of the entry from which these times hold. */
    public long getIndex() {
        return index;
    }

    /** Returns a time up to which the memories of all slots have expired. */
    public long getCommonTimeMs() {
        return commonTimeMs;
    }

    long getTimeMs(int slot) {
        return pages[slot / PAGE_SIZE][slot % PAGE_SIZE];
    }

    /**
     * Returns the times after the entry at {@code entryIndex} has advanced {@code slots} to {@code timeMs}.
     *
     * @param nextExpiryMs the earliest expiry time of a memory that remains in any slot
     */
    @SuppressWarnings("ReferenceEquality") // A page is copied only while both instances share it.
    SlotTimes advanceSlots(long entryIndex, int[] slots, long timeMs, long nextExpiryMs) {
        long[][] newPages = pages.clone();
        for (int slot : slots) {
            int pageIndex = slot / PAGE_SIZE;
            if (newPages[pageIndex] == pages[pageIndex]) {
                newPages[pageIndex] = pages[pageIndex].clone();
            }
            newPages[pageIndex][slot % PAGE_SIZE] = Math.max(getTimeMs(slot), timeMs);
        }
        return new SlotTimes(entryIndex, Math.min(timeMs, nextExpiryMs - 1), newPages);
    }

    private static SlotTimes createInitial() {
        long[] page = new long[PAGE_SIZE];
        Arrays.fill(page, Expiry.NOTHING_EXPIRED);
        long[][] pages = new long[HashSlots.SLOT_COUNT / PAGE_SIZE][];
        Arrays.fill(pages, page);
        return new SlotTimes(0, Expiry.NOTHING_EXPIRED, pages);
    }
}
