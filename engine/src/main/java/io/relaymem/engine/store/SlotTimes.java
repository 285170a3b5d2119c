package io.relaymem.engine.store;

import io.relaymem.api.HashSlots;
import java.util.Arrays;

/**
 * The expiry time of each slot of a partition: its memories that expire at or before that time are absent. An instance is
 * immutable, so a snapshot or a namespace listing keeps the times of its index while later entries are applied.
 */
public final class SlotTimes {
    private static final int PAGE_SIZE = 32;

    static final SlotTimes INITIAL = createInitial();

    private final long commonTimeMs;
    private final long[][] pages;

    private SlotTimes(long commonTimeMs, long[][] pages) {

        this.commonTimeMs = commonTimeMs;
        this.pages = pages;
    }

    /** Returns a time up to which the memories of all slots have expired. */
    public long getCommonTimeMs() {
        return commonTimeMs;
    }

    long getTimeMs(int slot) {
        int position = slot / EngineState.PARTITION_COUNT;
        return pages[position / PAGE_SIZE][position % PAGE_SIZE];
    }

    /**
     * Returns the times after an entry has advanced {@code slots} to {@code timeMs}.
     *
     * @param nextExpiryMs the earliest expiry time of a memory that remains in any slot
     */
    @SuppressWarnings("ReferenceEquality") // A page is copied only while both instances share it.
    SlotTimes advanceSlots(int[] slots, long timeMs, long nextExpiryMs) {
        long[][] newPages = pages.clone();
        for (int slot : slots) {
            int position = slot / EngineState.PARTITION_COUNT;
            int pageIndex = position / PAGE_SIZE;
            if (newPages[pageIndex] == pages[pageIndex]) {
                newPages[pageIndex] = pages[pageIndex].clone();
            }
            newPages[pageIndex][position % PAGE_SIZE] = Math.max(getTimeMs(slot), timeMs);
        }
        return new SlotTimes(Math.min(timeMs, nextExpiryMs - 1), newPages);
    }

    private static SlotTimes createInitial() {
        long[] page = new long[PAGE_SIZE];
        Arrays.fill(page, Expiry.NOTHING_EXPIRED);
        long[][] pages = new long[HashSlots.SLOT_COUNT / EngineState.PARTITION_COUNT / PAGE_SIZE][];
        Arrays.fill(pages, page);
        return new SlotTimes(Expiry.NOTHING_EXPIRED, pages);
    }
}
