package io.relaymem.engine.vector;

import static io.relaymem.engine.vector.Species.DOUBLES;
import static io.relaymem.engine.vector.Species.FLOATS;
import static io.relaymem.engine.vector.Species.HALF_FLOATS;
import static io.relaymem.engine.vector.Species.HALF_INTS;
import static jdk.incubator.vector.VectorOperators.ADD;
import static jdk.incubator.vector.VectorOperators.D2F;
import static jdk.incubator.vector.VectorOperators.F2D;
import static jdk.incubator.vector.VectorOperators.MAX;

import jdk.incubator.vector.DoubleVector;
import jdk.incubator.vector.FloatVector;
import jdk.incubator.vector.IntVector;

/**
 * The SIMD loops over one vector, which writes and searches share so that few methods need the optimizing compiler.
 * Arrays are padded with zeros to whole groups.  One thread reuses an instance.
 */
final class VectorMath {

    /** Covers the error of a float32 sum of 4,096 squares. */
    private static final double NORM_ERROR_FACTOR = 1.001;

    /** Adding this rounds a small value to an integer, which is left in the low bits of the sum. */
    private static final float ROUNDING_BIAS = 0x1.8p23f;

    private final double[] doubleSums = new double[2 * DOUBLES.length()];
    private final float[] floatSums = new float[FLOATS.length()];
    private final int[] maxima = new int[HALF_INTS.length()];
    private double product;
    private double squaredNorm;

    /** Returns an array for a vector and its padding. */
    static float[] createArray(int dimension) {
        return new float[VectorBlock.getGroupCount(dimension) * VectorBlock.GROUP_SIZE];
    }

    /**
     * Computes the dot product, and the squared norm of {@code vector}. In double precision, each term is exact and neither
     * overflows nor underflows. The order of the additions depends on the CPU.
     */
    void multiplyVectors(float[] vector, float[] other) {
        double[] sums = doubleSums;
        DoubleVector.zero(DOUBLES).intoArray(sums, 0);
        DoubleVector.zero(DOUBLES).intoArray(sums, DOUBLES.length());
        for (int i = 0; i < vector.length; i += DOUBLES.length()) {
            var left = FloatVector.fromArray(HALF_FLOATS, vector, i).convertShape(F2D, DOUBLES, 0);
            var right = FloatVector.fromArray(HALF_FLOATS, other, i).convertShape(F2D, DOUBLES, 0);
            DoubleVector.fromArray(DOUBLES, sums, 0).add(left.mul(right)).intoArray(sums, 0);
            DoubleVector.fromArray(DOUBLES, sums, DOUBLES.length())
                    .add(left.mul(left))
                    .intoArray(sums, DOUBLES.length());
        }
        product = DoubleVector.fromArray(DOUBLES, sums, 0).reduceLanes(ADD);
        squaredNorm = DoubleVector.fromArray(DOUBLES, sums, DOUBLES.length()).reduceLanes(ADD);
    }

    /** Like {@link #multiplyVectors}, with the same result on every CPU. */
    void multiplyVectorsInOrder(float[] vector, float[] other) {
        product = 0;
        squaredNorm = 0;
        for (int i = 0; i < vector.length; i++) {
            product += (double) vector[i] * other[i];
            squaredNorm += (double) vector[i] * vector[i];
        }
    }

    double getProduct() {
        return product;
    }

    double getSquaredNorm() {
        return squaredNorm;
    }

    /** Stores the weighted sum of two vectors, computed in double precision, and returns its largest magnitude. */
    float combineVectors(float[] left, double leftWeight, float[] right, double rightWeight, float[] sum) {
        // Non-negative floats order like their bits, and the integer maximum needs no NaN handling.
        IntVector.zero(HALF_INTS).intoArray(maxima, 0);
        for (int i = 0; i < left.length; i += DOUBLES.length()) {
            var leftValues =
                    (DoubleVector) FloatVector.fromArray(HALF_FLOATS, left, i).convertShape(F2D, DOUBLES, 0);
            var rightValues =
                    (DoubleVector) FloatVector.fromArray(HALF_FLOATS, right, i).convertShape(F2D, DOUBLES, 0);
            var values = (FloatVector)
                    leftValues.mul(leftWeight).add(rightValues.mul(rightWeight)).convertShape(D2F, HALF_FLOATS, 0);
            values.intoArray(sum, i);
            values.reinterpretAsInts()
                    .and(Integer.MAX_VALUE)
                    .max(IntVector.fromArray(HALF_INTS, maxima, 0))
                    .intoArray(maxima, 0);
        }
        return Float.intBitsToFloat(IntVector.fromArray(HALF_INTS, maxima, 0).reduceLanes(MAX));
    }

    /**
     * Multiplies {@code values} and rounds the products, which must be below 2^22 in magnitude, to {@code integers}. Replaces
     * each value by the product minus its integer, and returns at least the norm of these remainders.
     */
    double roundValues(float[] values, float multiplier, int[] integers) {
        FloatVector.zero(FLOATS).intoArray(floatSums, 0);
        for (int i = 0; i < values.length; i += FLOATS.length()) {
            FloatVector products = FloatVector.fromArray(FLOATS, values, i).mul(multiplier);
            FloatVector biased = products.add(ROUNDING_BIAS);
            FloatVector remainders = products.sub(biased.sub(ROUNDING_BIAS));
            biased.reinterpretAsInts()
                    .sub(Float.floatToRawIntBits(ROUNDING_BIAS))
                    .intoArray(integers, i);
            remainders.intoArray(values, i);
            remainders
                    .mul(remainders)
                    .add(FloatVector.fromArray(FLOATS, floatSums, 0))
                    .intoArray(floatSums, 0);
        }
        return Math.sqrt(FloatVector.fromArray(FLOATS, floatSums, 0).reduceLanes(ADD)) * NORM_ERROR_FACTOR;
    }
}
