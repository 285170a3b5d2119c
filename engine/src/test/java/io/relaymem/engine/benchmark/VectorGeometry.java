package io.relaymem.engine.benchmark;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.nio.FloatBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.SplittableRandom;
import java.util.function.Supplier;

/**
 * Draws vectors: {@code clusters} (32 with a spread of 0.5, as in the default workload), {@code uniform}, {@code cone}
 * (the clusters around a common mean, so that all scores exceed 0.7), or the rows of a file of little-endian float32 values.
 */
final class VectorGeometry {
    private static final int CLUSTER_COUNT = 32;
    private static final int NOISE_OFFSET_COUNT = 1 << 14;

    private VectorGeometry() {}

    static Supplier<float[]> createSupplier(String name, int dimension, SplittableRandom random) throws IOException {
        return switch (name) {
            case "clusters" -> createClusters(dimension, 0, 1, random);
            case "uniform" -> createClusters(dimension, 0, 0, random);
            case "cone" -> createClusters(dimension, 2, 1, random);
            default -> readFile(Path.of(name), dimension, random);
        };
    }

    /** The noise is the sum of two slices of a small pool, which is much faster than drawing it. */
    private static Supplier<float[]> createClusters(
            int dimension, double meanDeviation, double centerDeviation, SplittableRandom random) {
        float[] noise = drawGaussians(new float[NOISE_OFFSET_COUNT + dimension], 0.5 / Math.sqrt(2), random);
        float[] mean = drawGaussians(new float[dimension], meanDeviation, random);
        float[][] centers = new float[CLUSTER_COUNT][];
        Arrays.setAll(centers, _ -> drawGaussians(mean, centerDeviation, random));
        return () -> {
            float[] vector = centers[random.nextInt(CLUSTER_COUNT)].clone();
            int first = random.nextInt(NOISE_OFFSET_COUNT);
            int second = random.nextInt(NOISE_OFFSET_COUNT);
            for (int i = 0; i < dimension; i++) {
                vector[i] += noise[first + i] + noise[second + i];
            }
            return vector;
        };
    }

    private static float[] drawGaussians(float[] mean, double deviation, SplittableRandom random) {
        float[] values = mean.clone();
        for (int i = 0; i < values.length; i++) {
            values[i] += (float) (deviation * random.nextGaussian());
        }
        return values;
    }

    private static Supplier<float[]> readFile(Path file, int dimension, SplittableRandom random) throws IOException {
        FloatBuffer rows = ByteBuffer.wrap(Files.readAllBytes(file))
                .order(ByteOrder.LITTLE_ENDIAN)
                .asFloatBuffer();
        return () -> {
            float[] vector = new float[dimension];
            rows.get(random.nextInt(rows.capacity() / dimension) * dimension, vector);
            return vector;
        };
    }
}
