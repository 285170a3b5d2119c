package io.relaymem.engine.query;

import io.relaymem.api.filter.Filter;
import io.relaymem.engine.offheap.Prefetcher;
import io.relaymem.engine.store.Expiry;
import io.relaymem.engine.store.MemoryRecord;
import io.relaymem.engine.store.MemoryStore;
import io.relaymem.engine.store.Tags;
import io.relaymem.engine.store.VersionIndex;
import it.unimi.dsi.fastutil.longs.LongArrayList;

/** Evaluates the filter of a forget-all, on the writer thread and so without a lock. */
public final class MatchingRecords {
    private MatchingRecords() {}

    /** Returns the unexpired records of {@code namespace} that satisfy {@code filter}, in list order. */
    public static LongArrayList collectMatches(MemoryStore memories, long namespace, Filter filter) {
        RecordFilter recordFilter = new RecordFilter(filter);
        int signature = Tags.computeSignature(filter.allTags());
        long expiryTimeMs = memories.getExpiryTimeMs(namespace);
        Prefetcher prefetcher = new Prefetcher();
        LongArrayList candidates = new LongArrayList();
        LongArrayList matches = new LongArrayList();
        for (long position = VersionIndex.getLastPosition(namespace); position != VersionIndex.NO_POSITION; ) {
            candidates.clear();
            position = VersionIndex.collectBackwards(namespace, position, signature, Integer.MAX_VALUE, candidates);
            MemoryRecord.prefetchReplyFields(candidates, prefetcher);
            for (int i = 0; i < candidates.size(); i++) {
                long record = candidates.getLong(i);
                if (!Expiry.isRecordExpired(record, expiryTimeMs) && recordFilter.matchesRecord(record)) {
                    matches.add(record);
                }
            }
        }
        return matches;
    }
}
