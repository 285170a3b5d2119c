package io.relaymem.engine.benchmark;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.relaymem.api.Operation;
import io.relaymem.api.WriteRequest;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.SplittableRandom;
import java.util.UUID;
import java.util.stream.IntStream;

/** The writes of the {@code write-only} workload, from a fixed seed. System properties change its shape. */
final class WriteWorkload {
    static final int DIMENSION = Integer.getInteger("dimension", 64);
    static final int NAMESPACE_COUNT = Integer.getInteger("namespaces", 300);
    static final int MEMORY_COUNT = Integer.getInteger("memories", 1_000);

    private static final int MAX_TEXT_BYTES = Integer.getInteger("maxTextBytes", 400);
    private static final int TTL_PERCENT = Integer.getInteger("ttlPercent", 0);
    private static final int MAX_TTL_MS = Integer.getInteger("maxTtlMs", 60_000);
    private static final double ZIPF_EXPONENT = Double.parseDouble(System.getProperty("zipf", "0.99"));
    private static final int TAG_COUNT = 20;

    private final SplittableRandom random = new SplittableRandom(1);
    private final double[] cumulativeWeights = new double[NAMESPACE_COUNT];
    private final BitSet presentKeys = new BitSet();

    WriteWorkload() {
        Arrays.setAll(cumulativeWeights, rank -> Math.pow(rank + 1, -ZIPF_EXPONENT));
        Arrays.parallelPrefix(cumulativeWeights, Double::sum);
    }

    /** Returns the write that creates the memory {@code key}, which is below the number of all memories. */
    WriteRequest createInitialWrite(int key, long nowMs) {
        return createWrite(key % NAMESPACE_COUNT, key / NAMESPACE_COUNT, nowMs);
    }

    /** Three of five ids are present, so 40% of the writes insert, 20% replace and 40% forget. */
    WriteRequest createNextWrite(long nowMs) {
        int position =
                Arrays.binarySearch(cumulativeWeights, random.nextDouble(cumulativeWeights[NAMESPACE_COUNT - 1]));
        return createWrite(position < 0 ? -position - 1 : position, random.nextInt(MEMORY_COUNT * 5 / 3), nowMs);
    }

    private WriteRequest createWrite(int namespace, int id, long nowMs) {
        int key = id * NAMESPACE_COUNT + namespace;
        presentKeys.set(key, !presentKeys.get(key) || random.nextInt(3) == 0);
        Operation operation = presentKeys.get(key)
                ? createRemember(createName("mem", id))
                : new Operation.Forget(createName("mem", id), Operation.ANY_VERSION);
        UUID requestId = new UUID((nowMs << 16) | 0x7000, Long.MIN_VALUE | (random.nextLong() >>> 2));
        return new WriteRequest(
                createName("user-", namespace), requestId.toString().getBytes(UTF_8), List.of(operation));
    }

    private Operation createRemember(byte[] id) {
        float[] vector = new float[DIMENSION];
        for (int i = 0; i < DIMENSION; i++) {
            vector[i] = random.nextFloat(-1, 1);
        }
        List<byte[]> tags = IntStream.range(0, random.nextInt(1, 4))
                .mapToObj(_ -> createName("t", random.nextInt(TAG_COUNT)))
                .toList();
        long ttlMs = random.nextInt(100) < TTL_PERCENT ? random.nextInt(1_000, MAX_TTL_MS + 1) : Operation.NO_TTL;
        byte[] text = new byte[random.nextInt(40, MAX_TEXT_BYTES + 1)];
        return new Operation.Remember(id, text, tags, vector, null, ttlMs, Operation.ANY_VERSION);
    }

    private static byte[] createName(String prefix, long number) {
        return (prefix + number).getBytes(UTF_8);
    }
}
