package io.relaymem.engine.store;

import io.relaymem.api.HashSlots;
import java.util.Arrays;
import java.util.function.IntToLongFunction;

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

    /** Returns the times after an entry has advanced {@code slots} to {@code timeMs}. */
    SlotTimes advanceSlots(int[] slots, long timeMs, long newCommonTimeMs) {
        return replaceTimes(slots, slot -> Math.max(getTimeMs(slot), timeMs), newCommonTimeMs);
    }

    /** Returns these times without the entry that advanced {@code slots} from {@code previous}, and without their later entries. */
    public SlotTimes revertSlots(int[] slots, SlotTimes previous) {
        return replaceTimes(
                slots,
                slot -> Math.min(getTimeMs(slot), previous.getTimeMs(slot)),
                Math.min(commonTimeMs, previous.commonTimeMs));
    }

    @SuppressWarnings("ReferenceEquality") // A page is copied only while both instances share it.
    private SlotTimes replaceTimes(int[] slots, IntToLongFunction newTimeMs, long newCommonTimeMs) {
        long[][] newPages = pages.clone();
        for (int slot : slots) {
            int position = slot / EngineState.PARTITION_COUNT;
            int pageIndex = position / PAGE_SIZE;
            if (newPages[pageIndex] == pages[pageIndex]) {
                newPages[pageIndex] = pages[pageIndex].clone();
            }
            newPages[pageIndex][position % PAGE_SIZE] = newTimeMs.applyAsLong(slot);
        }
        return new SlotTimes(newCommonTimeMs, newPages);
    }

    private static SlotTimes createInitial() {
        long[] page = new long[PAGE_SIZE];
        Arrays.fill(page, Expiry.NOTHING_EXPIRED);
        long[][] pages = new long[HashSlots.SLOT_COUNT / EngineState.PARTITION_COUNT / PAGE_SIZE][];
        Arrays.fill(pages, page);
        return new SlotTimes(Expiry.NOTHING_EXPIRED, pages);
    }
}
