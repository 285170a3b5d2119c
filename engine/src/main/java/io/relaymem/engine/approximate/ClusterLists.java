package io.relaymem.engine.approximate;

import io.relaymem.engine.offheap.NativeMemory;
import io.relaymem.engine.vector.SignCodes;
import io.relaymem.engine.vector.SignWeights;
import java.util.Arrays;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.locks.Lock;
import java.util.concurrent.locks.ReadWriteLock;
import java.util.concurrent.locks.ReentrantReadWriteLock;

/**
 * For each centroid, the codes of the vectors near it, with the hashes of their ids as keys. Each vector is in two lists. An entry is only a hint, which a
 * search resolves in the namespace. So the writer never changes the lists, and the entries of removed memories stay.
 */
final class ClusterLists {
    private static final int SECOND_LIST_CHOICE_COUNT = 12;
    private static final double ROUNDING_MARGIN = 1e-4;

    private final Centroids centroids;
    private final float[] firstCentroid;
    private final SignCodes[] lists;
    private final ReadWriteLock lock = new ReentrantReadWriteLock();
    private volatile long indexedVersion = -1;
    private final AtomicInteger vectorCount = new AtomicInteger();
    private float maxSquaredDistance = Float.POSITIVE_INFINITY;
    private double distanceSum;
    private double distanceSquareSum;
    private long byteCount;
    private boolean isFreed;

    /** Takes over {@code centroids}. */
    ClusterLists(Centroids centroids) {
        this.centroids = centroids;
        firstCentroid = new float[centroids.getOrigin().length];
        lists = new SignCodes[centroids.getCount() + 1];
        Arrays.setAll(lists, _ -> new SignCodes(centroids.getOrigin().length));
        byteCount = centroids.getByteCount();
    }

    /** A search holds this lock during a step, within the shard's lock. */
    Lock getReadLock() {
        return lock.readLock();
    }

    boolean isFreed() {
        return isFreed;
    }

    Centroids getCentroids() {
        return centroids;
    }

    SignCodes getList(int index) {
        return lists[index];
    }

    /**
     * Returns the list of the vectors that came after the build and are near no centroid, as those of a new subject. Their neighbors
     * would be spread over all lists, so each search reads this one. Its center is the origin.
     */
    SignCodes getOutliers() {
        return lists[centroids.getCount()];
    }

    /** Returns the version up to which each of the namespace's vectors has an entry. */
    long getIndexedVersion() {
        return indexedVersion;
    }

    void setIndexedVersion(long version) {
        indexedVersion = version;
    }

    /** Returns the number of vectors that were added, including those of removed memories. */
    int getVectorCount() {
        return vectorCount.get();
    }

    long getByteCount() {
        return byteCount;
    }

    /** {@code rotated} is from the rotation of {@code ranking}. */
    void addVector(long idHash, float[] rotated, CentroidRanking ranking) {
        ranking.begin(centroids, rotated, SECOND_LIST_CHOICE_COUNT);
        int nearest = ranking.takeNext();
        float squares = ranking.getSquaredDistance();
        vectorCount.incrementAndGet();
        if (squares > maxSquaredDistance) {
            addEntry(centroids.getCount(), idHash, ranking.getWeights().getPoint());
            return;
        }
        distanceSum += squares;
        distanceSquareSum += (double) squares * squares;
        addEntry(nearest, idHash, ranking.getWeights().getPoint());
        if (ranking.hasNext()) {
            addEntry(
                    selectSecondList(nearest, ranking),
                    idHash,
                    ranking.getWeights().getPoint());
        }
    }

    /** Makes later vectors outliers if their squared distance is two standard deviations above the mean of those so far. */
    void finishBuild() {
        double mean = distanceSum / Math.max(1, getVectorCount());
        double variance = distanceSquareSum / Math.max(1, getVectorCount()) - mean * mean;
        maxSquaredDistance = (float) (mean + 2 * Math.sqrt(Math.max(0, variance)) + ROUNDING_MARGIN);
    }

    void freeMemory() {
        lock.writeLock().lock();
        try {
            isFreed = true;
        } finally {
            lock.writeLock().unlock();
        }
        Arrays.stream(lists).forEach(SignCodes::clear);
        centroids.freeMemory();
    }

    /**
     * A search misses the nearest list if its query points along the vector's residual there. So the second list should be near, and
     * leave a residual orthogonal to the first. This is the loss of SOAR (Sun, Simcha, Dopson, Guo and Kumar, 2023).
     */
    private int selectSecondList(int nearest, CentroidRanking ranking) {
        float firstSquares = Math.max(ranking.getSquaredDistance(), Float.MIN_NORMAL);
        NativeMemory.copyFloats(centroids.getAddress(nearest), firstCentroid);
        float minLoss = Float.POSITIVE_INFINITY;
        int selected = -1;
        for (int i = 0; i < SECOND_LIST_CHOICE_COUNT && ranking.hasNext(); i++) {
            int index = ranking.takeNext();
            float squares = ranking.getSquaredDistance();
            if (squares >= minLoss) {
                break;
            }
            float centroidSquares = SignWeights.computeSquaredDistance(firstCentroid, centroids.getAddress(index));
            float product = (firstSquares + squares - centroidSquares) / 2;
            float loss = squares + product * product / firstSquares;
            if (selected < 0 || loss < minLoss) {
                minLoss = loss;
                selected = index;
            }
        }
        return selected;
    }

    private void addEntry(int index, long idHash, float[] point) {
        lock.writeLock().lock();
        try {
            byteCount -= lists[index].getByteCount();
            lists[index].addPoint(idHash, point, centroids.getAddress(index));
            byteCount += lists[index].getByteCount();
        } finally {
            lock.writeLock().unlock();
        }
    }
}
