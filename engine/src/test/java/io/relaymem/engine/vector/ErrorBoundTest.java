package io.relaymem.engine.vector;

import static io.relaymem.engine.offheap.NativeMemory.putInt;
import static io.relaymem.engine.vector.VectorBlock.LANE_COUNT;
import static org.assertj.core.api.Assertions.assertThat;

import io.relaymem.engine.offheap.Allocator;
import java.util.Arrays;
import java.util.List;
import java.util.SplittableRandom;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The first pass may drop a candidate only if its upper bound really is one. */
final class ErrorBoundTest {
    private final SplittableRandom random = new SplittableRandom(1);

    @AutoClose
    private final Allocator allocator = new Allocator(/* allowsHugePages= */ false);

    @ParameterizedTest
    @ValueSource(ints = {1, 2, 3, 5, 64, 257, 4096})
    void boundIsNeverBelowExactScore(int dimension) {
        for (int trial = 0; trial < 100 + 200_000 / (dimension + 8); trial++) {
            float[] axis = nextAdversarialVector(dimension);
            float[] vector = random.nextBoolean()
                    ? nextAdversarialVector(dimension)
                    : perturbVector(axis, Math.scalb(1.0, -random.nextInt(30)));
            float[] query = random.nextBoolean()
                    ? nextAdversarialVector(dimension)
                    : perturbVector(vector, Math.scalb(1.0, -random.nextInt(30)));
            assertThat(computeSlack(axis, vector, query)).as("trial %d", trial).isBetween(0.0, 1.0);
        }
    }

    /** The Cauchy-Schwarz inequality is an equality here, so a bound that is 5% too small fails. */
    @Test
    void boundIsTightForQueryAlongQuantizationError() {
        float[] axis = new float[64];
        float[] vector = new float[64];
        float[] query = new float[64];
        axis[0] = 1;
        vector[3] = 127;
        for (int i = 7; i < 64; i += 4) {
            vector[i] = 0.49f;
            query[i] = 1;
        }
        double exactScore = 0.49 * Math.sqrt(15) / 127;

        assertThat(computeSlack(axis, vector, query)).isBetween(0.0, 0.02 * exactScore);
    }

    @Test
    void boundSeparatesNearDuplicatesOfAxis() {
        float[] center = new float[64];
        Arrays.fill(center, 1);

        // The scores of such vectors spread over about 1e-4.
        assertThat(computeSlack(perturbVector(center, 0.01), perturbVector(center, 0.01), perturbVector(center, 0.01)))
                .isBetween(0.0, 5e-6);
    }

    /** Returns the upper bound minus the exact score. */
    private double computeSlack(float[] axis, float[] vector, float[] queryComponents) {
        long axisAddress = storeVector(axis);
        long vectorAddress = storeVector(vector);
        long block = allocator.allocateZeroed(VectorBlock.getByteCount(vector.length));
        int lane = random.nextInt(LANE_COUNT);
        new VectorQuantizer(vector.length).encodeLane(block, lane, vectorAddress, axisAddress, 0);
        QueryVector query = new QueryVector(vector.length);
        query.setVector(queryComponents);
        query.setAxis(axisAddress);
        float[] bounds = new float[LANE_COUNT];
        VectorBlock.computeUpperBounds(block, query, 0, bounds, 0);
        double slack = bounds[lane] - query.computeScore(vectorAddress) / QueryVector.SCORE_SCALE;
        List.of(axisAddress, vectorAddress, block).forEach(allocator::free);
        return slack;
    }

    private long storeVector(float[] vector) {
        long address = allocator.allocate(vector.length * Float.BYTES);
        for (int i = 0; i < vector.length; i++) {
            putInt(address + (long) i * Float.BYTES, Float.floatToRawIntBits(vector[i]));
        }
        return address;
    }

    /** Returns a vector that is Gaussian, constant, sparse, halfway between codes, or of mixed magnitudes. */
    private float[] nextAdversarialVector(int dimension) {
        int kind = random.nextInt(5);
        int exponent = random.nextInt(-149, 115);
        float[] vector = new float[dimension];
        for (int i = 0; i < dimension; i++) {
            double component = switch (kind) {
                case 0 -> 40 * random.nextGaussian();
                case 1 -> -127;
                case 2 -> 0;
                case 3 -> random.nextInt(-127, 127) + 0.5;
                default -> Math.scalb(random.nextGaussian(), -random.nextInt(100));
            };
            vector[i] = (float) Math.scalb(component, exponent);
        }
        vector[random.nextInt(dimension)] = Math.scalb(random.nextBoolean() ? 127f : -127f, exponent);
        return vector;
    }

    private float[] perturbVector(float[] vector, double relativeNoise) {
        float[] perturbed = new float[vector.length];
        for (int i = 0; i < vector.length; i++) {
            perturbed[i] = (float) (vector[i] * Math.exp(relativeNoise * random.nextDouble(-1, 1)));
        }
        return perturbed;
    }
}
