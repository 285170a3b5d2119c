package io.relaymem.engine.query;

import static io.relaymem.engine.vector.VectorBlock.LANE_COUNT;

import io.relaymem.api.RecallRequest;
import io.relaymem.api.filter.Filter;
import io.relaymem.engine.offheap.Prefetcher;
import io.relaymem.engine.store.Expiry;
import io.relaymem.engine.store.MemoryRecord;
import io.relaymem.engine.store.MemoryStore;
import io.relaymem.engine.store.Namespace;
import io.relaymem.engine.store.Tags;
import io.relaymem.engine.store.VectorIndex;
import io.relaymem.engine.store.VersionIndex;
import io.relaymem.engine.vector.QueryVector;
import io.relaymem.engine.vector.QueryWeights;
import io.relaymem.engine.vector.UpperBounds;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * Finds the exact best {@code k} memories by cosine similarity. Each step bounds the scores of a range of slots from
 * their quantized vectors, scores the most promising records exactly, and then every record whose bound still reaches
 * the k-th best exact score. Steps run from the highest slot down. One thread reuses an instance.
 */
public final class SearchScan implements Scan {
    private static final int MAX_SLOTS_PER_STEP = SlotRange.MAX_SLOT_COUNT;

    /** The coarse codes of this many components take about 0.1 ms to read, which a write to the shard may have to wait. */
    private static final int MAX_COMPONENTS_PER_STEP = 2 << 20;

    private static final int RESCORE_BATCH_SIZE = QueryVector.MAX_BATCH_SIZE;

    /** Scoring a candidate of the postings exactly takes about as long as the first pass over this many slots. */
    private static final int SLOTS_PER_CANDIDATE = 32;

    private static final int CANDIDATES_PER_STEP = 256;

    private final TopRecords topRecords = new TopRecords();
    private final Prefetcher prefetcher = new Prefetcher();
    private final LongArrayList records = new LongArrayList();
    private final LongArrayList candidates = new LongArrayList();
    private final LongArrayList matches = new LongArrayList();
    private final LongArrayList deferredRecords = new LongArrayList();
    private final long[] vectorAddresses = new long[RESCORE_BATCH_SIZE];
    private final int[] scores = new int[RESCORE_BATCH_SIZE];
    private final CandidateSelector selector = new CandidateSelector();
    private QueryVector query = new QueryVector(0);
    private @Nullable QueryWeights weights;
    private @Nullable MemoryStore memories;
    private @Nullable Filter requestedFilter;
    private @Nullable NarrowedRecords narrowed;
    private List<byte[]> tags = List.of();
    private @Nullable RecordFilter filter;
    private int signature;
    private double minScore;
    private int maxSlotsPerStep;
    private int slotsPerStep;
    private int endSlot;
    private long maxVersion;
    private long expiryTimeMs = Expiry.NOTHING_EXPIRED;
    private boolean isSorted;

    /** Whether the writer may have moved or removed records, so that one can be seen twice. */
    private boolean mayRepeat;

    /** Returns a rough estimate of the time of a search. */
    public static double estimateNanos(long namespace, RecallRequest.Search request) {
        double memoryCount = Namespace.getMemoryCount(namespace);
        int dimension = request.vector().length;
        double scanNanos = VectorIndex.isEnabled(namespace)
                ? (0.1 * dimension + 3) * VectorIndex.getSlotCount(namespace)
                : 100 * memoryCount;
        return scanNanos
                + 2 * (dimension + 16) * Math.min(request.k(), memoryCount)
                + RecordFilter.estimateNanos(namespace, request.filter());
    }

    public Scan begin(RecallRequest.Search request, MemoryStore store) {
        memories = store;
        requestedFilter = request.filter();
        narrowed = null;
        if (query.getDimension() != request.vector().length) {
            query = new QueryVector(request.vector().length);
        }
        query.setVector(request.vector());
        weights = null;
        topRecords.reset(request.k());
        tags = request.tags();
        signature = Tags.computeSignature(tags);
        filter = RecordFilter.compile(request.filter());
        minScore = request.minScore();
        maxSlotsPerStep =
                roundUpToBlock(Math.min(MAX_SLOTS_PER_STEP, MAX_COMPONENTS_PER_STEP / request.vector().length));
        slotsPerStep = roundUpToBlock(RecordFilter.limitStepSize(filter, maxSlotsPerStep));
        endSlot = Integer.MAX_VALUE;
        mayRepeat = false;
        isSorted = false;
        deferredRecords.clear();
        return this;
    }

    @Override
    public void setExpiryTimeMs(long timeMs) {
        expiryTimeMs = timeMs;
    }

    @Override
    public boolean runStep(long namespace, long index) {
        maxVersion = index;
        if (!VectorIndex.isEnabled(namespace)) {
            candidates.clear();
            VersionIndex.collectAll(namespace, candidates);
            considerRecords(candidates);
            return true;
        }
        if (endSlot == Integer.MAX_VALUE && narrowed == null) {
            long maxCount = VectorIndex.getSlotCount(namespace) / SLOTS_PER_CANDIDATE;
            narrowed = NarrowedRecords.findOrRequest(
                    Objects.requireNonNull(memories), namespace, tags, requestedFilter, maxCount);
        }
        if (narrowed != null) {
            return narrowed.moveBatch(RecordFilter.limitStepSize(filter, CANDIDATES_PER_STEP), deferredRecords);
        }
        endSlot = Math.min(endSlot, VectorIndex.getSlotCount(namespace));
        int startSlot = Math.max(0, roundUpToBlock(endSlot) - slotsPerStep);
        if (endSlot > 0) {
            scanSlots(namespace, startSlot, endSlot - startSlot);
        }
        endSlot = startSlot;
        mayRepeat = true;
        adjustStepSize();
        return startSlot == 0;
    }

    @Override
    public void mergeRemovedRecords(LongArrayList removedRecords) {
        mayRepeat = true;
        considerRecords(removedRecords);
        testDeferredRecords();
    }

    @Override
    public boolean hasDeferredRecords() {
        return !deferredRecords.isEmpty();
    }

    @Override
    public void testDeferredRecords() {
        scoreRecords(deferredRecords);
        deferredRecords.clear();
    }

    @Override
    public LongArrayList getResults() {
        if (!isSorted) {
            topRecords.sortInto(records);
            isSorted = true;
        }
        return records;
    }

    @Override
    public double getScore(int rank) {
        return topRecords.getSortedScore(rank) / QueryVector.SCORE_SCALE;
    }

    private void scanSlots(long namespace, int startSlot, int slotCount) {
        VectorIndex vectorIndex = Objects.requireNonNull(memories).getVectorIndex();
        vectorIndex.prefetchDirectories(namespace, /* includesAxis= */ weights == null, prefetcher);
        prefetcher.loadLines();
        // The axis changes only after the writer has removed all vectors, and the scan ignores those that follow.
        if (weights == null) {
            weights = query.computeWeights(VectorIndex.getAxis(namespace));
        }
        SlotRange range = new SlotRange(vectorIndex, namespace, startSlot, slotCount, weights);
        selector.computeBounds(range, signature);
        // Each round raises the cutoff. The first round is normally the last; the growth bounds the number of rounds.
        // A slow filter is tested after the step, so the cutoff cannot rise within it.
        for (int targetCount = hasSlowFilter() ? slotCount : topRecords.getCapacity(); ; targetCount *= 4) {
            candidates.clear();
            float threshold = selector.selectRecords(range, getCutoff(), targetCount, candidates);
            considerRecords(candidates);
            if (threshold <= getCutoff()) {
                return;
            }
        }
    }

    /** Returns a value such that no record whose bound is below it can be in the result. */
    private float getCutoff() {
        double cutoff = Math.max(minScore, topRecords.getMinScore() / QueryVector.SCORE_SCALE);
        return Math.nextDown(cutoff > UpperBounds.MIN_THRESHOLD ? (float) cutoff : UpperBounds.MIN_THRESHOLD);
    }

    private boolean hasSlowFilter() {
        return filter != null && filter.isSlow();
    }

    /** With a slow filter, the steps grow while the cutoff excludes most slots, so each leaves about as many records to test. */
    private void adjustStepSize() {
        if (hasSlowFilter()) {
            int targetCount = RecordFilter.limitStepSize(filter, maxSlotsPerStep);
            int slotCount = slotsPerStep * targetCount / Math.max(deferredRecords.size(), Math.ceilDiv(targetCount, 2));
            slotsPerStep = roundUpToBlock(Math.clamp(slotCount, targetCount, maxSlotsPerStep));
        }
    }

    /** Runs under the lock, or for records that the pin retains. */
    private void considerRecords(LongArrayList found) {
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
        for (int first = 0; first < found.size(); first += RESCORE_BATCH_SIZE) {
            records.clear();
            records.addElements(0, found.elements(), first, Math.min(found.size() - first, RESCORE_BATCH_SIZE));
            selectMatches();
            MemoryRecord.prefetchLongVectors(matches, query.getDimension(), prefetcher);
            for (int i = 0; i < matches.size(); i++) {
                vectorAddresses[i] = MemoryRecord.getVectorAddress(matches.getLong(i));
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
            topRecords.offerRecord(record, score);
        }
    }

    private static int roundUpToBlock(int slotCount) {
        return Math.ceilDiv(slotCount, LANE_COUNT) * LANE_COUNT;
    }
}
