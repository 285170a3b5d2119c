package io.relaymem.engine.vector;

import static io.relaymem.engine.offheap.NativeMemory.copyFloats;

/**
 * Splits a unit vector u along the unit vector c of a namespace's axis: {@code u = coefficient * c + residual}, with the
 * residual orthogonal to c. One thread reuses an instance.
 */
final class Projection {
    private final float[] axis;
    private final float[] residual;
    private double coefficient;
    private double residualNorm;

    Projection(int dimension) {
        axis = new float[dimension];
        residual = new float[VectorBlock.getGroupCount(dimension) * VectorBlock.GROUP_SIZE];
    }

    /** Projects {@code vector} on the float32 vector at {@code axisAddress}. Neither needs to be normalized. */
    void projectVector(float[] vector, long axisAddress) {
        copyFloats(axisAddress, axis);
        double vectorSquares = 0;
        double axisSquares = 0;
        double product = 0;
        for (int i = 0; i < axis.length; i++) {
            double component = vector[i];
            double axisComponent = axis[i];
            vectorSquares += component * component;
            axisSquares += axisComponent * axisComponent;
            product += component * axisComponent;
        }
        double vectorFactor = 1 / Math.sqrt(vectorSquares);
        double axisFactor = product * vectorFactor / axisSquares;
        coefficient = axisFactor * Math.sqrt(axisSquares);
        subtractAxis(vector, vectorFactor, axisFactor);
        // The added term exceeds the cancellation error at the largest dimension.
        residualNorm = Math.sqrt(1 - coefficient * coefficient + 1e-11);
    }

    double getCoefficient() {
        return coefficient;
    }

    /** Returns the residual, padded with zeros to whole groups. Each component is rounded to float32 once. */
    float[] getResidual() {
        return residual;
    }

    /** Returns a tight upper bound of the residual's norm. */
    double getResidualNorm() {
        return residualNorm;
    }

    private void subtractAxis(float[] vector, double vectorFactor, double axisFactor) {
        float[] source = axis;
        float[] target = residual;
        // With a node's trap limits, the compiler vectorizes only a loop whose limit proves all its indexes valid.
        int length = Math.min(Math.min(vector.length, source.length), target.length);
        for (int i = 0; i < length; i++) {
            target[i] = (float) (vector[i] * vectorFactor - source[i] * axisFactor);
        }
    }
}
