package io.relaymem.server.resp;

import static io.relaymem.api.RecallRequest.LINEARIZABLE;
import static java.nio.charset.StandardCharsets.UTF_8;

import io.relaymem.api.Operation;
import io.relaymem.api.RecallRequest;
import io.relaymem.api.RequestIds;
import io.relaymem.api.WriteRequest;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.SplittableRandom;
import java.util.function.Consumer;
import java.util.stream.IntStream;

/** The requests of {@link EngineMixBenchmark}. The defaults are those of the {@code steady} workload. */
final class MixRequests {
    static final int DIMENSION = Integer.getInteger("dimension", 64);

    private static final int NAMESPACE_COUNT = Integer.getInteger("namespaces", 300);
    private static final int MEMORY_COUNT = Integer.getInteger("memories", 1_000);
    private static final int CLUSTER_COUNT = Integer.getInteger("clusters", 32);
    private static final double SPREAD = Double.parseDouble(System.getProperty("spread", "0.5"));
    private static final int TAG_COUNT = 20;

    private final SplittableRandom random = new SplittableRandom();
    private final double[] cumulativeWeights = new double[NAMESPACE_COUNT];
    private final double[][] centers = new double[CLUSTER_COUNT][DIMENSION];
    private final BitSet presentKeys = new BitSet();

    MixRequests() {
        Arrays.setAll(cumulativeWeights, rank -> Math.pow(rank + 1, -0.99));
        Arrays.parallelPrefix(cumulativeWeights, Double::sum);
        for (double[] center : centers) {
            Arrays.setAll(center, _ -> random.nextGaussian());
        }
    }

    void generateInitialWrites(Consumer<WriteRequest> consumer) {
        for (int id = 0; id < MEMORY_COUNT; id++) {
            for (int namespace = 0; namespace < NAMESPACE_COUNT; namespace++) {
                consumer.accept(createWrite(namespace, id));
            }
        }
    }

    int nextNamespace() {
        int position =
                Arrays.binarySearch(cumulativeWeights, random.nextDouble(cumulativeWeights[NAMESPACE_COUNT - 1]));
        return position < 0 ? -position - 1 : position;
    }

    WriteRequest nextWrite() {
        return createWrite(nextNamespace(), nextId());
    }

    RecallRequest nextRecall(int namespace) {
        byte[] name = createName("user-", namespace);
        int choice = random.nextInt(10);
        if (choice < 4) {
            return new RecallRequest.Get(name, createName("mem", nextId()), LINEARIZABLE, false);
        }
        return choice < 7
                ? new RecallRequest.ListByTags(name, nextTags(1), 10, null, LINEARIZABLE, false)
                : new RecallRequest.Search(
                        name, nextVector(), 10, List.of(), Double.NEGATIVE_INFINITY, LINEARIZABLE, false);
    }

    /** Three of five ids are present, so 40% of the writes insert, 20% replace and 40% forget. */
    private int nextId() {
        return random.nextInt(MEMORY_COUNT * 5 / 3);
    }

    private WriteRequest createWrite(int namespace, int id) {
        int key = id * NAMESPACE_COUNT + namespace;
        presentKeys.set(key, !presentKeys.get(key) || random.nextInt(3) == 0);
        Operation operation = presentKeys.get(key)
                ? new Operation.Remember(
                        createName("mem", id),
                        new byte[random.nextInt(40, 401)],
                        nextTags(random.nextInt(1, 4)),
                        nextVector(),
                        null,
                        Operation.NO_TTL,
                        Operation.ANY_VERSION)
                : new Operation.Forget(createName("mem", id), Operation.ANY_VERSION);
        return new WriteRequest(
                createName("user-", namespace), RequestIds.generateId(0, random).getBytes(UTF_8), List.of(operation));
    }

    private float[] nextVector() {
        double[] center = centers[random.nextInt(CLUSTER_COUNT)];
        float[] vector = new float[DIMENSION];
        for (int i = 0; i < DIMENSION; i++) {
            vector[i] = (float) random.nextGaussian(center[i], SPREAD);
        }
        return vector;
    }

    private List<byte[]> nextTags(int count) {
        return IntStream.range(0, count)
                .mapToObj(_ -> createName("t", random.nextInt(TAG_COUNT)))
                .toList();
    }

    private static byte[] createName(String prefix, long number) {
        return (prefix + number).getBytes(UTF_8);
    }
}
