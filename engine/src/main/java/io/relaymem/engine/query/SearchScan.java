package io.relaymem.engine.query;

import static io.relaymem.engine.query.SearchCursor.roundUpToBlock;

import io.relaymem.api.RecallRequest;
import io.relaymem.engine.approximate.ClusterProbe;
import io.relaymem.engine.offheap.Prefetcher;
import io.relaymem.engine.query.ApproximateSearch.Progress;
import io.relaymem.engine.store.Expiry;
import io.relaymem.engine.store.MemoryStore;
import io.relaymem.engine.store.Namespace;
import io.relaymem.engine.store.Pin;
import io.relaymem.engine.store.Tags;
import io.relaymem.engine.store.VectorIndex;
import io.relaymem.engine.store.VersionIndex;
import io.relaymem.engine.vector.QueryWeights;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * Finds the exact best {@code k} memories by cosine similarity. Each step bounds the scores of a part of the {@link
 * SearchCursor}, scores the most promising records exactly, and then every record whose bound still reaches the k-th best
 * exact score. If the request allows it, an {@link ApproximateSearch} runs instead. One thread reuses an instance.
 */
public final class SearchScan extends Scan {
    /** The coarse codes of this many components take about 0.1 ms to read, which a write to the shard may have to wait. */
    private static final int MAX_COMPONENTS_PER_STEP = 2 << 20;

    private static final double MAX_STEP_NANOS = 100_000;

    /** Reading a compact vector takes as long as reading the codes of 2 to 4 slots. */
    private static final int SLOTS_PER_COMPACT_VECTOR = 3;

    /** Scoring a candidate of the postings exactly takes about as long as the first pass over this many slots. */
    private static final int SLOTS_PER_CANDIDATE = 32;

    private static final int CANDIDATES_PER_STEP = 256;

    /** With fewer steps left, waking another thread gains too little. */
    private static final int MIN_SHARED_STEP_COUNT = 32;

    private final ExactScorer scorer = new ExactScorer();
    private final Prefetcher prefetcher = new Prefetcher();
    private final LongArrayList candidates = new LongArrayList();
    private final CandidateSelector selector = new CandidateSelector();
    private @Nullable CompactSelector compactSelector;
    private @Nullable ApproximateSearch approximateSearch;
    private boolean isApproximate;
    private RecallRequest.@Nullable Search request;
    private @Nullable QueryWeights weights;
    private @Nullable MemoryStore memories;
    private @Nullable NarrowedRecords narrowed;
    private @Nullable SearchCursor cursor;
    private @Nullable SharedSearch shared;
    private int signature;
    private int maxSlotsPerStep;
    private int slotsPerStep;
    private long expiryTimeMs = Expiry.NOTHING_EXPIRED;

    /** Returns a rough estimate of the time of a search. */
    public static double estimateNanos(long namespace, RecallRequest.Search request) {
        double memoryCount = Namespace.getMemoryCount(namespace);
        int dimension = request.vector().length;
        double compactCount = VectorIndex.mayHaveCompactVectors(namespace) ? memoryCount : 0;
        double scanNanos = VectorIndex.isEnabled(namespace)
                ? (0.1 * dimension + 3)
                        * (VectorIndex.getSlotCount(namespace) + SLOTS_PER_COMPACT_VECTOR * compactCount)
                : 100 * memoryCount;
        return scanNanos
                + 2 * (dimension + 16) * Math.min(request.k(), memoryCount)
                + RecordFilter.estimateNanos(namespace, request.filter());
    }

    public Scan begin(RecallRequest.Search search, MemoryStore store) {
        scorer.begin(search);
        return restart(search, store);
    }

    /** Like {@link #begin}, for a search with the vector, tags and filter of the previous one. */
    public Scan restart(RecallRequest.Search search, MemoryStore store) {
        request = search;
        memories = store;
        narrowed = null;
        isApproximate = false;
        cursor = null;
        shared = null;
        weights = null;
        scorer.resetResults(search);
        signature = Tags.computeSignature(search.tags());
        maxSlotsPerStep = roundUpToBlock(
                Math.min(VectorSlotRange.MAX_SLOT_COUNT, MAX_COMPONENTS_PER_STEP / search.vector().length));
        slotsPerStep = roundUpToBlock(scorer.limitStepSize(maxSlotsPerStep));
        return this;
    }

    @Override
    public void setExpiryTimeMs(long timeMs) {
        expiryTimeMs = timeMs;
    }

    @Override
    public boolean runStep(long namespace, long index) {
        scorer.setState(index, expiryTimeMs);
        if (!VectorIndex.isEnabled(namespace)) {
            candidates.clear();
            VersionIndex.collectAll(namespace, candidates);
            scorer.considerRecords(candidates);
            return true;
        }
        if (cursor == null) {
            cursor = new SearchCursor(namespace);
            RecallRequest.Search search = Objects.requireNonNull(request);
            narrowed = NarrowedRecords.findOrRequest(
                    Objects.requireNonNull(memories),
                    namespace,
                    search.tags(),
                    search.filter(),
                    cursor.countRemaining() / SLOTS_PER_CANDIDATE);
            isApproximate = !search.isExact() && narrowed == null && beginApproximation(search, namespace);
            if (narrowed == null && !isApproximate && scorer.hasSlowFilter() && fitsOneStep(search, namespace)) {
                scorer.filterUnderLock();
                slotsPerStep = maxSlotsPerStep;
            }
        }
        if (isApproximate) {
            Progress progress = Objects.requireNonNull(approximateSearch).runStep(namespace, slotsPerStep);
            isApproximate = progress != Progress.NEEDS_EXACT_SCAN;
            adjustStepSize();
            return progress == Progress.COMPLETE;
        }
        if (narrowed != null) {
            return narrowed.moveBatch(scorer.limitStepSize(CANDIDATES_PER_STEP), scorer.getDeferredRecords());
        }
        scanNextPart(namespace, cursor);
        scorer.allowRepeats();
        adjustStepSize();
        return cursor.countRemaining() == 0;
    }

    @Override
    public @Nullable SharedWork shareWork(Pin pin) {
        SearchCursor sharedCursor = cursor;
        if (sharedCursor == null
                || narrowed != null
                || isApproximate
                || sharedCursor.countRemaining() < (long) MIN_SHARED_STEP_COUNT * slotsPerStep) {
            return null;
        }
        if (shared == null) {
            shared = new SharedSearch(
                    pin, Objects.requireNonNull(request), Objects.requireNonNull(memories), sharedCursor);
        }
        return shared.getWork();
    }

    @Override
    public void mergeRemovedRecords(LongArrayList removedRecords) {
        scorer.allowRepeats();
        scorer.considerRecords(finishSharing());
        scorer.considerRecords(removedRecords);
        testDeferredRecords();
    }

    @Override
    public void releaseResources() {
        finishSharing();
    }

    @Override
    public boolean hasDeferredRecords() {
        return !scorer.getDeferredRecords().isEmpty();
    }

    @Override
    public void testDeferredRecords() {
        scorer.scoreDeferredRecords();
    }

    @Override
    public LongArrayList getResults() {
        return scorer.getResults();
    }

    @Override
    public double getScore(int rank) {
        return scorer.getScore(rank);
    }

    /** Follows {@link #begin} on a helper's thread. */
    void joinSearch(SharedSearch search, SearchCursor sharedCursor) {
        shared = search;
        cursor = sharedCursor;
    }

    /** Returns the helpers' best records. */
    private LongArrayList finishSharing() {
        SharedSearch search = shared;
        shared = null;
        return search == null ? LongArrayList.of() : search.finishSearch();
    }

    private boolean fitsOneStep(RecallRequest.Search search, long namespace) {
        return !VectorIndex.mayHaveCompactVectors(namespace)
                && VectorIndex.getSlotCount(namespace) <= maxSlotsPerStep
                && estimateNanos(namespace, search) <= MAX_STEP_NANOS;
    }

    private boolean beginApproximation(RecallRequest.Search search, long namespace) {
        if (!ClusterProbe.isLarge(namespace, search.vector().length)) {
            return false;
        }
        if (approximateSearch == null) {
            approximateSearch = new ApproximateSearch(scorer);
        }
        return approximateSearch.begin(search, Objects.requireNonNull(memories), namespace);
    }

    private void scanNextPart(long namespace, SearchCursor remaining) {
        candidates.clear();
        if (remaining.claimRecords(namespace, signature, slotsPerStep / 2, candidates)) {
            scanCompactVectors();
            return;
        }
        SearchCursor.Slots slots = remaining.claimSlots(namespace, slotsPerStep);
        if (slots.count() > 0) {
            scanSlots(namespace, slots);
        }
    }

    private void scanCompactVectors() {
        if (compactSelector == null) {
            compactSelector = new CompactSelector();
        }
        compactSelector.computeBounds(candidates, scorer.getQuery());
        scoreInRounds(compactSelector::selectRecords);
    }

    private void scanSlots(long namespace, SearchCursor.Slots slots) {
        VectorIndex vectorIndex = Objects.requireNonNull(memories).getVectorIndex();
        vectorIndex.prefetchDirectories(namespace, /* includesAxis= */ weights == null, prefetcher);
        prefetcher.loadLines();
        // The axis changes only after the writer has removed all vectors, and the scan ignores those that follow.
        if (weights == null) {
            weights = scorer.getQuery().computeWeights(VectorIndex.getAxis(namespace));
        }
        VectorSlotRange range = new VectorSlotRange(vectorIndex, namespace, slots.start(), slots.count(), weights);
        selector.computeBounds(range, signature);
        scoreInRounds(new RangeSelection(selector, range));
    }

    /** With the nodes' trap limits, creating a capturing lambda is a native call. See journal/engine-cost-in-a-cluster.md. */
    private record RangeSelection(CandidateSelector selector, VectorSlotRange range) implements CandidateSelection {
        @Override
        public float selectRecords(float cutoff, int targetCount, LongArrayList selected) {
            return selector.selectRecords(range, cutoff, targetCount, selected);
        }
    }

    private void scoreInRounds(CandidateSelection selection) {
        int sharedMinScore = shared == null ? Integer.MIN_VALUE : shared.exchangeMinScore(scorer.getMinResultScore());
        scorer.scoreInRounds(selection, sharedMinScore, slotsPerStep);
    }

    /** With a slow filter, the steps grow while the cutoff excludes most slots, so each leaves about as many records to test. */
    private void adjustStepSize() {
        if (scorer.hasSlowFilter()) {
            int targetCount = scorer.limitStepSize(maxSlotsPerStep);
            int slotCount = slotsPerStep
                    * targetCount
                    / Math.max(scorer.getDeferredRecords().size(), Math.ceilDiv(targetCount, 2));
            slotsPerStep = roundUpToBlock(Math.clamp(slotCount, targetCount, maxSlotsPerStep));
        }
    }
}
