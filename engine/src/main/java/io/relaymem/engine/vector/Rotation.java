package io.relaymem.engine.vector;

import static io.relaymem.engine.offheap.NativeMemory.copyFloats;

import java.util.Arrays;
import java.util.SplittableRandom;

/**
 * A fixed pseudo-random rotation, which spreads a vector evenly over all components, so that their signs are equally informative.
 * One thread reuses an instance.
 */
public final class Rotation {
    /** A short vector is padded with zeros, because the error of {@link SignCodes} falls with the root of their length. */
    private static final int MIN_LENGTH = 256;

    /** For each round of butterflies, one factor of ±1/√2 for each pair. */
    private final float[][] factors;

    private final float[] original;
    private float[] source;
    private float[] target;

    public Rotation(int dimension) {
        int length = computeLength(dimension);
        original = new float[dimension];
        source = new float[length];
        target = new float[length];
        factors = new float[Integer.SIZE - Integer.numberOfLeadingZeros(length)][length / 2];
        SplittableRandom random = new SplittableRandom(1);
        for (float[] round : factors) {
            for (int i = 0; i < round.length; i++) {
                round[i] = (float) (random.nextBoolean() ? Math.sqrt(0.5) : -Math.sqrt(0.5));
            }
        }
    }

    /** Returns the number of components of a rotated vector, a multiple of 32. */
    public static int computeLength(int dimension) {
        return Math.max(MIN_LENGTH, Math.ceilDiv(dimension, Integer.SIZE) * Integer.SIZE);
    }

    public int getDimension() {
        return original.length;
    }

    /** Like {@link #rotateVector(float[])}, for the float32 values at {@code address}. */
    public float[] rotateVector(long address) {
        copyFloats(address, original);
        return rotateVector(original);
    }

    /** Returns the rotated unit vector of {@code vector}, in an array that the next call reuses. */
    public float[] rotateVector(float[] vector) {
        double inverseNorm = 1 / Math.sqrt(Axis.computeSquaredNorm(vector));
        for (int i = 0; i < vector.length; i++) {
            source[i] = (float) (vector[i] * inverseNorm);
        }
        Arrays.fill(source, vector.length, source.length, 0);
        for (float[] round : factors) {
            float[] rotated = target;
            applyButterflies(source, round, rotated);
            target = source;
            source = rotated;
        }
        return source;
    }

    /** Mixes the two halves and interleaves the results, which is orthogonal for every even length. */
    private static void applyButterflies(float[] input, float[] pairFactors, float[] output) {
        for (int i = 0; i < pairFactors.length; i++) {
            float low = input[i] * pairFactors[i];
            float high = input[i + pairFactors.length] * Math.abs(pairFactors[i]);
            output[2 * i] = low + high;
            output[2 * i + 1] = low - high;
        }
    }
}
