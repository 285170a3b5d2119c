package io.relaymem.engine.store;

import static io.relaymem.engine.offheap.NativeMemory.NULL;
import static io.relaymem.engine.offheap.NativeMemory.getLong;
import static io.relaymem.engine.offheap.NativeMemory.putLong;
import static io.relaymem.engine.store.ResultLayout.MS_PER_SECOND;

import io.relaymem.engine.offheap.Allocator;

/**
 * The evicted UUIDv7 request ids of one partition. Each ends in the {@link EvictedIntervals}, which also refuse new ids
 * of the same time. So an id is <em>deferred</em>, as its fingerprint and its second, while a correct clock may still
 * produce that time.
 */
final class EvictedUuids {
    private static final int SECOND = Long.BYTES;
    static final int ENTRY_BYTES = 2 * Long.BYTES;

    private final ResultLayout layout;
    private final IndexedLog deferredIds;
    private final EvictedIntervals intervals = new EvictedIntervals();

    EvictedUuids(Allocator allocator, long hashSeed, ResultLayout layout) {
        this.layout = layout;
        deferredIds = new IndexedLog(allocator, hashSeed, ENTRY_BYTES, ENTRY_BYTES);
    }

    IndexedLog getDeferredIds() {
        return deferredIds;
    }

    EvictedIntervals getIntervals() {
        return intervals;
    }

    /** Returns the start of the latest second of an id, or a negative value. */
    long findLatestTimeMs() {
        return Math.max(intervals.getLatestSecond(), deferredIds.findMaximum(entry -> getLong(entry + SECOND)))
                * MS_PER_SECOND;
    }

    boolean containsId(long fingerprint, long timeMs) {
        return intervals.containsTime(layout.getSlot(fingerprint), timeMs) || isDeferred(fingerprint, timeMs);
    }

    void addId(long fingerprint, long timeMs, EvictionPolicy policy) {
        if (policy.getMinDeferredCount() == 0 && policy.isPast(timeMs)) {
            addToIntervals(fingerprint, timeMs, policy);
        } else {
            long entry = deferredIds.appendEntry();
            putLong(entry, fingerprint);
            putLong(entry + SECOND, timeMs / MS_PER_SECOND);
            deferredIds.indexEntry(entry);
        }
    }

    /** Moves up to {@code maxCount} of the first deferred ids into the intervals. */
    void mergeDeferredIds(int maxCount, EvictionPolicy policy) {
        for (int i = 0; i < maxCount && deferredIds.getEntryCount() > policy.getMinDeferredCount(); i++) {
            long entry = deferredIds.getFirstEntry();
            long timeMs = getLong(entry + SECOND) * MS_PER_SECOND;
            if (!policy.isPast(timeMs) && deferredIds.getEntryCount() <= policy.getMaxDeferredCount()) {
                return;
            }
            addToIntervals(getLong(entry), timeMs, policy);
            deferredIds.removeFirstEntry();
        }
    }

    private void addToIntervals(long fingerprint, long timeMs, EvictionPolicy policy) {
        // A clock that is ahead by less than the retention evicts no future time, so a gap that short has passed.
        long maxGapMs = policy.settings().requestIdRetentionMs();
        intervals.addTime(layout.getSlot(fingerprint), timeMs, maxGapMs, policy.wallClockMs());
    }

    private boolean isDeferred(long fingerprint, long timeMs) {
        return deferredIds.findEntry(fingerprint, timeMs / MS_PER_SECOND) != NULL;
    }
}
