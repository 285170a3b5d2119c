package io.relaymem.cluster.process;

import io.relaymem.admin.local.ClusterOptions;
import io.relaymem.config.LoopSizing;
import java.nio.file.Path;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * How this process starts and restarts the nodes of a cluster. Unlike {@link ClusterOptions}, it is not stored.
 *
 * @param launcher the absolute path of another build's {@code relaymem} script, or null for this process's classes
 * @param nodeCpus the CPUs of each node, from node 1; empty if the nodes share all CPUs
 */
public record LaunchOptions(@Nullable Path launcher, List<CpuSet> nodeCpus) {
    public static final LaunchOptions DEFAULTS = new LaunchOptions(null, List.of());

    /** Returns the number of event loops of a node. */
    public int countLoops(ClusterOptions options, int nodeId) {
        return Objects.requireNonNullElse(
                options.ioThreadCount(), LoopSizing.chooseLoopCount(computeCpuShare(options, nodeId)));
    }

    /** Returns the number of CPUs for which a node is sized. On shared CPUs, the clients count as one more node. */
    int computeCpuShare(ClusterOptions options, int nodeId) {
        return nodeCpus.isEmpty()
                ? Math.max(1, Runtime.getRuntime().availableProcessors() / (options.countLocalNodes() + 1))
                : getCpus(nodeId).getCpuCount();
    }

    CpuSet getCpus(int nodeId) {
        return nodeCpus.isEmpty() ? CpuSet.UNRESTRICTED : nodeCpus.get(nodeId - 1);
    }
}
