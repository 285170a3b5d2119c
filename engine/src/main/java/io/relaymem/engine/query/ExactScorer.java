package io.relaymem.engine.query;

import io.relaymem.api.RecallRequest;
import io.relaymem.engine.offheap.Prefetcher;
import io.relaymem.engine.store.Expiry;
import io.relaymem.engine.store.MemoryRecord;
import io.relaymem.engine.store.Tags;
import io.relaymem.engine.vector.QueryVector;
import io.relaymem.engine.vector.UpperBounds;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Tests a search's candidates against its conditions, scores them exactly, and keeps the best. One thread reuses an instance. */
final class ExactScorer {
    private static final int BATCH_SIZE = QueryVector.MAX_BATCH_SIZE;

    private final TopRecords topRecords = new TopRecords();
    private final Prefetcher prefetcher = new Prefetcher();
    private final VectorDecoder decoder = new VectorDecoder(BATCH_SIZE);
    private final LongArrayList records = new LongArrayList();
    private final LongArrayList matches = new LongArrayList();
    private final LongArrayList deferredRecords = new LongArrayList();
    private final LongArrayList candidates = new LongArrayList();
    private final long[] vectorAddresses = new long[BATCH_SIZE];
    private final int[] scores = new int[BATCH_SIZE];
    private QueryVector query = new QueryVector(0);
    private List<byte[]> tags = List.of();
    private @Nullable RecordFilter filter;
    private double minScore;
    private long maxVersion;
    private long expiryTimeMs = Expiry.NOTHING_EXPIRED;
    private int insertionCount;
    private boolean isSorted;
    private boolean filtersUnderLock;

    /** Whether the writer may have moved or removed records, so that one can be seen twice. */
    private boolean mayRepeat;

    void begin(RecallRequest.Search request) {
        if (query.getDimension() != request.vector().length) {
            query = new QueryVector(request.vector().length);
        }
        query.setVector(request.vector());
        tags = request.tags();
        filter = RecordFilter.compile(request.filter());
        resetResults(request);
    }

    /** Keeps the vector, tags and filter of {@link #begin}. */
    void resetResults(RecallRequest.Search request) {
        topRecords.reset(request.k());
        minScore = request.minScore();
        mayRepeat = false;
        isSorted = false;
        filtersUnderLock = false;
        insertionCount = 0;
        deferredRecords.clear();
    }

    /** Selects the state that the search reads. */
    void setState(long index, long timeMs) {
        maxVersion = index;
        expiryTimeMs = timeMs;
    }

    void allowRepeats() {
        mayRepeat = true;
    }

    QueryVector getQuery() {
        return query;
    }

    /** Returns the lowest scaled score with which a record can still enter the result. */
    int getMinResultScore() {
        return topRecords.getMinScore();
    }

    /** Returns how many records have entered the result, including those that have left it again. */
    int getInsertionCount() {
        return insertionCount;
    }

    boolean isFull() {
        return insertionCount >= topRecords.getCapacity();
    }

    /**
     * Considers the candidates of a step of {@code stepSize} that may reach the result and {@code sharedMinScore}. Each round raises
     * the cutoff. The first round is normally the last; the growth bounds the number of rounds.
     */
    void scoreInRounds(CandidateSelection selection, int sharedMinScore, int stepSize) {
        // A slow filter is tested after the step, so the cutoff cannot rise within it.
        for (int targetCount = hasSlowFilter() ? stepSize : topRecords.getCapacity(); ; targetCount *= 4) {
            candidates.clear();
            float threshold = selection.selectRecords(getCutoff(sharedMinScore), targetCount, candidates);
            considerRecords(candidates);
            if (threshold <= getCutoff(sharedMinScore)) {
                return;
            }
        }
    }

    /** Returns a value such that no record whose bound is below it can be in the result or reach {@code minScaledScore}. */
    private float getCutoff(int minScaledScore) {
        double cutoff =
                Math.max(minScore, Math.max(minScaledScore, topRecords.getMinScore()) / QueryVector.SCORE_SCALE);
        return Math.nextDown(cutoff > UpperBounds.MIN_THRESHOLD ? (float) cutoff : UpperBounds.MIN_THRESHOLD);
    }

    boolean hasSlowFilter() {
        return filter != null && filter.isSlow() && !filtersUnderLock;
    }

    /** Until {@link #resetResults}, tests even a slow filter within a step, so that the cutoff rises there and few records are tested. */
    void filterUnderLock() {
        filtersUnderLock = true;
    }

    /** See {@link RecordFilter#limitStepSize}. */
    int limitStepSize(int unfilteredLimit) {
        return RecordFilter.limitStepSize(filter, unfilteredLimit);
    }

    /** Returns the records for {@link #scoreDeferredRecords}, to which the caller may add. */
    LongArrayList getDeferredRecords() {
        return deferredRecords;
    }

    /** Runs under the pin, without the lock. */
    void scoreDeferredRecords() {
        scoreRecords(deferredRecords);
        deferredRecords.clear();
    }

    LongArrayList getResults() {
        if (!isSorted) {
            topRecords.sortInto(records);
            isSorted = true;
        }
        return records;
    }

    double getScore(int rank) {
        return topRecords.getSortedScore(rank) / QueryVector.SCORE_SCALE;
    }

    /** Runs under the lock, or for records that the pin retains. */
    void considerRecords(LongArrayList found) {
        if (!hasSlowFilter()) {
            scoreRecords(found);
            return;
        }
        prefetcher.loadRanges(found.elements(), found.size(), Prefetcher.LINE_BYTES / 2);
        for (int i = 0; i < found.size(); i++) {
            // The pin retains no newer record.
            if (MemoryRecord.getVersion(found.getLong(i)) <= maxVersion) {
                deferredRecords.add(found.getLong(i));
            }
        }
    }

    private void scoreRecords(LongArrayList found) {
        for (int first = 0; first < found.size(); first += BATCH_SIZE) {
            records.clear();
            records.addElements(0, found.elements(), first, Math.min(found.size() - first, BATCH_SIZE));
            selectMatches();
            MemoryRecord.prefetchLongVectors(matches, query.getDimension(), prefetcher);
            for (int i = 0; i < matches.size(); i++) {
                vectorAddresses[i] = decoder.findFloats(matches.getLong(i), i);
            }
            query.computeScores(vectorAddresses, matches.size(), scores);
            for (int i = 0; i < matches.size(); i++) {
                offerRecord(matches.getLong(i), scores[i]);
            }
        }
    }

    private void selectMatches() {
        MemoryRecord.prefetchRecords(records, prefetcher);
        matches.clear();
        for (int i = 0; i < records.size(); i++) {
            long record = records.getLong(i);
            if (MemoryRecord.getVersion(record) <= maxVersion
                    && !Expiry.isRecordExpired(record, expiryTimeMs)
                    && MemoryRecord.hasVector(record)
                    && Tags.containsAll(record, tags)
                    && (filter == null || filter.matchesRecord(record))) {
                matches.add(record);
            }
        }
    }

    private void offerRecord(long record, int score) {
        if (score >= topRecords.getMinScore()
                && score / QueryVector.SCORE_SCALE >= minScore
                && !(mayRepeat && topRecords.containsRecord(record))) {
            insertionCount += score > topRecords.getMinScore() ? 1 : 0;
            topRecords.offerRecord(record, score);
        }
    }
}
