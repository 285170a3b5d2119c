package io.relaymem.engine.approximate;

import io.relaymem.engine.offheap.Prefetcher;
import io.relaymem.engine.vector.Rotation;
import io.relaymem.engine.vector.SignWeights;
import io.relaymem.engine.vector.UpperBounds;
import io.relaymem.engine.vector.VectorBlock;
import it.unimi.dsi.fastutil.longs.LongHeapPriorityQueue;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * Yields the {@link Centroids} nearest to a vector, nearly in order. It estimates all distances by the sign codes, and measures those
 * of a few times as many centroids as it has yielded. One thread reuses an instance.
 */
final class CentroidRanking {
    private static final ThreadLocal<CentroidRanking> CURRENT = new ThreadLocal<>();
    private static final int MIN_MEASURED_COUNT = 12;
    private static final int MEASURED_PER_YIELDED = 3;

    private final Rotation rotation;
    private final SignWeights weights;
    private final UpperBounds estimates = new UpperBounds(Centroids.MAX_COUNT);
    private final int[] indexes = new int[Centroids.MAX_COUNT + UpperBounds.INDEX_PADDING];
    private final long[] addresses = new long[Centroids.MAX_COUNT];
    private final Prefetcher prefetcher = new Prefetcher();

    /** The measured centroids that are not yet yielded: the bits of the squared distance, and then the index. */
    private final LongHeapPriorityQueue queue = new LongHeapPriorityQueue();

    private @Nullable Centroids centroids;
    private int measuredCount;
    private int yieldedCount;
    private float squaredDistance;

    private CentroidRanking(int dimension) {
        rotation = new Rotation(dimension);
        weights = new SignWeights(Rotation.computeLength(dimension));
    }

    static CentroidRanking getForCurrentThread(int dimension) {
        CentroidRanking ranking = CURRENT.get();
        if (ranking == null || ranking.rotation.getDimension() != dimension) {
            ranking = new CentroidRanking(dimension);
            CURRENT.set(ranking);
        }
        return ranking;
    }

    Rotation getRotation() {
        return rotation;
    }

    /** Returns the vector of {@link #begin}, relative to the centroids' origin. */
    SignWeights getWeights() {
        return weights;
    }

    /** {@code rotated} is from {@link #getRotation}. The caller expects to take about {@code expectedCount} centroids. */
    void begin(Centroids ranked, float[] rotated, int expectedCount) {
        centroids = ranked;
        weights.setPoint(rotated, ranked.getOrigin());
        long[] blocks = ranked.getBlocks();
        weights.estimateSimilarities(blocks, 0, blocks.length, weights.getSquaredNorm(), 1, estimates.getValues());
        estimates.setSize(ranked.getCount());
        // The estimates of a query far from all centroids could fall below the lowest threshold.
        estimates.raiseValues(UpperBounds.MIN_THRESHOLD);
        queue.clear();
        measuredCount = 0;
        yieldedCount = 0;
        measureCentroids(Math.max(MIN_MEASURED_COUNT, MEASURED_PER_YIELDED * expectedCount));
    }

    boolean hasNext() {
        return yieldedCount < Objects.requireNonNull(centroids).getCount();
    }

    /** Returns the index of the next centroid. */
    int takeNext() {
        if (measuredCount < MEASURED_PER_YIELDED * ++yieldedCount) {
            measureCentroids(measuredCount / 2 + 1);
        }
        long entry = queue.dequeueLong();
        squaredDistance = Float.intBitsToFloat((int) (entry >>> Integer.SIZE));
        return (int) entry;
    }

    /** Returns the squared distance of the centroid that {@link #takeNext} has returned. */
    float getSquaredDistance() {
        return squaredDistance;
    }

    private void measureCentroids(int minCount) {
        Centroids ranked = Objects.requireNonNull(centroids);
        if (measuredCount == ranked.getCount()) {
            return;
        }
        float threshold = estimates.findThreshold(UpperBounds.MIN_THRESHOLD, minCount, minCount * 3 / 2);
        int count = estimates.collectAtLeast(threshold, indexes);
        for (int i = 0; i < count; i++) {
            estimates.getValues()[indexes[i]] = VectorBlock.EXCLUDED;
            addresses[i] = ranked.getAddress(indexes[i]);
        }
        prefetcher.loadFirstLines(addresses, count);
        for (int i = 0; i < count; i++) {
            long distanceBits = Float.floatToRawIntBits(weights.measureSquaredDistance(addresses[i]));
            queue.enqueue((distanceBits << Integer.SIZE) | indexes[i]);
        }
        measuredCount += count;
    }
}
