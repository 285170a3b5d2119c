package io.relaymem.engine.benchmark;

import java.util.SplittableRandom;
import java.util.random.RandomGenerator;

/** Distributions of vectors: a Gaussian around one of several Gaussian centers. */
enum VectorGeometry {
    UNIFORM(1, 1000),
    CLUSTERED(16, 0.3),
    TIGHT_CLUSTERS(16, 0.01),
    NEAR_DUPLICATES(1, 0.01);

    private final int centerCount;
    private final double spread;

    VectorGeometry(int centerCount, double spread) {
        this.centerCount = centerCount;
        this.spread = spread;
    }

    float[] nextVector(RandomGenerator random, int dimension) {
        RandomGenerator center = new SplittableRandom(random.nextInt(centerCount));
        float[] vector = new float[dimension];
        for (int i = 0; i < dimension; i++) {
            vector[i] = (float) (center.nextGaussian() + spread * random.nextGaussian());
        }
        return vector;
    }
}
