package io.relaymem.engine.vector;

import static io.relaymem.engine.offheap.NativeMemory.copyFloats;

/** The query of a search, and its exact score against a stored vector. One thread reuses an instance. */
public final class QueryVector {
    /** Scores are integers in units of 1e-7, so that vectors with the same direction tie. */
    public static final double SCORE_SCALE = 1e7;

    private final double[] components;
    private final float[] stored;
    private final QueryWeights weights;
    private float[] original = {};

    public QueryVector(int dimension) {
        components = new double[dimension];
        stored = new float[dimension];
        weights = new QueryWeights(dimension);
    }

    public int getDimension() {
        return components.length;
    }

    /** Normalizes {@code vector}.  */
    public void setVector(float[] vector) {
        original = vector;
        double inverseNorm = 1 / Math.sqrt(Axis.computeSquaredNorm(vector));
        for (int i = 0; i < vector.length; i++) {
            components[i] = vector[i] * inverseNorm;
        }
    }

    /** Returns the reused weights for codes that are relative to the float32 vector at {@code axisAddress}. */
    public QueryWeights computeWeights(long axisAddress) {
        weights.setVector(original, axisAddress);
        return weights;
    }

    /**
     * Returns the cosine similarity with the float32 vector at {@code address}, times {@link #SCORE_SCALE}. The order of
     * operations is fixed, so every CPU computes the same score.
     */
    public int computeScore(long address) {
        double[] query = components;
        float[] vector = stored;
        copyFloats(address, vector);
        double evenProduct = 0;
        double oddProduct = 0;
        double evenSquares = 0;
        double oddSquares = 0;
        int i = 0;
        for (; i < query.length - 1; i += 2) {
            double even = vector[i];
            double odd = vector[i + 1];
            evenProduct += even * query[i];
            oddProduct += odd * query[i + 1];
            evenSquares += even * even;
            oddSquares += odd * odd;
        }
        if (i < query.length) {
            double last = vector[i];
            evenProduct += last * query[i];
            evenSquares += last * last;
        }
        return (int) Math.rint((evenProduct + oddProduct) / Math.sqrt(evenSquares + oddSquares) * SCORE_SCALE);
    }
}
