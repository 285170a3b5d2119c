package io.relaymem.engine.approximate;

import static io.relaymem.engine.vector.VectorBlock.LANE_COUNT;

import io.relaymem.engine.offheap.HashIndex;
import io.relaymem.engine.offheap.NativeMemory;
import io.relaymem.engine.offheap.Prefetcher;
import io.relaymem.engine.store.MemoryStore;
import io.relaymem.engine.store.Namespace;
import io.relaymem.engine.store.VectorIndex;
import io.relaymem.engine.store.VersionIndex;
import io.relaymem.engine.vector.SignCodes;
import io.relaymem.engine.vector.UpperBounds;
import io.relaymem.engine.vector.VectorBlock;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import it.unimi.dsi.fastutil.longs.LongSet;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * One search's reading of {@link ClusterLists}, the outliers first and then from the nearest centroid on. It supplies candidates, which the search tests and
 * scores like those of an exact scan. All methods require the shard's lock. One thread reuses an instance.
 */
public final class ClusterProbe {
    /** Below either limit, an exact search takes under half a millisecond. */
    private static final int MIN_VECTOR_COUNT = 8192;

    private static final long MIN_COMPONENT_COUNT = 4 << 20;

    /** A search schedules the indexing of this many new records. Until then, each search scores them. */
    private static final int MIN_INDEXED_COUNT = 32;

    /** With more new records, collecting them holds the lock for too long, and the search is exact. */
    private static final int MAX_NEW_RECORD_COUNT = 16_384;

    private static final int MAX_STEP_BLOCK_COUNT = VectorBlock.MAX_SCANNED_LANE_COUNT / LANE_COUNT;
    private static final int EXPECTED_LIST_COUNT = 32;
    private static final int EXPECTED_CANDIDATE_COUNT = 96;

    /** A candidate is scored if its estimate is at most this many standard deviations below the cutoff. */
    private static final float DEVIATION_COUNT = 2;

    /** A search reads at least this many times the root of the number of vectors. */
    private static final double MIN_READ_FACTOR = 12;

    /** A search ends when it has read this many times as many entries as when its result last changed. */
    private static final int STOP_FACTOR = 2;

    private final UpperBounds estimates = new UpperBounds(VectorBlock.MAX_SCANNED_LANE_COUNT);
    private final long[] blocks = new long[MAX_STEP_BLOCK_COUNT];
    private final int[] indexes = new int[VectorBlock.MAX_SCANNED_LANE_COUNT + UpperBounds.INDEX_PADDING];
    private final long[] idHashes = new long[VectorBlock.MAX_SCANNED_LANE_COUNT];
    private final LongArrayList newRecords = new LongArrayList();
    private final Prefetcher prefetcher = new Prefetcher();
    private LongSet selectedHashes = LongSet.of();
    private @Nullable ClusterLists lists;
    private @Nullable CentroidRanking ranking;
    private @Nullable SignCodes list;
    private float squaredDistance;
    private int nextBlock;
    private long readCount;
    private long readCountAtChange;
    private long minReadCount;

    /** Returns whether an index would speed up the searches of {@code namespace}. */
    public static boolean isLarge(long namespace, int dimension) {
        int vectorCount = VectorIndex.estimateVectorCount(namespace);
        return vectorCount >= MIN_VECTOR_COUNT && (long) vectorCount * dimension >= MIN_COMPONENT_COUNT;
    }

    /** Returns false if the index is missing or too far behind. In any case, it schedules the indexing that is due. */
    public boolean begin(MemoryStore memories, long namespace, float[] vector) {
        ApproximateIndex index = memories.getApproximateIndexes().findOrCreateIndex(memories, namespace);
        ClusterLists found = index.getLists();
        boolean isUsable = found != null && collectNewRecords(namespace, found) && rankCentroids(found, vector);
        if (!isUsable
                || newRecords.size() >= MIN_INDEXED_COUNT
                || ApproximateIndex.isStale(
                        Objects.requireNonNull(found), VectorIndex.estimateVectorCount(namespace))) {
            index.schedule();
        }
        return isUsable;
    }

    /** Returns the records that the index lacks. The caller removes those that it has considered. */
    public LongArrayList getNewRecords() {
        return newRecords;
    }

    /** Returns how many records {@link #selectRecords} has looked up since {@link #begin}. */
    public int getCandidateCount() {
        return selectedHashes.size();
    }

    /** Records that the entries read so far have changed the result, or have not filled it. */
    public void recordChange() {
        readCountAtChange = readCount;
    }

    /** Returns whether further entries would probably not change the result. */
    public boolean isComplete() {
        return readCount >= Math.max(minReadCount, STOP_FACTOR * readCountAtChange)
                || (list == null && !Objects.requireNonNull(ranking).hasNext());
    }

    /**
     * Estimates the scores of the next entries, about {@code maxCount}, and then runs {@code selection}, which may call {@link
     * #selectRecords}. Returns false if the lists have been freed since {@link #begin}.
     */
    public boolean readEntries(int maxCount, Runnable selection) {
        ClusterLists read = Objects.requireNonNull(lists);
        read.getReadLock().lock();
        try {
            if (read.isFreed()) {
                return false;
            }
            estimateScores(read, Math.clamp(maxCount / LANE_COUNT, 1, MAX_STEP_BLOCK_COUNT));
            selection.run();
            return true;
        } finally {
            read.getReadLock().unlock();
        }
    }

    /**
     * Adds to {@code records} the current records of about the best {@code targetCount} entries that may reach {@code cutoff}, unless
     * they were selected before. Returns a value above the estimate of every other entry.
     */
    public float selectRecords(long namespace, float cutoff, int targetCount, LongArrayList records) {
        float threshold = estimates.findThreshold(cutoff, targetCount, targetCount * 3 / 2);
        int count = 0;
        for (int i = estimates.collectAtLeast(threshold, indexes) - 1; i >= 0; i--) {
            estimates.getValues()[indexes[i]] = VectorBlock.EXCLUDED;
            idHashes[count] = SignCodes.getKey(blocks[indexes[i] / LANE_COUNT], indexes[i] % LANE_COUNT);
            count += selectedHashes.add(idHashes[count]) ? 1 : 0;
        }
        findRecords(Namespace.getIdTable(namespace), count, records);
        return threshold;
    }

    /** A collision of hashes yields another memory of the namespace, which is as good a candidate as any. */
    private void findRecords(long idTable, int count, LongArrayList records) {
        for (int i = 0; i < count; i++) {
            HashIndex.prefetchProbes(idTable, idHashes[i], prefetcher);
        }
        prefetcher.loadLines();
        for (int i = 0; i < count; i++) {
            long record = HashIndex.findProbableItem(idTable, idHashes[i]);
            if (record != NativeMemory.NULL) {
                records.add(record);
            }
        }
    }

    private boolean collectNewRecords(long namespace, ClusterLists found) {
        newRecords.clear();
        long position = VersionIndex.findLastPositionUpTo(namespace, found.getIndexedVersion());
        while ((position = VersionIndex.getNextPosition(namespace, position)) != VersionIndex.NO_POSITION) {
            if (newRecords.size() == MAX_NEW_RECORD_COUNT) {
                return false;
            }
            newRecords.add(VersionIndex.getRecord(namespace, position));
        }
        return true;
    }

    private boolean rankCentroids(ClusterLists found, float[] vector) {
        found.getReadLock().lock();
        try {
            if (found.isFreed()) {
                return false;
            }
            ranking = CentroidRanking.getForCurrentThread(vector.length);
            ranking.begin(found.getCentroids(), ranking.getRotation().rotateVector(vector), EXPECTED_LIST_COUNT);
            minReadCount = Math.max(1, (long) (MIN_READ_FACTOR * Math.sqrt(found.getVectorCount())));
        } finally {
            found.getReadLock().unlock();
        }
        lists = found;
        list = found.getOutliers();
        nextBlock = 0;
        squaredDistance = ranking.getWeights().getSquaredNorm();
        readCount = 0;
        readCountAtChange = 0;
        selectedHashes = new LongOpenHashSet(EXPECTED_CANDIDATE_COUNT);
        return true;
    }

    private void estimateScores(ClusterLists read, int maxBlockCount) {
        CentroidRanking centroids = Objects.requireNonNull(ranking);
        int blockCount = 0;
        while (blockCount < maxBlockCount && (list != null || centroids.hasNext())) {
            if (list == null) {
                list = read.getList(centroids.takeNext());
                squaredDistance = centroids.getSquaredDistance();
                nextBlock = 0;
            }
            int start = blockCount;
            while (blockCount < maxBlockCount && nextBlock < list.getBlockCount()) {
                blocks[blockCount++] = list.getBlock(nextBlock++);
            }
            centroids
                    .getWeights()
                    .estimateSimilarities(
                            blocks, start, blockCount, squaredDistance, DEVIATION_COUNT, estimates.getValues());
            readCount += list.equals(read.getOutliers()) ? 0 : (blockCount - start) * LANE_COUNT;
            list = nextBlock < list.getBlockCount() ? list : null;
        }
        estimates.setSize(blockCount * LANE_COUNT);
    }
}
