package io.relaymem.client.core;

import java.util.List;

/**
 * Weights a node's unanswered recalls by its recent throughput. With equal counts, a node that answers half as many, such
 * as the leader or a cold node, would have twice the latency.
 */
final class RecallThroughput {
    /** A node that has had no recalls must be able to get some. */
    private static final double MAX_WEIGHT = 8;

    /** Keeps the weights near 1 while there are too few recalls to compare the nodes. */
    private static final double PRIOR_COUNT = 32;

    private static final double DECAY_FACTOR = 0.95;

    private double recentCount;
    private double weight = 1;

    /** Compares the nodes of one cluster. The counts cover about the last 20 calls. */
    static void updateWeights(List<RecallThroughput> nodes) {
        double meanCount = 0;
        for (RecallThroughput node : nodes) {
            meanCount += node.recentCount / nodes.size();
        }
        for (RecallThroughput node : nodes) {
            node.weight = Math.clamp((meanCount + PRIOR_COUNT) / (node.recentCount + PRIOR_COUNT), 1, MAX_WEIGHT);
            node.recentCount *= DECAY_FACTOR;
        }
    }

    void recordRecall() {
        recentCount++;
    }

    int weightCount(int inFlightCount) {
        return (int) (inFlightCount * weight);
    }
}
