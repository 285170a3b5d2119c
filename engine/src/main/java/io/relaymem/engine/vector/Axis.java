package io.relaymem.engine.vector;

import static io.relaymem.engine.offheap.NativeMemory.copyFloats;
import static io.relaymem.engine.offheap.NativeMemory.putInt;

import java.util.stream.LongStream;

/** Chooses the vector along which a namespace's vectors are projected. Any non-zero vector gives exact results. */
public final class Axis {
    private static final double MIN_SQUARED_NORM = 1e-6;

    private Axis() {}

    /** Stores the mean direction of some float32 vectors, which leaves the smallest residuals, at {@code axisAddress}. */
    public static void computeAxis(LongStream vectorAddresses, int dimension, long axisAddress) {
        float[] vector = new float[dimension];
        float[] sum = new float[dimension];
        vectorAddresses.forEach(address -> {
            copyFloats(address, vector);
            double factor = 1 / Math.sqrt(computeSquaredNorm(vector));
            for (int i = 0; i < dimension; i++) {
                sum[i] += (float) (vector[i] * factor);
            }
        });
        if (computeSquaredNorm(sum) < MIN_SQUARED_NORM) {
            sum[0] = 1;
        }
        for (int i = 0; i < dimension; i++) {
            putInt(axisAddress + (long) i * Float.BYTES, Float.floatToRawIntBits(sum[i]));
        }
    }

    /** In double precision, the square of a float32 neither overflows nor underflows. */
    static double computeSquaredNorm(float[] vector) {
        double squaredNorm = 0;
        for (float component : vector) {
            squaredNorm += (double) component * component;
        }
        return squaredNorm;
    }
}
