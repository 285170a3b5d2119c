package io.relaymem.peers.search;

import java.util.SplittableRandom;
import java.util.random.RandomGenerator;

/**
 * Generates vectors that resemble sentence embeddings: a common direction, four topics of unequal frequency, and noise, all with
 * a decaying spectrum. Unlike separate clusters, they are hard to index. journal/approximate-search.md compares them with real ones.
 */
final class TopicVectors {
    private static final int FIELD_COUNT = 64;
    private static final int TOPICS_PER_FIELD = 64;
    private static final int TOPICS_PER_VECTOR = 4;
    private static final double SAME_FIELD_PROBABILITY = 0.6;
    private static final double MEAN_WEIGHT = 0.5;
    private static final double FIELD_WEIGHT = 0.4;
    private static final double NOISE_WEIGHT = 0.8;

    private final double[] deviations;
    private final float[] mean;
    private final float[][][] topics = new float[FIELD_COUNT][TOPICS_PER_FIELD][];

    TopicVectors(int dimension) {
        deviations = new double[dimension];
        double variance = 0;
        for (int i = 0; i < dimension; i++) {
            deviations[i] = Math.pow(i + 8, -0.35);
            variance += deviations[i] * deviations[i];
        }
        for (int i = 0; i < dimension; i++) {
            deviations[i] /= Math.sqrt(variance);
        }
        RandomGenerator random = new SplittableRandom(1);
        mean = addNoise(new float[dimension], MEAN_WEIGHT, random);
        for (float[][] fieldTopics : topics) {
            float[] field = addNoise(new float[dimension], FIELD_WEIGHT, random);
            for (int i = 0; i < TOPICS_PER_FIELD; i++) {
                fieldTopics[i] = addNoise(field, Math.sqrt(1 - FIELD_WEIGHT * FIELD_WEIGHT), random);
            }
        }
    }

    float[] createVector(long seed) {
        RandomGenerator random = new SplittableRandom(seed).split();
        float[] vector = addNoise(mean, NOISE_WEIGHT, random);
        float[][] mainField = selectSkewed(topics, random);
        for (int rank = 0; rank < TOPICS_PER_VECTOR; rank++) {
            boolean isMainField = rank == 0 || random.nextDouble() < SAME_FIELD_PROBABILITY;
            float[] topic = selectSkewed(isMainField ? mainField : selectSkewed(topics, random), random);
            float weight = (1 - 0.2f * rank) * random.nextFloat(0.6f, 1.2f);
            for (int i = 0; i < vector.length; i++) {
                vector[i] += weight * topic[i];
            }
        }
        return vector;
    }

    private float[] addNoise(float[] base, double norm, RandomGenerator random) {
        float[] sum = new float[base.length];
        for (int i = 0; i < sum.length; i++) {
            sum[i] = (float) (base[i] + norm * deviations[i] * random.nextGaussian());
        }
        return sum;
    }

    private static <T> T selectSkewed(T[] choices, RandomGenerator random) {
        double uniform = random.nextDouble();
        return choices[(int) (uniform * uniform * choices.length)];
    }
}
