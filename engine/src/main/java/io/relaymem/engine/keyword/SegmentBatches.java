package io.relaymem.engine.keyword;

import io.relaymem.engine.query.HelperGroup;
import io.relaymem.engine.query.SharedWork;
import io.relaymem.engine.store.MemoryRecord;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import it.unimi.dsi.fastutil.longs.LongList;
import it.unimi.dsi.fastutil.longs.LongSet;
import java.util.NavigableMap;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Builds the segments of a search's new records in batches, which idle threads may take over. */
final class SegmentBatches {
    /** The size of the records of one segment, by {@link #measureRecord}. It bounds the heap, and takes 2 to 20 ms. */
    static final int MAX_BATCH_BYTES = 256 << 10;

    private static final int RECORD_OVERHEAD_BYTES = 32;

    private final LongArrayList records;
    private final @Nullable LongSet selectedTerms;
    private final NavigableMap<Integer, Segment> segmentsByStart = new ConcurrentSkipListMap<>();
    private int nextStart;

    private record Batch(int start, LongList records) {}

    /** The arguments are those of {@link SegmentBuilder#buildSegment}. */
    SegmentBatches(LongArrayList records, @Nullable LongSet selectedTerms) {
        this.records = records;
        this.selectedTerms = selectedTerms;
    }

    static int measureRecord(long record) {
        return RECORD_OVERHEAD_BYTES + MemoryRecord.getTextLength(record);
    }

    /** Passes the segments to {@code target} in order. If {@code deadlineCheck} throws, it passes those that exist, to be released. The calling
     * thread runs {@code otherWork} once, while the helpers already build. */
    void buildSegments(
            Consumer<SharedWork> workOffer, Runnable otherWork, Runnable deadlineCheck, Consumer<Segment> target) {
        HelperGroup helpers = new HelperGroup(this::buildUntil);
        try {
            for (Batch batch; (batch = claimBatch()) != null; deadlineCheck.run()) {
                if (batch.start + batch.records.size() < records.size()) {
                    workOffer.accept(helpers);
                }
                if (batch.start == 0) {
                    otherWork.run();
                }
                buildBatch(batch);
            }
        } finally {
            helpers.finishWork();
            segmentsByStart.values().forEach(target);
        }
    }

    private void buildUntil(BooleanSupplier mustYield) {
        for (Batch batch; !mustYield.getAsBoolean() && (batch = claimBatch()) != null; ) {
            buildBatch(batch);
        }
    }

    private void buildBatch(Batch batch) {
        segmentsByStart.put(batch.start, SegmentBuilder.buildSegment(batch.records, selectedTerms));
    }

    private synchronized @Nullable Batch claimBatch() {
        int start = nextStart;
        for (long byteCount = 0; nextStart < records.size() && byteCount < MAX_BATCH_BYTES; nextStart++) {
            byteCount += measureRecord(records.getLong(nextStart));
        }
        return nextStart == start ? null : new Batch(start, records.subList(start, nextStart));
    }
}
