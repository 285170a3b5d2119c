package io.relaymem.engine.query;

import static io.relaymem.engine.offheap.NativeMemory.NULL;

import io.relaymem.api.RecallRequest;
import io.relaymem.engine.offheap.Prefetcher;
import io.relaymem.engine.store.Expiry;
import io.relaymem.engine.store.MemoryRecord;
import io.relaymem.engine.store.MemoryStore;
import io.relaymem.engine.store.Namespace;
import io.relaymem.engine.store.Tags;
import io.relaymem.engine.store.VersionIndex;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import it.unimi.dsi.fastutil.longs.LongRBTreeSet;
import it.unimi.dsi.fastutil.longs.LongSortedSet;
import org.jspecify.annotations.Nullable;

/**
 * Finds the memories with the highest {@code updated_at_ms}, ties by id. A write can give
 * any time, so the scan reads the header of every record. It starts at the highest version, which soon excludes most of
 * the others. One instance can scan several namespaces in turn.
 */
public final class RecentScan extends Scan {
    /** The pages and records that one step may read. */
    private static final int MAX_READS_PER_STEP = 256;

    private static final double NANOS_PER_RECORD = 30;

    private final RecallRequest.ListByTime request;
    private final boolean ordersTiesByVersion;
    private final int signature;
    private final @Nullable RecordFilter filter;
    private final LongArrayList candidates = new LongArrayList();
    private final LongArrayList results = new LongArrayList();
    private final LongSortedSet bestRecords = new LongRBTreeSet(this::compareRecords);
    private final Prefetcher prefetcher = new Prefetcher();
    private @Nullable MemoryStore memories;
    private @Nullable NarrowedRecords narrowed;
    private long resumeRecord;
    private long minUpdatedAtMs;
    private long expiryTimeMs = Expiry.NOTHING_EXPIRED;

    /** With {@code ordersTiesByVersion}, the highest version precedes the lowest id. */
    public RecentScan(RecallRequest.ListByTime request, boolean ordersTiesByVersion) {
        this.ordersTiesByVersion = ordersTiesByVersion;
        this.request = request;
        signature = Tags.computeSignature(request.tags());
        filter = RecordFilter.compile(request.filter());
    }

    /** Returns a rough upper estimate of the time to scan {@code namespace}. */
    public static double estimateNanos(long namespace, RecallRequest.ListByTime request) {
        return NANOS_PER_RECORD * Namespace.getMemoryCount(namespace)
                + RecordFilter.estimateNanos(namespace, request.filter());
    }

    /** Starts on another namespace, of which only the memories from {@code firstUpdatedAtMs} on count. */
    public Scan begin(MemoryStore store, long firstUpdatedAtMs) {
        memories = store;
        minUpdatedAtMs = firstUpdatedAtMs;
        narrowed = null;
        resumeRecord = NULL;
        candidates.clear();
        bestRecords.clear();
        return this;
    }

    @Override
    public void setExpiryTimeMs(long timeMs) {
        expiryTimeMs = timeMs;
    }

    @Override
    public boolean runStep(long namespace, long index) {
        int memoryCount = Namespace.getMemoryCount(namespace);
        if (resumeRecord == NULL && narrowed == null && memories != null && memoryCount > MAX_READS_PER_STEP) {
            narrowed = NarrowedRecords.findOrRequest(
                    memories, namespace, request.tags(), request.filter(), memoryCount / 2);
        }
        boolean isComplete =
                narrowed == null ? collectCandidates(namespace) : narrowed.moveBatch(MAX_READS_PER_STEP, candidates);
        prefetcher.loadRanges(candidates.elements(), candidates.size(), Prefetcher.LINE_BYTES / 2);
        candidates.removeIf((long record) -> MemoryRecord.getUpdatedAtMs(record) < minUpdatedAtMs);
        if (filter == null || !filter.isSlow()) {
            testDeferredRecords();
        }
        return isComplete;
    }

    @Override
    public boolean hasDeferredRecords() {
        return !candidates.isEmpty();
    }

    @Override
    public void testDeferredRecords() {
        offerRecords(candidates);
        candidates.clear();
    }

    @Override
    public void mergeRemovedRecords(LongArrayList records) {
        offerRecords(records);
    }

    @Override
    public LongArrayList getResults() {
        results.clear();
        results.addAll(bestRecords);
        return results;
    }

    /** Returns whether it has reached the lowest version. */
    private boolean collectCandidates(long namespace) {
        long position = resumeRecord == NULL
                ? VersionIndex.getLastPosition(namespace)
                : VersionIndex.findPositionAtOrBefore(namespace, resumeRecord);
        for (int pageCount = 0;
                position != VersionIndex.NO_POSITION && pageCount + candidates.size() < MAX_READS_PER_STEP;
                pageCount++) {
            position = VersionIndex.collectBackwards(
                    namespace, position, signature, MAX_READS_PER_STEP - candidates.size(), candidates);
            position = VersionIndex.skipExpiredPages(namespace, position, expiryTimeMs);
        }
        resumeRecord = position == VersionIndex.NO_POSITION ? NULL : VersionIndex.getRecord(namespace, position);
        return resumeRecord == NULL;
    }

    private void offerRecords(LongArrayList records) {
        for (int i = 0; i < records.size(); i++) {
            long record = records.getLong(i);
            if (MemoryRecord.getUpdatedAtMs(record) >= minUpdatedAtMs
                    && (bestRecords.size() < request.limit() || compareRecords(record, bestRecords.lastLong()) < 0)
                    && matchesRecord(record)) {
                addRecord(record);
            }
        }
    }

    private boolean matchesRecord(long record) {
        return !Expiry.isRecordExpired(record, expiryTimeMs)
                && Tags.containsAll(record, request.tags())
                && (filter == null || filter.matchesRecord(record));
    }

    private void addRecord(long record) {
        bestRecords.add(record);
        if (bestRecords.size() > request.limit()) {
            bestRecords.remove(bestRecords.lastLong());
        }
        if (bestRecords.size() == request.limit()) {
            minUpdatedAtMs = MemoryRecord.getUpdatedAtMs(bestRecords.lastLong());
        }
    }

    private int compareRecords(long left, long right) {
        int order = Long.compare(MemoryRecord.getUpdatedAtMs(right), MemoryRecord.getUpdatedAtMs(left));
        if (order == 0 && ordersTiesByVersion) {
            order = Long.compare(MemoryRecord.getContentVersion(right), MemoryRecord.getContentVersion(left));
        }
        return order != 0 ? order : MemoryRecord.compareIds(left, right);
    }
}
