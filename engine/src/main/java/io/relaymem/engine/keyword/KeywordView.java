package io.relaymem.engine.keyword;

import static io.relaymem.engine.keyword.SegmentBatches.MAX_BATCH_BYTES;
import static io.relaymem.engine.keyword.SegmentBatches.measureRecord;

import io.relaymem.engine.keyword.KeywordIndex.Contents;
import io.relaymem.engine.query.SharedWork;
import io.relaymem.engine.store.MemoryRecord;
import io.relaymem.engine.store.MemoryStore;
import io.relaymem.engine.store.Pin;
import io.relaymem.engine.store.VersionIndex;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * One search's segments of a namespace's state. It takes those of the {@link KeywordIndex} under the shard's lock, indexes
 * the newer records under a pin, and offers the result to later searches. A {@link KeywordBuild} takes over if they are many.
 */
public final class KeywordView implements AutoCloseable {
    /** A view indexes at most this many batches, so that it holds the lock and its pin briefly. */
    private static final int MAX_BATCH_COUNT = 8;

    /** A segment of words that all differ is about this many times as large as its text. */
    private static final int MAX_EXPANSION = 6;

    /** Analyzing a smaller namespace for each search is quick enough to do without an index. */
    private static final int MIN_INDEXED_BYTES = 1 << 10;

    private static final double ANALYSIS_NANOS_PER_BYTE = 20;
    private static final double MERGE_NANOS_PER_WEIGHT = 10;

    private final KeywordIndexes indexes;
    private final @Nullable KeywordIndex index;
    private final Contents baseContents;
    private final long stamp;
    private final List<Segment> segments;
    private final LongArrayList newRecords = new LongArrayList();
    private final @Nullable SegmentMerge merge;
    private final boolean publishesNewRecords;
    private final boolean isComplete;
    private long totalLength;

    /** Requires the shard's lock, with which the caller then pins the namespace. */
    public KeywordView(KeywordIndexes indexes, long namespace) {
        this.indexes = indexes;
        KeywordIndex found = indexes.findIndex(namespace);
        index = found != null || measureNewRecords(namespace, Contents.EMPTY, MIN_INDEXED_BYTES) < MIN_INDEXED_BYTES
                ? found
                : indexes.findOrCreateIndex(namespace);
        baseContents = index == null ? Contents.EMPTY : index.retainContents();
        stamp = index == null ? 0 : index.getStamp();
        segments = new ArrayList<>(baseContents.segments());
        for (Segment segment : segments) {
            totalLength += segment.getLiveLength();
        }
        merge = SegmentMerge.findMerge(segments);
        long freeBytes = indexes.getMaxBytes() - baseContents.countBytes();
        publishesNewRecords = index != null && freeBytes > 0;
        long maxBytes = Math.clamp(freeBytes / MAX_EXPANSION, MAX_BATCH_BYTES, MAX_BATCH_COUNT * MAX_BATCH_BYTES);
        isComplete = collectNewRecords(namespace, publishesNewRecords ? maxBytes : Long.MAX_VALUE);
    }

    /** Returns a rough estimate of the time to analyze and index, or any value from {@code maxNanos} on. Requires the lock. */
    public static double estimateNanos(KeywordIndexes indexes, long namespace, int queryLength, double maxNanos) {
        KeywordIndex index = indexes.findIndex(namespace);
        Contents contents = index == null ? Contents.EMPTY : index.peekContents();
        SegmentMerge merge = SegmentMerge.findMerge(contents.segments());
        long byteCount = measureNewRecords(namespace, contents, (long) (maxNanos / ANALYSIS_NANOS_PER_BYTE) + 1);
        return (TermHasher.isLoaded() ? 0 : maxNanos)
                + ANALYSIS_NANOS_PER_BYTE * (byteCount + queryLength)
                + (merge == null ? 0 : MERGE_NANOS_PER_WEIGHT * merge.weight());
    }

    /** Returns the terms of {@code query} for a {@link Bm25Ranking}. It needs no lock. */
    public static long[] analyzeQuery(byte[] query, Runnable deadlineCheck) {
        TermHasher.waitUntilLoaded(deadlineCheck);
        return TermHasher.getForCurrentThread().hashQuery(query);
    }

    /** Returns false if so many records are new that this view can only advance the index. */
    public boolean isComplete() {
        return isComplete;
    }

    /** Runs the merge that is due, and indexes the new records. The caller has the pin and no lock. */
    public void updateSegments(long[] queryTerms, Consumer<SharedWork> workOffer, Runnable deadlineCheck) {
        if (newRecords.isEmpty()) {
            mergeSegments();
            return;
        }
        new SegmentBatches(newRecords, publishesNewRecords ? null : new LongOpenHashSet(queryTerms))
                .buildSegments(
                        workOffer, this::mergeSegments, publishesNewRecords ? () -> {} : deadlineCheck, segment -> {
                            segments.add(segment);
                            totalLength += segment.getLiveLength();
                        });
    }

    /** Returns the build for a view that is not complete, or null if the index has been evicted since. Requires the lock. */
    public @Nullable KeywordBuild findBuild(MemoryStore memories, long namespace) {
        return Objects.requireNonNull(index).findOrCreateBuild(memories, namespace);
    }

    /** Offers the result of {@link #updateSegments} to the index. Requires the shard's lock. */
    public void publishSegments(Pin pin) {
        boolean addsRecords = publishesNewRecords && !newRecords.isEmpty();
        if (index == null || (merge == null && !addsRecords)) {
            return;
        }
        long indexedVersion =
                addsRecords ? MemoryRecord.getVersion(newRecords.topLong()) : baseContents.indexedVersion();
        List<Segment> published = new ArrayList<>(segments);
        published.removeIf(segment -> segment.getMinVersion() > indexedVersion);
        index.replaceContents(baseContents, new Contents(published, indexedVersion), pin.getRemovedRecords());
        indexes.evictIndexes(index);
    }

    @Override
    public void close() {
        segments.forEach(Segment::release);
        segments.clear();
    }

    long countDocuments() {
        return segments.stream().mapToLong(Segment::getDocumentCount).sum();
    }

    List<Segment> getSegments() {
        return segments;
    }

    long getStamp() {
        return stamp;
    }

    /** Returns the number of terms in all records, including the expired ones. */
    long getTotalLength() {
        return totalLength;
    }

    private void mergeSegments() {
        if (merge != null) {
            List<Segment> sources = segments.subList(merge.start(), merge.end());
            Segment merged = SegmentMerge.mergeSegments(sources, stamp);
            sources.forEach(Segment::release);
            sources.clear();
            if (merged != null) {
                sources.add(merged);
            }
        }
    }

    /** Returns the size of the records that {@code contents} lacks, or any value from {@code maxBytes} on. */
    private static long measureNewRecords(long namespace, Contents contents, long maxBytes) {
        long byteCount = 0;
        for (long position = VersionIndex.getLastPosition(namespace);
                position != VersionIndex.NO_POSITION && byteCount < maxBytes && isNew(namespace, position, contents);
                position = VersionIndex.getPreviousPosition(namespace, position)) {
            byteCount += measureRecord(VersionIndex.getRecord(namespace, position));
        }
        return byteCount;
    }

    private static boolean isNew(long namespace, long position, Contents contents) {
        return MemoryRecord.getVersion(VersionIndex.getRecord(namespace, position)) > contents.indexedVersion();
    }

    /** Collects whole versions of about {@code maxBytes}, and returns whether none remains. */
    private boolean collectNewRecords(long namespace, long maxBytes) {
        if (!isNew(namespace, VersionIndex.getLastPosition(namespace), baseContents)) {
            return true;
        }
        long position = VersionIndex.findLastPositionUpTo(namespace, baseContents.indexedVersion());
        long byteCount = 0;
        while ((position = VersionIndex.getNextPosition(namespace, position)) != VersionIndex.NO_POSITION) {
            long record = VersionIndex.getRecord(namespace, position);
            if (byteCount >= maxBytes
                    && MemoryRecord.getVersion(record) != MemoryRecord.getVersion(newRecords.topLong())) {
                return false;
            }
            newRecords.add(record);
            // Without a limit, the lock is not held for a read of each record.
            byteCount += maxBytes == Long.MAX_VALUE ? 0 : measureRecord(record);
        }
        return true;
    }
}
