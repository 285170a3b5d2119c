package io.relaymem.engine.query;

import io.relaymem.api.RecallRequest;
import io.relaymem.engine.keyword.Bm25Ranking;
import io.relaymem.engine.keyword.KeywordBuild;
import io.relaymem.engine.keyword.KeywordView;
import io.relaymem.engine.store.MemoryStore;
import io.relaymem.engine.store.Namespace;
import io.relaymem.engine.store.Pin;
import io.relaymem.engine.store.Tags;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import it.unimi.dsi.fastutil.longs.LongSet;
import java.util.Objects;
import java.util.function.Consumer;
import java.util.function.LongPredicate;
import org.jspecify.annotations.Nullable;

/**
 * A search by text, which a {@link SearchScan} of the same state joins if the request also has a vector. The first step takes
 * a {@link KeywordView}. Indexing and ranking follow it without the lock, and the second step publishes the new segments.
 */
public final class KeywordScan extends Scan {
    /** A filter's postings are used if they have at most this fraction of the memories. */
    private static final int MEMORIES_PER_CANDIDATE = 32;

    private final RecallRequest.Search request;
    private final MemoryStore memories;
    private final Runnable deadlineCheck;
    private final Consumer<SharedWork> workOffer;
    private final @Nullable Scan vectorScan;
    private final Bm25Ranking ranking;
    private final TopRecords fusedRecords = new TopRecords();
    private LongArrayList results = new LongArrayList();
    private @Nullable KeywordView view;
    private @Nullable KeywordBuild build;
    private @Nullable NarrowedRecords narrowed;
    private long expiryTimeMs;
    private int memoryCount;
    private boolean isRanked;
    private boolean isPublished;
    private boolean isVectorScanComplete;

    /** {@code searchScan} and {@code ranking} are the thread's reusable instances. {@code deadlineCheck} throws to end the scan. */
    public KeywordScan(
            RecallRequest.Search request,
            MemoryStore memories,
            SearchScan searchScan,
            Bm25Ranking ranking,
            Consumer<SharedWork> workOffer,
            Runnable deadlineCheck) {
        this.workOffer = workOffer;
        this.ranking = ranking;
        this.request = request;
        this.memories = memories;
        this.deadlineCheck = deadlineCheck;
        vectorScan = request.hasVector() ? searchScan.begin(createVectorSearch(request), memories) : null;
    }

    /** Returns a rough estimate of the time of a search, or any value from {@code maxNanos} on. Requires the lock. */
    public static double estimateNanos(
            MemoryStore memories, long namespace, RecallRequest.Search request, double maxNanos) {
        int queryLength = Objects.requireNonNull(request.query()).length;
        return KeywordView.estimateNanos(memories.getKeywordIndexes(), namespace, queryLength, maxNanos)
                + (4 + queryLength / 8.0) * Namespace.getMemoryCount(namespace)
                + RecordFilter.estimateNanos(namespace, request.filter())
                + (request.hasVector() ? SearchScan.estimateNanos(namespace, createVectorSearch(request)) : 0);
    }

    @Override
    public void setExpiryTimeMs(long timeMs) {
        expiryTimeMs = timeMs;
        if (vectorScan != null) {
            vectorScan.setExpiryTimeMs(timeMs);
        }
    }

    @Override
    public boolean runStep(long namespace, long index) {
        view = new KeywordView(memories.getKeywordIndexes(), namespace);
        memoryCount = memories.countMemories(namespace);
        if (view.isComplete()) {
            narrowed = NarrowedRecords.findOrRequest(
                    memories, namespace, request.tags(), request.filter(), memoryCount / MEMORIES_PER_CANDIDATE);
        } else {
            build = view.findBuild(memories, namespace);
        }
        isVectorScanComplete = vectorScan == null || !view.isComplete() || vectorScan.runStep(namespace, index);
        return false;
    }

    @Override
    public boolean runPinnedStep(Pin pin) {
        if (!isPublished && !needsRestart()) {
            isPublished = true;
            Objects.requireNonNull(view).publishSegments(pin);
        }
        isVectorScanComplete =
                isVectorScanComplete || Objects.requireNonNull(vectorScan).runPinnedStep(pin);
        return isVectorScanComplete;
    }

    @Override
    public void testDeferredRecords() {
        if (!isRanked) {
            isRanked = true;
            rankByKeywords(Objects.requireNonNull(view));
        }
        if (vectorScan != null) {
            vectorScan.testDeferredRecords();
        }
    }

    @Override
    public void mergeRemovedRecords(LongArrayList records) {
        if (needsRestart()) {
            return;
        }
        if (vectorScan == null) {
            results = ranking.getRecords();
            return;
        }
        vectorScan.mergeRemovedRecords(records);
        fusedRecords.reset(request.k());
        RankFusion.fuseRankings(ranking, vectorScan.getResults(), request.minScore(), fusedRecords);
        fusedRecords.sortInto(results);
    }

    @Override
    public boolean needsRestart() {
        return view != null && !view.isComplete();
    }

    @Override
    public LongArrayList getResults() {
        return results;
    }

    @Override
    public double getScore(int rank) {
        return (vectorScan == null ? ranking.getScore(rank) : fusedRecords.getSortedScore(rank))
                / Bm25Ranking.SCORE_SCALE;
    }

    @Override
    public void releaseResources() {
        if (view != null) {
            view.close();
        }
        if (vectorScan != null) {
            vectorScan.releaseResources();
        }
    }

    @Override
    public @Nullable SharedWork shareWork(Pin pin) {
        return vectorScan == null ? null : vectorScan.shareWork(pin);
    }

    private static int getFusionDepth(RecallRequest.Search request) {
        return Math.max(request.k(), RankFusion.MIN_DEPTH);
    }

    private static RecallRequest.Search createVectorSearch(RecallRequest.Search request) {
        return new RecallRequest.Search(
                request.namespace(),
                null,
                request.vector(),
                getFusionDepth(request),
                request.tags(),
                request.filter(),
                Double.NEGATIVE_INFINITY,
                request.minIndex(),
                request.withVector(),
                request.isExact());
    }

    private void rankByKeywords(KeywordView keywords) {
        long[] terms = KeywordView.analyzeQuery(Objects.requireNonNull(request.query()), deadlineCheck);
        if (!keywords.isComplete()) {
            if (build != null) {
                build.helpUntilEnded(workOffer, deadlineCheck);
            }
            return;
        }
        keywords.updateSegments(terms, workOffer, deadlineCheck);
        Bm25Ranking.Selection selection = new Bm25Ranking.Selection(
                vectorScan == null ? request.k() : getFusionDepth(request),
                vectorScan == null ? scaleMinScore(request.minScore()) : 0,
                Tags.computeSignature(request.tags()),
                createPredicate());
        ranking.rankRecords(keywords, terms, memoryCount, expiryTimeMs, selection, deadlineCheck);
    }

    /** Returns the lowest scaled score that reaches {@code minScore}. */
    private static int scaleMinScore(double minScore) {
        int nearest = (int) Math.rint(Math.clamp(minScore, 0, 2) * Bm25Ranking.SCORE_SCALE);
        return nearest / Bm25Ranking.SCORE_SCALE >= minScore ? nearest : nearest + 1;
    }

    private LongPredicate createPredicate() {
        RecordFilter filter = RecordFilter.compile(request.filter());
        LongSet candidates = narrowed == null ? null : narrowed.copyRecords();
        return record -> (candidates == null || candidates.contains(record))
                && (request.tags().isEmpty() || Tags.containsAll(record, request.tags()))
                && (filter == null || filter.matchesRecord(record));
    }
}
