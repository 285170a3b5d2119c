package io.relaymem.engine.vector;

import static io.relaymem.engine.offheap.NativeMemory.copyFloats;

/** The query of a search, and its exact score against a stored vector. One thread reuses an instance. */
public final class QueryVector {
    /** Scores are integers in units of 1e-7, so that vectors with the same direction tie. */
    public static final double SCORE_SCALE = 1e7;

    /** Exceeds the effect of the order of additions on a scaled score, at the largest dimension. */
    private static final double MAX_ORDER_ERROR = 1e-4;

    private final VectorMath math = new VectorMath();
    private final int dimension;
    private final float[] components;
    private final float[] stored;
    private final QueryWeights weights;
    private double scoreFactor;

    public QueryVector(int dimension) {
        this.dimension = dimension;
        components = VectorMath.createArray(dimension);
        stored = VectorMath.createArray(dimension);
        weights = new QueryWeights(dimension);
    }

    public int getDimension() {
        return dimension;
    }

    public void setVector(float[] vector) {
        System.arraycopy(vector, 0, components, 0, dimension);
        math.multiplyVectors(components, components);
        scoreFactor = SCORE_SCALE / Math.sqrt(math.getSquaredNorm());
    }

    /** Returns the reused weights for codes that are relative to the float32 vector at {@code axisAddress}. */
    public QueryWeights computeWeights(long axisAddress) {
        weights.setVector(components, axisAddress);
        return weights;
    }

    /**
     * Returns the cosine similarity with the float32 vector at {@code address}, times {@link #SCORE_SCALE}. Every CPU
     * computes the same score: if the order of additions could decide the rounding, a fixed order is used.
     */
    public int computeScore(long address) {
        copyFloats(address, stored, dimension);
        math.multiplyVectors(stored, components);
        double score = math.getProduct() * scoreFactor / Math.sqrt(math.getSquaredNorm());
        double rounded = Math.rint(score);
        return (int) (Math.abs(score - rounded) < 0.5 - MAX_ORDER_ERROR ? rounded : Math.rint(computeScoreInOrder()));
    }

    private double computeScoreInOrder() {
        math.multiplyVectorsInOrder(components, components);
        double squaredQueryNorm = math.getSquaredNorm();
        math.multiplyVectorsInOrder(stored, components);
        return math.getProduct() / Math.sqrt(squaredQueryNorm * math.getSquaredNorm()) * SCORE_SCALE;
    }
}
