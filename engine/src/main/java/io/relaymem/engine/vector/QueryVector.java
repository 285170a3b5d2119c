package io.relaymem.engine.vector;

import static io.relaymem.engine.offheap.NativeMemory.copyFloats;

/** The query of a search, and its exact score against a stored vector. One thread reuses an instance. */
public final class QueryVector {
    /** Scores are integers in units of 1e-7, so that vectors with the same direction tie. */
    public static final double SCORE_SCALE = 1e7;

    private final double[] components;
    private final float[] stored;
    private final float[] residual;
    private final Projection projection;
    private float[] original = {};
    private float coefficient;
    private float residualNorm;

    public QueryVector(int dimension) {
        components = new double[dimension];
        stored = new float[dimension];
        residual = new float[VectorBlock.getPaddedDimension(dimension)];
        projection = new Projection(dimension);
    }

    public int getDimension() {
        return components.length;
    }

    /** Normalizes {@code vector}. In double precision, the square of a float32 neither overflows nor underflows. */
    public void setVector(float[] vector) {
        original = vector;
        double squaredNorm = 0;
        for (float component : vector) {
            squaredNorm += (double) component * component;
        }
        double inverseNorm = 1 / Math.sqrt(squaredNorm);
        for (int i = 0; i < vector.length; i++) {
            components[i] = vector[i] * inverseNorm;
        }
    }

    /** Prepares the query for blocks that were encoded relative to the float32 vector at {@code axisAddress}. */
    public void setAxis(long axisAddress) {
        projection.projectVector(original, axisAddress);
        coefficient = (float) projection.getCoefficient();
        residualNorm = Math.nextUp((float) projection.getResidualNorm());
        double[] exactResidual = projection.getResidual();
        for (int i = 0; i < exactResidual.length; i++) {
            residual[i] = (float) exactResidual[i];
        }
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

    /** Returns the residual of the {@link Projection}, padded with zeros to whole words. */
    float[] getResidual() {
        return residual;
    }

    float getResidualNorm() {
        return residualNorm;
    }

    float getCoefficient() {
        return coefficient;
    }
}
