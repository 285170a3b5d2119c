package io.relaymem.engine.query;

import static io.relaymem.engine.vector.VectorBlock.LANE_COUNT;

import io.relaymem.api.RecallRequest;
import io.relaymem.engine.offheap.Prefetcher;
import io.relaymem.engine.store.Expiry;
import io.relaymem.engine.store.MemoryRecord;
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

    private static final int RESCORE_BATCH_SIZE = 24;

    private final TopRecords topRecords = new TopRecords();
    private final Prefetcher prefetcher = new Prefetcher();
    private final LongArrayList records = new LongArrayList();
    private final LongArrayList candidates = new LongArrayList();
    private final LongArrayList deferredRecords = new LongArrayList();
    private final CandidateSelector selector = new CandidateSelector();
    private QueryVector query = new QueryVector(0);
    private @Nullable QueryWeights weights;
    private @Nullable VectorIndex vectors;
    private List<byte[]> tags = List.of();
    private @Nullable RecordFilter filter;
    private int signature;
    private double minScore;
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
        return (request.vector().length + 16)
                        * (0.1 * VectorIndex.getSlotCount(namespace) + 2 * Math.min(request.k(), memoryCount))
                + RecordFilter.estimateNanos(namespace, request.filter());
    }

    public Scan begin(RecallRequest.Search request, VectorIndex vectorIndex) {
        vectors = vectorIndex;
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
        int maxSlotCount = RecordFilter.limitStepSize(filter, MAX_SLOTS_PER_STEP);
        slotsPerStep = roundUpToBlock(Math.min(maxSlotCount, MAX_COMPONENTS_PER_STEP / request.vector().length));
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
            records.clear();
            VersionIndex.collectAll(namespace, records);
            scoreRecords(records);
            return true;
        }
        endSlot = Math.min(endSlot, VectorIndex.getSlotCount(namespace));
        int startSlot = Math.max(0, roundUpToBlock(endSlot) - slotsPerStep);
        if (endSlot > 0) {
            scanSlots(namespace, startSlot, endSlot - startSlot);
        }
        endSlot = startSlot;
        mayRepeat = true;
        return startSlot == 0;
    }

    @Override
    public void mergeRemovedRecords(LongArrayList removedRecords) {
        mayRepeat = true;
        scoreRecords(removedRecords);
        testDeferredRecords();
    }

    @Override
    public boolean hasDeferredRecords() {
        return !deferredRecords.isEmpty();
    }

    @Override
    public void testDeferredRecords() {
        for (int i = 0; i < deferredRecords.size(); i++) {
            long record = deferredRecords.getLong(i);
            int score = query.computeScore(MemoryRecord.getVectorAddress(record));
            if (score >= topRecords.getMinScore()
                    && Objects.requireNonNull(filter).matchesRecord(record)) {
                offerRecord(record, score);
            }
        }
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
        VectorIndex vectorIndex = Objects.requireNonNull(vectors);
        vectorIndex.prefetchDirectories(namespace, /* includesAxis= */ weights == null, prefetcher);
        prefetcher.loadLines();
        // The axis changes only after the writer has removed all vectors, and the scan ignores those that follow.
        if (weights == null) {
            weights = query.computeWeights(VectorIndex.getAxis(namespace));
        }
        SlotRange range = new SlotRange(vectorIndex, namespace, startSlot, slotCount, weights);
        selector.computeBounds(range, signature);
        // Each round raises the cutoff. The first round is normally the last; the growth bounds the number of rounds.
        for (int targetCount = topRecords.getCapacity(); ; targetCount *= 4) {
            candidates.clear();
            float threshold = selector.selectRecords(range, getCutoff(), targetCount, candidates);
            for (int first = 0; first < candidates.size(); first += RESCORE_BATCH_SIZE) {
                records.clear();
                records.addElements(
                        0, candidates.elements(), first, Math.min(candidates.size() - first, RESCORE_BATCH_SIZE));
                scoreRecords(records);
            }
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

    private void scoreRecords(LongArrayList batch) {
        MemoryRecord.prefetchRecords(batch, prefetcher);
        MemoryRecord.prefetchLongVectors(batch, query.getDimension(), prefetcher);
        for (int i = 0; i < batch.size(); i++) {
            long record = batch.getLong(i);
            if (MemoryRecord.getVersion(record) <= maxVersion
                    && !Expiry.isRecordExpired(record, expiryTimeMs)
                    && MemoryRecord.hasVector(record)
                    && Tags.containsAll(record, tags)) {
                if (filter != null && filter.isSlow()) {
                    deferredRecords.add(record);
                } else if (filter == null || filter.matchesRecord(record)) {
                    offerRecord(record, query.computeScore(MemoryRecord.getVectorAddress(record)));
                }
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
