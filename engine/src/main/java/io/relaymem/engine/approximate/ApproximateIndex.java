package io.relaymem.engine.approximate;

import io.relaymem.engine.query.VectorDecoder;
import io.relaymem.engine.store.BackgroundTask;
import io.relaymem.engine.store.MemoryRecord;
import io.relaymem.engine.store.MemoryStore;
import io.relaymem.engine.store.Pin;
import io.relaymem.engine.store.VectorIndex;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.Objects;
import java.util.concurrent.atomic.AtomicLong;
import org.jspecify.annotations.Nullable;

/**
 * Maintains the {@link ClusterLists} of one namespace in the background. It adds the new vectors to the current lists, and otherwise
 * builds their successor if one is due: first by {@link Training}, and then by adding all vectors.
 */
final class ApproximateIndex extends BackgroundTask {
    /** With more indexed vectors for each existing one, too many are those of removed memories. */
    private static final double MAX_INDEXED_PER_VECTOR = 1.5;

    /** After this growth, the centroids are too few, and may not fit the data. */
    private static final int MAX_GROWTH = 2;

    /** With more outliers, reading them dominates a search. */
    private static final int VECTORS_PER_OUTLIER = 32;

    private static final ThreadLocal<VectorDecoder> DECODERS = ThreadLocal.withInitial(() -> new VectorDecoder(1));

    /** What the prepared step does with its records. */
    private enum Step {
        EXTEND_CURRENT,
        ADD_SAMPLES,
        FINISH_PASS,
        EXTEND_NEXT,
        REPLACE_CURRENT
    }

    private final MemoryStore memories;
    private final AtomicLong totalBytes;
    private final LongArrayList records = new LongArrayList();
    private volatile @Nullable ClusterLists current;
    private RecordCursor currentCursor = new RecordCursor(1, 0);
    private RecordCursor nextCursor = new RecordCursor(1, 0);
    private @Nullable Training training;
    private @Nullable ClusterLists next;
    private Step step = Step.EXTEND_CURRENT;
    private int trainedVectorCount;
    private long countedBytes;
    private boolean isFreed;

    /** Adds its native memory to {@code totalBytes}. Requires the shard's lock. */
    ApproximateIndex(MemoryStore memories, long namespace, AtomicLong totalBytes) {
        super(memories, namespace);
        this.memories = memories;
        this.totalBytes = totalBytes;
    }

    /** Returns null until the first lists are complete. */
    @Nullable
    ClusterLists getLists() {
        return current;
    }

    /** Returns whether {@code lists} has too many entries of removed memories for a namespace with {@code vectorCount} vectors. */
    static boolean isStale(ClusterLists lists, int vectorCount) {
        return lists.getVectorCount() > MAX_INDEXED_PER_VECTOR * vectorCount;
    }

    void close() {
        cancel();
        executeAction(this::freeMemory);
    }

    @Override
    protected synchronized boolean prepareStep(long namespace) {
        ClusterLists lists = current;
        if (isFreed) {
            return false;
        }
        if (training == null && next == null) {
            int vectorCount = VectorIndex.estimateVectorCount(namespace);
            if (lists == null || isStale(lists, vectorCount) || needsNewCentroids(lists, vectorCount)) {
                trainedVectorCount = vectorCount;
                training = new Training(
                        Math.max(1, vectorCount), memories.getVectorIndex().getDimension());
            }
        }
        // The two kinds of steps alternate, so that neither a build nor a stream of writes stops the other.
        boolean isBuilding = training != null || next != null;
        if (lists != null
                && !(isBuilding && step == Step.EXTEND_CURRENT)
                && currentCursor.readBatch(namespace, records)) {
            step = Step.EXTEND_CURRENT;
            return true;
        }
        if (training != null) {
            step = training.getCursor().readBatch(namespace, records) ? Step.ADD_SAMPLES : Step.FINISH_PASS;
        } else if (next != null) {
            step = nextCursor.readBatch(namespace, records) ? Step.EXTEND_NEXT : Step.REPLACE_CURRENT;
        }
        return isBuilding;
    }

    @Override
    protected synchronized void runStep(Pin pin) {
        if (isFreed) {
            return;
        }
        switch (step) {
            case EXTEND_CURRENT -> extendLists(Objects.requireNonNull(current), currentCursor);
            case ADD_SAMPLES ->
                rotateVectors((_, rotated, ranking) ->
                        Objects.requireNonNull(training).addSample(rotated, ranking));
            case FINISH_PASS -> finishPass();
            case EXTEND_NEXT -> extendLists(Objects.requireNonNull(next), nextCursor);
            case REPLACE_CURRENT -> replaceLists();
        }
        updateByteCount();
    }

    private boolean needsNewCentroids(ClusterLists lists, int vectorCount) {
        return vectorCount / MAX_GROWTH > trainedVectorCount
                || lists.getOutliers().getSize() > vectorCount / VECTORS_PER_OUTLIER;
    }

    private interface VectorConsumer {
        void acceptVector(long record, float[] rotated, CentroidRanking ranking);
    }

    private void rotateVectors(VectorConsumer consumer) {
        CentroidRanking ranking =
                CentroidRanking.getForCurrentThread(memories.getVectorIndex().getDimension());
        VectorDecoder decoder = DECODERS.get();
        records.forEach((long record) -> {
            if (MemoryRecord.hasVector(record)) {
                consumer.acceptVector(
                        record, ranking.getRotation().rotateVector(decoder.findFloats(record, 0)), ranking);
            }
        });
    }

    private void extendLists(ClusterLists lists, RecordCursor cursor) {
        rotateVectors((record, rotated, ranking) -> lists.addVector(memories.hashId(record), rotated, ranking));
        lists.setIndexedVersion(cursor.getVersion());
    }

    private void finishPass() {
        Centroids centroids = Objects.requireNonNull(training).finishPass();
        if (centroids != null) {
            training = null;
            next = new ClusterLists(centroids);
            nextCursor = new RecordCursor(1, 0);
        }
    }

    private void replaceLists() {
        ClusterLists previous = current;
        if (next != null) {
            next.finishBuild();
        }
        current = next;
        currentCursor = nextCursor;
        next = null;
        if (previous != null) {
            previous.freeMemory();
        }
    }

    private synchronized void freeMemory() {
        isFreed = true;
        if (training != null) {
            training.freeMemory();
            training = null;
        }
        if (next != null) {
            next.freeMemory();
            next = null;
        }
        replaceLists();
        updateByteCount();
    }

    private void updateByteCount() {
        ClusterLists lists = current;
        long byteCount = (lists == null ? 0 : lists.getByteCount())
                + (next == null ? 0 : next.getByteCount())
                + (training == null ? 0 : training.getByteCount());
        totalBytes.addAndGet(byteCount - countedBytes);
        countedBytes = byteCount;
    }
}
