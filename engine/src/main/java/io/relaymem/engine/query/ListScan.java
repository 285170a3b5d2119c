package io.relaymem.engine.query;

import static io.relaymem.engine.offheap.NativeMemory.NULL;

import io.relaymem.api.RecallRequest;
import io.relaymem.api.filter.Filter;
import io.relaymem.engine.offheap.Prefetcher;
import io.relaymem.engine.store.Expiry;
import io.relaymem.engine.store.MemoryRecord;
import io.relaymem.engine.store.MemoryStore;
import io.relaymem.engine.store.Namespace;
import io.relaymem.engine.store.Tags;
import io.relaymem.engine.store.VersionHistory;
import io.relaymem.engine.store.VersionIndex;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * Lists by tags: reads the version index backwards, filters by tag signature, and verifies the tags of the records
 * that pass. It looks for one match beyond the limit, so that the last page has no cursor. After the first page, a
 * {@link RewrittenRecordScan} follows. One thread reuses an instance.
 */
public final class ListScan extends Scan {
    /** The pages and records that one step may read. */
    private static final int MAX_READS_PER_STEP = 256;

    private static final double NANOS_PER_REWRITTEN_RECORD = 50;

    private final LongArrayList candidates = new LongArrayList();
    private final LongArrayList results = new LongArrayList();
    private final Prefetcher prefetcher = new Prefetcher();
    private List<byte[]> tags = List.of();
    private @Nullable Filter requestedFilter;
    private @Nullable RecordFilter filter;
    private @Nullable NarrowedRecords narrowed;
    private boolean returnsVectors;
    private boolean isFirstStep;
    private int readsPerStep;
    private int signature;
    private int limit;
    private @Nullable MemoryStore memories;
    private @Nullable ListCursor cursor;
    private @Nullable ListVersions listVersions;
    private @Nullable RewrittenRecordScan rewrittenRecords;
    private long pageIndex;
    private long maxPendingVersion;
    private int readCount;
    private long resumeRecord;
    private long expiryTimeMs = Expiry.NOTHING_EXPIRED;
    private boolean hasNextPage;
    private boolean isIndexExhausted;

    /** Returns a rough upper estimate of the time to list by a tag that no memory has. */
    public static double estimateNanos(long namespace, RecallRequest.ListByTags request) {
        double memoryCount = Namespace.getMemoryCount(namespace);
        return memoryCount * (0.5 + 30 * Tags.estimateFalsePositiveRate(Namespace.getTagCount(namespace) / memoryCount))
                + RecordFilter.estimateNanos(namespace, request.filter());
    }

    /** Returns a rough upper estimate of the time to read the records that were written after the list's first page. */
    public static double estimateRewrittenNanos(long namespace, RecallRequest.ListByTags request) {
        ListCursor cursor = ListCursor.decodeOrNull(request.cursor());
        return cursor == null
                ? 0
                : NANOS_PER_REWRITTEN_RECORD * VersionIndex.estimateCountAbove(namespace, cursor.selectBaseIndex(0));
    }

    public Scan begin(RecallRequest.ListByTags request, MemoryStore store) {
        memories = store;
        listVersions = null;
        cursor = request.cursor() == null ? null : ListCursor.decode(request.cursor());
        tags = request.tags();
        signature = Tags.computeSignature(tags);
        filter = RecordFilter.compile(request.filter());
        readsPerStep = RecordFilter.limitStepSize(filter, MAX_READS_PER_STEP);
        requestedFilter = request.filter();
        narrowed = null;
        returnsVectors = request.withVector();
        isFirstStep = true;
        limit = request.limit();
        resumeRecord = NULL;
        rewrittenRecords = null;
        maxPendingVersion = VersionHistory.ABSENT;
        hasNextPage = false;
        isIndexExhausted = false;
        candidates.clear();
        results.clear();
        return this;
    }

    @Override
    public void setExpiryTimeMs(long timeMs) {
        expiryTimeMs = timeMs;
    }

    @Override
    public boolean runStep(long namespace, long index) {
        pageIndex = index;
        if (rewrittenRecords == null) {
            if (!collectUnchangedRecords(namespace)) {
                return false;
            }
            if (cursor == null || hasDeferredRecords()) {
                return cursor == null;
            }
            long minListVersion = results.size() > limit ? MemoryRecord.getVersion(results.getLong(limit)) : 0;
            listVersions = new ListVersions(cursor, Objects.requireNonNull(memories), namespace);
            rewrittenRecords = new RewrittenRecordScan(
                    cursor, listVersions, cursor.selectBaseIndex(minListVersion), limit, this::matchesRecord);
        }
        boolean isComplete = rewrittenRecords.collectCandidates(namespace, index, readsPerStep, candidates);
        if (!hasSlowFilter()) {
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
        if (rewrittenRecords != null) {
            MemoryRecord.prefetchHistories(candidates, prefetcher);
            rewrittenRecords.addMatches(candidates);
        } else if (narrowed == null) {
            addMatches(candidates, limit + 1);
        } else {
            mergeMatches(candidates);
        }
        candidates.clear();
    }

    private boolean hasSlowFilter() {
        return filter != null && filter.isSlow();
    }

    /** Returns whether it has found the last candidates at or below the cursor. */
    private boolean collectUnchangedRecords(long namespace) {
        if (!isFirstStep) {
            return narrowed == null ? scanUnchangedRecords(namespace) : narrowed.moveBatch(readsPerStep, candidates);
        }
        isFirstStep = false;
        // Most lists end within one step, and need neither postings nor a plan.
        if (scanUnchangedRecords(namespace)) {
            return true;
        }
        // With more matches than this, the version index yields a page after fewer records.
        long maxCount = (long) Math.sqrt((limit + 1.0) * Namespace.getMemoryCount(namespace));
        narrowed = NarrowedRecords.findOrRequest(
                Objects.requireNonNull(memories), namespace, tags, requestedFilter, maxCount);
        return false;
    }

    private boolean scanUnchangedRecords(long namespace) {
        long position = isIndexExhausted ? VersionIndex.NO_POSITION : findStartPosition(namespace);
        readCount = 0;
        while (position != VersionIndex.NO_POSITION && results.size() <= limit) {
            if (readCount >= readsPerStep || hasDeferredRecords()) {
                resumeRecord = VersionIndex.getRecord(namespace, position);
                return false;
            }
            int batchSize = Math.min(readsPerStep, selectBatchSize());
            position = collectCandidates(namespace, position, batchSize);
            readCount += candidates.size();
            if (!hasSlowFilter()) {
                testDeferredRecords();
            }
        }
        isIndexExhausted = position == VersionIndex.NO_POSITION;
        return true;
    }

    /** Each batch of a slow filter needs another step, so only the first is small: it suffices if half of the records match. */
    private int selectBatchSize() {
        if (!hasSlowFilter()) {
            return limit + 1 - results.size();
        }
        return resumeRecord == NULL ? 2 * (limit + 1) : readsPerStep;
    }

    @Override
    public void mergeRemovedRecords(LongArrayList records) {
        mergeMatches(records);
        if (rewrittenRecords != null) {
            rewrittenRecords.addMatches(records);
        }
    }

    @Override
    public LongArrayList getResults() {
        if (rewrittenRecords != null) {
            maxPendingVersion = rewrittenRecords.mergeInto(results);
            rewrittenRecords = null;
        }
        if (results.size() > limit) {
            hasNextPage = true;
            results.size(limit);
        }
        return results;
    }

    @Override
    public byte @Nullable [] getNextCursor() {
        if (!hasNextPage) {
            return null;
        }
        long last = results.topLong();
        long startIndex = cursor == null ? pageIndex : cursor.startIndex();
        // A linearizable page has all earlier writes of its namespace, but its node may have applied fewer of the
        // others.
        long highestIndex = cursor == null ? pageIndex : Math.max(pageIndex, cursor.pageIndex());
        long listVersion = listVersions == null ? MemoryRecord.getVersion(last) : listVersions.findVersion(last);
        boolean allowsDuplicates = cursor != null && cursor.allowsDuplicates();
        return new ListCursor(
                        allowsDuplicates,
                        startIndex,
                        highestIndex,
                        maxPendingVersion,
                        listVersion,
                        MemoryRecord.copyId(last))
                .encode();
    }

    private long findStartPosition(long namespace) {
        if (resumeRecord != NULL) {
            return VersionIndex.findPositionAtOrBefore(namespace, resumeRecord);
        }
        return cursor == null
                ? VersionIndex.getLastPosition(namespace)
                : VersionIndex.findPrefixEnd(namespace, cursor.version(), cursor::precedesRecord);
    }

    /** Collects up to {@code maxCount} records whose signature matches, and returns the position to continue at. */
    private long collectCandidates(long namespace, long startPosition, int maxCount) {
        long position = startPosition;
        for (int pageCount = 0;
                position != VersionIndex.NO_POSITION && candidates.size() < maxCount && readCount < readsPerStep;
                pageCount++) {
            if (signature != 0 && pageCount % VersionIndex.PREFETCHED_PAGE_COUNT == 0) {
                VersionIndex.prefetchBackwards(namespace, position, prefetcher);
                prefetcher.loadLines();
            }
            position = VersionIndex.collectBackwards(
                    namespace, position, signature, maxCount - candidates.size(), candidates);
            if (expiryTimeMs != Expiry.NOTHING_EXPIRED) {
                position = VersionIndex.skipExpiredPages(namespace, position, expiryTimeMs);
            }
            readCount++;
        }
        return position;
    }

    /** Considers {@code records}, which may be in any order and among the results already. */
    private void mergeMatches(LongArrayList records) {
        addMatches(records, Integer.MAX_VALUE);
        results.sort((long left, long right) -> MemoryRecord.compareVersionOrder(right, left));
        int count = 0;
        for (int i = 0; i < results.size() && count <= limit; i++) {
            if (count == 0 || results.getLong(i) != results.getLong(count - 1)) {
                results.set(count++, results.getLong(i));
            }
        }
        results.size(count);
    }

    private void addMatches(LongArrayList records, int maxResultCount) {
        if (returnsVectors && filter == null) {
            MemoryRecord.prefetchRecords(records, prefetcher);
        } else {
            MemoryRecord.prefetchReplyFields(records, prefetcher);
        }
        for (int i = 0; i < records.size() && results.size() < maxResultCount; i++) {
            long record = records.getLong(i);
            if ((cursor == null || cursor.precedesRecord(record)) && matchesRecord(record)) {
                results.add(record);
            }
        }
    }

    private boolean matchesRecord(long record) {
        return !Expiry.isRecordExpired(record, expiryTimeMs)
                && Tags.containsAll(record, tags)
                && (filter == null || filter.matchesRecord(record));
    }
}
