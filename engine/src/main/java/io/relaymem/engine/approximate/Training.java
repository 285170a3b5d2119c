package io.relaymem.engine.approximate;

import io.relaymem.engine.vector.Rotation;
import org.jspecify.annotations.Nullable;

/** Finds {@link Centroids} by k-means. The first pass draws them, and each further pass moves them with a new sample. */
final class Training {
    private static final int VECTORS_PER_CENTROID = 96;
    private static final int SAMPLES_PER_CENTROID = 24;
    private static final int PASS_COUNT = 5;

    private final int vectorCount;
    private @Nullable Centroids centroids;
    private Centroids sums;
    private RecordCursor cursor;
    private int finishedPassCount;
    private int drawnCount;

    Training(int vectorCount, int dimension) {
        this.vectorCount = vectorCount;
        int centroidCount = Math.clamp(vectorCount / VECTORS_PER_CENTROID, 1, Centroids.MAX_COUNT);
        sums = new Centroids(centroidCount, new float[Rotation.computeLength(dimension)]);
        cursor = new RecordCursor((double) centroidCount / vectorCount, 0);
    }

    /** Returns the sample of the current pass. */
    RecordCursor getCursor() {
        return cursor;
    }

    long getByteCount() {
        return sums.getByteCount() + (centroids == null ? 0 : centroids.getByteCount());
    }

    /** {@code rotated} is from the rotation of {@code ranking}. */
    void addSample(float[] rotated, CentroidRanking ranking) {
        if (centroids == null) {
            sums.addPoint(drawnCount++ % sums.getCount(), rotated);
        } else {
            ranking.begin(centroids, rotated, 1);
            sums.addPoint(ranking.takeNext(), ranking.getWeights().getPoint());
        }
    }

    /** After the last pass, returns the centroids, which the caller takes over, and frees everything else. */
    @Nullable
    Centroids finishPass() {
        Centroids means = sums.finishSums();
        freeMemory();
        if (++finishedPassCount == PASS_COUNT) {
            return means;
        }
        centroids = means;
        sums = new Centroids(means.getCount(), means.getOrigin());
        cursor = new RecordCursor((double) SAMPLES_PER_CENTROID * means.getCount() / vectorCount, finishedPassCount);
        return null;
    }

    void freeMemory() {
        sums.freeMemory();
        if (centroids != null) {
            centroids.freeMemory();
        }
    }
}
