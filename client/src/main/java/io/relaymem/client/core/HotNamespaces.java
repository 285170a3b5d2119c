package io.relaymem.client.core;

/**
 * Finds the few namespaces that each have over a 32nd of a cluster's recalls. One of them can overload its preferred node,
 * while all nodes can cache them. Namespaces that share a bucket are counted together.
 */
final class HotNamespaces {
    private static final int BUCKET_COUNT = 1_024;
    private static final int HALVING_PERIOD = 4_096;

    /** The counts sum to between one and two periods. */
    private static final int MIN_POPULAR_COUNT = 3 * HALVING_PERIOD / 2 / 32;

    private final short[] counts = new short[BUCKET_COUNT];
    private int recallCount;

    /** Counts a recall, and returns whether its namespace is hot. */
    boolean recordRecall(long namespaceHash) {
        if (++recallCount == HALVING_PERIOD) {
            recallCount = 0;
            for (int bucket = 0; bucket < BUCKET_COUNT; bucket++) {
                counts[bucket] >>= 1;
            }
        }
        return ++counts[(int) namespaceHash & (BUCKET_COUNT - 1)] >= MIN_POPULAR_COUNT;
    }
}
