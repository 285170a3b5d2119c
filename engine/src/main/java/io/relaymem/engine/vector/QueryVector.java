package io.relaymem.engine.vector;

import static io.relaymem.engine.offheap.NativeMemory.getInt;
import static io.relaymem.engine.vector.SimdKernels.SCORE_LANE_COUNT;

import io.relaymem.api.vector.VectorType;
import java.util.EnumMap;
import java.util.EnumSet;
import java.util.Map;
import java.util.Set;

/** The query of a search, and its exact score against a stored vector. One thread reuses an instance. */
public final class QueryVector {
    /** Scores are integers in units of 1e-7, so that vectors with the same direction tie. */
    public static final double SCORE_SCALE = 1e7;

    public static final int MAX_BATCH_SIZE = 24;

    private final double[] components;
    private final double[] laneSums = new double[2 * SCORE_LANE_COUNT * MAX_BATCH_SIZE];
    private final double[] products = new double[MAX_BATCH_SIZE];
    private final double[] squaredNorms = new double[MAX_BATCH_SIZE];
    private final QueryWeights weights;
    private final Map<VectorType, CompactWeights> compactWeights = new EnumMap<>(VectorType.class);

    /** The types whose weights are those of the current vector. */
    private final Set<VectorType> currentTypes = EnumSet.noneOf(VectorType.class);

    private float[] original = {};

    public QueryVector(int dimension) {
        components = new double[dimension];
        weights = new QueryWeights(dimension);
    }

    public int getDimension() {
        return components.length;
    }

    /** Normalizes {@code vector}.  */
    public void setVector(float[] vector) {
        original = vector;
        currentTypes.clear();
        double inverseNorm = 1 / Math.sqrt(Axis.computeSquaredNorm(vector));
        double[] normalized = components;
        int length = Math.min(vector.length, normalized.length);
        for (int i = 0; i < length; i++) {
            normalized[i] = vector[i] * inverseNorm;
        }
    }

    /** Returns the reused weights for codes that are relative to the float32 vector at {@code axisAddress}. */
    public QueryWeights computeWeights(long axisAddress) {
        weights.setVector(original, axisAddress);
        return weights;
    }

    /** Returns the reused weights for vectors of the compact {@code type}. */
    public CompactWeights getCompactWeights(VectorType type) {
        CompactWeights found = compactWeights.computeIfAbsent(type, _ -> new CompactWeights(type, components.length));
        if (currentTypes.add(type)) {
            found.setVector(components);
        }
        return found;
    }

    /**
     * Writes the cosine similarity with the float32 vector at each of up to {@link #MAX_BATCH_SIZE} addresses, times {@link
     * #SCORE_SCALE}. The order of operations is fixed, so every CPU computes the same score. Each score is one long chain of
     * dependent operations, and a batch overlaps the chains.
     */
    public void computeScores(long[] addresses, int count, int[] scores) {
        double[] sums = laneSums;
        int simdLength = components.length & -SCORE_LANE_COUNT;
        for (int vector = 0; vector < count; vector++) {
            SimdKernels.computeExactSums(
                    components, addresses[vector], simdLength, sums, 2 * SCORE_LANE_COUNT * vector);
        }
        for (int vector = 0; vector < count; vector++) {
            int firstSum = 2 * SCORE_LANE_COUNT * vector;
            double product = 0;
            double squares = 0;
            for (int lane = 0; lane < SCORE_LANE_COUNT; lane++) {
                product += sums[firstSum + lane];
                squares += sums[firstSum + SCORE_LANE_COUNT + lane];
            }
            for (int i = simdLength; i < components.length; i++) {
                double component = Float.intBitsToFloat(getInt(addresses[vector] + (long) i * Float.BYTES));
                product += component * components[i];
                squares += component * component;
            }
            products[vector] = product;
            squaredNorms[vector] = squares;
        }
        for (int vector = 0; vector < count; vector++) {
            scores[vector] = (int) Math.rint(products[vector] / Math.sqrt(squaredNorms[vector]) * SCORE_SCALE);
        }
    }
}
