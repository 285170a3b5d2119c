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

/** Either pass may drop a candidate only if its upper bound really is one. */
final class ErrorBoundTest {
    /** The upper bound of each pass minus the exact score, and the part of both that covers the rounding of weights. */
    private record Slack(double coarse, double fine, double weightAllowance) {}

    private final SplittableRandom random = new SplittableRandom(1);

    @AutoClose
    private final Allocator allocator = new Allocator();

    @ParameterizedTest
    @ValueSource(ints = {1, 2, 3, 5, 64, 128, 257, 4096})
    void boundIsNeverBelowExactScore(int dimension) {
        for (int trial = 0; trial < 100 + 200_000 / (dimension + 8); trial++) {
            float[] axis = nextAdversarialVector(dimension);
            float[] vector = random.nextBoolean()
                    ? nextAdversarialVector(dimension)
                    : perturbVector(axis, Math.scalb(1.0, -random.nextInt(30)));
            float[] query = random.nextBoolean()
                    ? nextAdversarialVector(dimension)
                    : perturbVector(vector, Math.scalb(1.0, -random.nextInt(30)));
            Slack slack = computeSlack(axis, vector, query);
            assertThat(slack.coarse).as("trial %d", trial).isBetween(0.0, 2.0);
            assertThat(slack.fine).as("trial %d", trial).isBetween(0.0, 1.0);
        }
    }

    /**
     * The Cauchy-Schwarz inequality is an equality here, for the fine or the coarse codes. The allowance for the weights
     * and that of 0.0005 for the conversion to fixed point must remain in full, or they would hide a quantization bound that is too small.
     */
    @ParameterizedTest
    @ValueSource(floats = {0.49f, 7.49f})
    void boundIsTightForQueryAlongQuantizationError(float error) {
        float[] axis = new float[64];
        float[] vector = new float[64];
        float[] query = new float[64];
        axis[0] = 1;
        // The scale rounds up to 1 over the norm, or slightly more.
        vector[3] = 119;
        // Its coarse code stands for 112.
        query[3] = error < 1 ? 0 : 7 / error;
        for (int i = 7; i < 64; i += 4) {
            vector[i] = error;
            query[i] = 1;
        }
        Slack slack = computeSlack(axis, vector, query);

        assertThat(slack.weightAllowance).isLessThan(0.002);
        assertThat((error < 1 ? slack.fine : slack.coarse) - slack.weightAllowance)
                .isBetween(0.0005, 0.0013);
    }

    /** The codes are exact and all weights round down, so only the error factor of the weights covers the score. */
    @Test
    void boundCoversRoundingOfQueryWeights() {
        float[] axis = new float[128];
        float[] vector = new float[128];
        float[] query = new float[128];
        axis[0] = 1;
        query[1] = 760;
        Arrays.fill(vector, 16, 128, 112);
        Arrays.fill(query, 16, 128, 0.49f);
        vector[2] = 118.5f;

        Slack slack = computeSlack(axis, vector, query);

        assertThat(List.of(slack.coarse, slack.fine)).allMatch(value -> value >= 0 && value < 0.1);
    }

    /** All codes are extreme and have the sign of their weight or the opposite one, so each lane's sum reaches its limit. */
    @ParameterizedTest
    @ValueSource(ints = {16, 64, 128, 144, 1536, 1552, 4096})
    void sumsOfExtremeCodesDoNotOverflow(int dimension) {
        float[] axis = new float[dimension];
        float[] vector = new float[dimension];
        float[] query = new float[dimension];
        axis[0] = 1;
        for (float value : new float[] {-104.4f, 103.4f, -119, 119}) {
            for (float weight : new float[] {-1, 1}) {
                Arrays.fill(vector, 1, dimension, value);
                vector[1] = 119;
                Arrays.fill(query, 1, dimension, weight);
                Slack slack = computeSlack(axis, vector, query);
                assertThat(slack.coarse).isBetween(0.0, 0.2);
                assertThat(slack.fine).isBetween(0.0, 0.03);
            }
        }
    }

    @Test
    void boundSeparatesNearDuplicatesOfAxis() {
        float[] center = new float[64];
        Arrays.fill(center, 1);

        // The scores of such vectors spread over about 1e-4.
        assertThat(computeSlack(perturbVector(center, 0.01), perturbVector(center, 0.01), perturbVector(center, 0.01))
                        .fine)
                .isBetween(0.0, 5e-6);
    }

    private Slack computeSlack(float[] axis, float[] vector, float[] queryComponents) {
        long axisAddress = storeVector(axis);
        long vectorAddress = storeVector(vector);
        long block = allocator.allocateZeroed(VectorBlock.getByteCount(vector.length));
        int lane = random.nextInt(LANE_COUNT);
        long column = VectorBlock.getColumn(block, lane);
        long entry = allocator.allocate(FineCodes.getByteCount(vector.length));
        new VectorQuantizer(vector.length).encodeVector(vectorAddress, axisAddress, block, lane, entry);
        QueryVector query = new QueryVector(vector.length);
        query.setVector(queryComponents);
        QueryWeights weights = query.computeWeights(axisAddress);
        float[] bounds = new float[LANE_COUNT];
        int[] sums = new int[LANE_COUNT];
        if (VectorBlock.isInterleaved(vector.length)) {
            weights.computeInterleavedSums(new long[] {block}, 1, sums);
        } else {
            weights.computeContiguousSums(new long[] {VectorBlock.getCodes(block, lane, vector.length)}, 1, sums);
            sums[lane] = sums[0];
        }
        weights.computeUpperBounds(new long[] {block}, 1, sums, bounds);
        weights.computeFineSums(new long[] {entry}, 1, sums);
        int[] scores = new int[1];
        query.computeScores(new long[] {vectorAddress}, 1, scores);
        double score = scores[0] / QueryVector.SCORE_SCALE;
        Slack slack = new Slack(
                bounds[lane] - score,
                FineCodes.refineBound(entry, column, weights, sums[0], bounds[lane]) - score,
                weights.getRoundingFactor() * VectorBlock.computeSquaredResidualNorm(column) + weights.getMargin());
        List.of(axisAddress, vectorAddress, block, entry).forEach(allocator::free);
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
