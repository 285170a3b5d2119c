package io.relaymem.engine.query;

import io.relaymem.api.RecallRequest;
import io.relaymem.engine.approximate.ClusterProbe;
import io.relaymem.engine.store.MemoryStore;
import io.relaymem.engine.store.VectorIndex;
import it.unimi.dsi.fastutil.longs.LongArrayList;

/**
 * The steps of a {@link SearchScan} that may miss some of the nearest memories. The candidates come from a {@link ClusterProbe}, and
 * the {@link ExactScorer} decides as for any search which are visible, and their scores. One thread reuses an instance.
 */
final class ApproximateSearch {
    /** After one candidate for this many vectors, as with a filter that few satisfy, an exact scan is cheaper than to continue. */
    private static final int VECTORS_PER_CANDIDATE = 32;

    private static final int MIN_CANDIDATE_LIMIT = 2048;
    private static final int NEW_RECORDS_PER_STEP = 256;

    /** The result of a step. */
    enum Progress {
        INCOMPLETE,
        COMPLETE,
        NEEDS_EXACT_SCAN
    }

    private final ClusterProbe probe = new ClusterProbe();
    private final LongArrayList batch = new LongArrayList();
    private final ExactScorer scorer;
    private int maxCandidateCount;
    private int insertionCount;

    /** Whether a result of fewer than {@code k} memories only shows that the search has not read enough. */
    private boolean expectsFullResult;

    ApproximateSearch(ExactScorer scorer) {
        this.scorer = scorer;
    }

    /** Returns false if the search must be exact, because its index is not ready. Requires the lock. */
    boolean begin(RecallRequest.Search request, MemoryStore memories, long namespace) {
        maxCandidateCount =
                Math.max(MIN_CANDIDATE_LIMIT, VectorIndex.estimateVectorCount(namespace) / VECTORS_PER_CANDIDATE);
        insertionCount = 0;
        expectsFullResult = request.minScore() == Double.NEGATIVE_INFINITY
                || request.filter() != null
                || !request.tags().isEmpty();
        return probe.begin(memories, namespace, request.vector());
    }

    /** Reads about {@code entryCount} entries, or some of the records that the index lacks. Requires the lock. */
    Progress runStep(long namespace, int entryCount) {
        // A memory can have several entries.
        scorer.allowRepeats();
        if (scorer.getInsertionCount() != insertionCount || (expectsFullResult && !scorer.isFull())) {
            insertionCount = scorer.getInsertionCount();
            probe.recordChange();
        }
        if (probe.isComplete() || !probe.getNewRecords().isEmpty()) {
            return considerNewRecords();
        }
        CandidateSelection selection =
                (cutoff, targetCount, selected) -> probe.selectRecords(namespace, cutoff, targetCount, selected);
        boolean hasRead = probe.getCandidateCount() <= maxCandidateCount
                && probe.readEntries(entryCount, () -> scorer.scoreInRounds(selection, Integer.MIN_VALUE, entryCount));
        return hasRead ? Progress.INCOMPLETE : Progress.NEEDS_EXACT_SCAN;
    }

    private Progress considerNewRecords() {
        LongArrayList records = probe.getNewRecords();
        if (records.isEmpty()) {
            return Progress.COMPLETE;
        }
        int start = Math.max(0, records.size() - scorer.limitStepSize(NEW_RECORDS_PER_STEP));
        batch.clear();
        batch.addElements(0, records.elements(), start, records.size() - start);
        records.size(start);
        scorer.considerRecords(batch);
        return Progress.INCOMPLETE;
    }
}
