package io.relaymem.engine.vector;

import static java.nio.ByteOrder.LITTLE_ENDIAN;
import static io.relaymem.engine.offheap.NativeMemory.ADDRESS_SPACE;
import static io.relaymem.engine.offheap.NativeMemory.getFloat;

import jdk.incubator.vector.DoubleVector;
import jdk.incubator.vector.FloatVector;
import jdk.incubator.vector.VectorOperators;
import jdk.incubator.vector.VectorShape;
import jdk.incubator.vector.VectorSpecies;

/** The query of a search, and its exact score against a stored vector. One thread reuses an instance. */
public final class QueryVector {
    /** Scores are integers in units of 1e-7, so that vectors with the same direction tie. */
    public static final double SCORE_SCALE = 1e7;

    /** Component i is added to partial sum i mod 8, whatever the CPU's vector width. */
private static final int PARTIAL_SUM_COUNT = 8;

private static final VectorSpecies<Double> DOUBLES = VectorBlock.FLOATS.withLanes(double.class);
private static final VectorSpecies<Float> HALF_FLOATS = VectorShape.forBitSize(DOUBLES.vectorBitSize() / 2).withLanes(float.class);

private final double[] partialProducts = new double[PARTIAL_SUM_COUNT];
private final double[] partialSquares = new double[PARTIAL_SUM_COUNT];
private double[] components = new double[0];
    private float[] roundedComponents = new float[0];

    /** Normalizes {@code vector}. In double precision, the square of a float32 neither overflows nor underflows. */
    public void setVector(float[] vector) {
        if (components.length != vector.length) {
            components = new double[vector.length];
            roundedComponents = new float[VectorBlock.getPaddedDimension(vector.length)];
        }
        double squaredNorm = 0;
        for (float component : vector) {
            squaredNorm += (double) component * component;
        }
        double inverseNorm = 1 / Math.sqrt(squaredNorm);
        for (int i = 0; i < vector.length; i++) {
            components[i] = vector[i] * inverseNorm;
            roundedComponents[i] = (float) components[i];
        }
    }

    /**
     * Returns the cosine similarity with the float32 vector at {@code address}, times {@link #SCORE_SCALE}. The order of
     * operations is fixed, so every CPU computes the same score.
     */
    public int computeScore(long address) {
        int vectorizedLength = components.length & -PARTIAL_SUM_COUNT;
for (int lane = 0; lane < PARTIAL_SUM_COUNT; lane += DOUBLES.length()) { computePartialSums(address, lane, vectorizedLength); }
double product = addPartialSums(partialProducts);
double squaredNorm = addPartialSums(partialSquares);
for (int i = vectorizedLength; i < components.length; i++) {
 double component = getFloat(address + (long) i * Float.BYTES);
 product += component * components[i];
 squaredNorm += component * component;
}
return (int) Math.rint(product / Math.sqrt(squaredNorm) * SCORE_SCALE);
}

private void computePartialSums(long address, int firstLane, int length) {
DoubleVector products = DoubleVector.zero(DOUBLES);
DoubleVector squares = products;
for (int i = firstLane; i < length; i += PARTIAL_SUM_COUNT) {
 DoubleVector stored = (DoubleVector) FloatVector.fromMemorySegment(HALF_FLOATS, ADDRESS_SPACE, address + (long) i * Float.BYTES, LITTLE_ENDIAN).convertShape(VectorOperators.F2D, DOUBLES, 0);
 products = stored.fma(DoubleVector.fromArray(DOUBLES, components, i), products);
 squares = stored.fma(stored, squares);
}
products.intoArray(partialProducts, firstLane);
squares.intoArray(partialSquares, firstLane);
}

private static double addPartialSums(double[] sums) {
return ((sums[0] + sums[1]) + (sums[2] + sums[3])) + ((sums[4] + sums[5]) + (sums[6] + sums[7]));
}

    /** Returns the unit vector in float32, padded with zeros for {@link VectorBlock}. */
    float[] getRoundedComponents() {
        return roundedComponents;
    }
}
