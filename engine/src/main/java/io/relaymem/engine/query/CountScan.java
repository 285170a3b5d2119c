package io.relaymem.engine.query;

import static io.relaymem.engine.offheap.NativeMemory.NULL;

import io.relaymem.api.RecallRequest;
import io.relaymem.engine.offheap.Prefetcher;
import io.relaymem.engine.store.Expiry;
import io.relaymem.engine.store.MemoryRecord;
import io.relaymem.engine.store.MemoryStore;
import io.relaymem.engine.store.Namespace;
import io.relaymem.engine.store.Pin;
import io.relaymem.engine.store.Tags;
import io.relaymem.engine.store.VersionIndex;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Counts the memories that a list would return, by reading the version index backwards. It has no result records. */
public final class CountScan extends Scan {
    /** The pages and records that one step may read. */
    private static final int MAX_READS_PER_STEP = 256;

    private final LongArrayList candidates = new LongArrayList();
    private final Prefetcher prefetcher = new Prefetcher();

    /** The records that the writer removed before the scan reached them. */
    private final LongArrayList missedRecords = new LongArrayList();

    private final MemoryStore memories;
    private final List<byte[]> tags;
    private final int signature;
    private final @Nullable RecordFilter filter;
    private final RecallRequest.Count request;
    private final int readsPerStep;
    private @Nullable NarrowedRecords narrowed;
    private long resumeRecord = NULL;
    private int classifiedRemovalCount;
    private long matchCount;
    private long expiryTimeMs = Expiry.NOTHING_EXPIRED;

    public CountScan(RecallRequest.Count request, MemoryStore memories) {
        this.memories = memories;
        this.request = request;
        tags = request.tags();
        signature = Tags.computeSignature(tags);
        filter = RecordFilter.compile(request.filter());
        readsPerStep = RecordFilter.limitStepSize(filter, MAX_READS_PER_STEP);
    }

    /** Returns a rough upper estimate of the time to count by a tag that every memory has. */
    public static double estimateNanos(long namespace, RecallRequest.Count request) {
        return (request.tags().isEmpty() ? 0 : 30.0 * Namespace.getMemoryCount(namespace))
                + RecordFilter.estimateNanos(namespace, request.filter());
    }

    public long getMatchCount() {
        return matchCount;
    }

    @Override
    public void setExpiryTimeMs(long timeMs) {
        expiryTimeMs = timeMs;
    }

    @Override
    public boolean runStep(long namespace, long index) {
        if (tags.isEmpty() && filter == null) {
            matchCount = memories.countMemories(namespace);
            return true;
        }
        if (resumeRecord == NULL && narrowed == null) {
            // Posting lists are not in the order of the records' addresses, so a candidate costs more than a scanned
            // record.
            narrowed = NarrowedRecords.findOrRequest(
                    memories, namespace, tags, request.filter(), Namespace.getMemoryCount(namespace) / 2);
        }
        if (narrowed != null) {
            return narrowed.moveBatch(readsPerStep, candidates);
        }
        long position = resumeRecord == NULL
                ? VersionIndex.getLastPosition(namespace)
                : VersionIndex.findPositionAtOrBefore(namespace, resumeRecord);

        for (int pageCount = 0;
                position != VersionIndex.NO_POSITION && pageCount + candidates.size() < readsPerStep;
                pageCount++) {
            position = VersionIndex.collectBackwards(
                    namespace, position, signature, readsPerStep - candidates.size(), candidates);
            position = VersionIndex.skipExpiredPages(namespace, position, expiryTimeMs);
        }
        if (filter == null) {
            testDeferredRecords();
        }
        resumeRecord = position == VersionIndex.NO_POSITION ? NULL : VersionIndex.getRecord(namespace, position);
        return resumeRecord == NULL;
    }

    @Override
    public boolean hasDeferredRecords() {
        return !candidates.isEmpty();
    }

    @Override
    public void testDeferredRecords() {
        countMatches(candidates);
        candidates.clear();
    }

    /** A count cannot remove duplicates at the end, so it decides now which of the newly removed records it has seen. */
    @Override
    public boolean runPinnedStep(Pin pin) {
        LongArrayList removedRecords = pin.getRemovedRecords();
        for (; narrowed == null && classifiedRemovalCount < removedRecords.size(); classifiedRemovalCount++) {
            long record = removedRecords.getLong(classifiedRemovalCount);
            if (MemoryRecord.compareVersionOrder(record, resumeRecord) <= 0) {
                missedRecords.add(record);
            }
        }
        return super.runPinnedStep(pin);
    }

    @Override
    public void mergeRemovedRecords(LongArrayList records) {
        countMatches(missedRecords);
    }

    @Override
    public LongArrayList getResults() {
        return LongArrayList.of();
    }

    private void countMatches(LongArrayList records) {
        MemoryRecord.prefetchReplyFields(records, prefetcher);
        for (int i = 0; i < records.size(); i++) {
            long record = records.getLong(i);
            if (!Expiry.isRecordExpired(record, expiryTimeMs)
                    && Tags.containsAll(record, tags)
                    && (filter == null || filter.matchesRecord(record))) {
                matchCount++;
            }
        }
    }
}
