package io.relaymem.engine.vector;

import static io.relaymem.engine.offheap.NativeMemory.copyFloats;

/**
 * Splits a unit vector u along the unit vector c of a namespace's axis: {@code u = coefficient * c + residual}, with the
 * residual orthogonal to c. One thread reuses an instance.
 */
final class Projection {
    /** Exceeds the relative error of all float32 operations on a residual. */
    static final double FLOAT_ERROR = 1e-5;

    /** Keeps a scale and its inverse normal float32 values if the residual is zero or nearly so. */
    private static final float MIN_MAGNITUDE = 0x1p-30f;

    private final VectorMath math = new VectorMath();
    private final int dimension;
    private final float[] axis;
    private final float[] residual;
    private double coefficient;
    private double residualNorm;
    private float maxMagnitude;

    Projection(int dimension) {
        this.dimension = dimension;
        axis = VectorMath.createArray(dimension);
        residual = VectorMath.createArray(dimension);
    }

    /** Projects the padded {@code vector} on the float32 vector at {@code axisAddress}. Neither needs to be normalized. */
    void projectVector(float[] vector, long axisAddress) {
        copyFloats(axisAddress, axis, dimension);
        math.multiplyVectors(vector, vector);
        double vectorFactor = 1 / Math.sqrt(math.getSquaredNorm());
        math.multiplyVectors(axis, vector);
        double axisFactor = math.getProduct() * vectorFactor / math.getSquaredNorm();
        maxMagnitude = math.combineVectors(vector, vectorFactor, axis, -axisFactor, residual) + MIN_MAGNITUDE;
        coefficient = axisFactor * Math.sqrt(math.getSquaredNorm());
        // The added term exceeds the cancellation error at the largest dimension.
        residualNorm = Math.sqrt(1 - coefficient * coefficient + 1e-11);
    }

    float getCoefficient() {
        return (float) coefficient;
    }

    /** Returns the padded residual, which the caller may overwrite. */
    float[] getResidual() {
        return residual;
    }

    /** Returns a tight upper bound of the residual's norm. */
    double getResidualNorm() {
        return residualNorm;
    }

    /** Returns a positive upper bound of the magnitudes of the residual's components. */
    float getMaxMagnitude() {
        return maxMagnitude;
    }
}
