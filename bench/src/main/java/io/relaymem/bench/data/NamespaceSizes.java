package io.relaymem.bench.data;

import io.relaymem.bench.workload.Workload.NamespaceGroup;
import java.util.Arrays;
import java.util.SplittableRandom;
import java.util.stream.DoubleStream;

/**
 * The lognormal sizes of a group's namespaces. They do not depend on the run's seed: the busiest namespace gets 15% of the
 * traffic, so a random size would change the cost of a run severalfold.
 */
final class NamespaceSizes {
    private static final long SEED = 1;

    /** The busiest namespace has about the mean size, and the golden ratio spreads the next ranks over all quantiles. */
    private static final double FIRST_QUANTILE = 0.75;

    private static final double QUANTILE_STEP = (Math.sqrt(5) - 1) / 2;

    private NamespaceSizes() {}

    /** Returns the memory counts in the order of decreasing traffic. Each is at least 1. */
    static int[] computeSizes(NamespaceGroup group) {
        int count = group.count();
        int[] sizes = new int[count];
        if (group.sizeSigma() == 0) {
            Arrays.fill(sizes, group.memories());
            return sizes;
        }
        double[] deviates = DoubleStream.generate(new SplittableRandom(SEED)::nextGaussian)
                .limit(count)
                .sorted()
                .toArray();
        double[] weights = new double[count];
        Arrays.setAll(
                weights,
                rank -> Math.exp(
                        group.sizeSigma() * deviates[(int) ((FIRST_QUANTILE + rank * QUANTILE_STEP) % 1 * count)]));
        double scale =
                (double) count * group.memories() / Arrays.stream(weights).sum();
        Arrays.setAll(
                sizes, rank -> Math.clamp(Math.round(weights[rank] * scale), 1, NamespaceGroup.MAX_NAMESPACE_SIZE));
        return sizes;
    }
}
