package io.relaymem.cluster;

import java.nio.file.Path;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * How this process starts and restarts the nodes of a cluster. Unlike {@link ClusterOptions}, it is not stored.
 *
 * @param launcher the absolute path of another build's {@code relaymem} script, or null for this process's classes
 * @param nodeCpus the CPUs of each node, from node 1; empty if the nodes share all CPUs
 */
public record LaunchOptions(@Nullable Path launcher, List<CpuSet> nodeCpus) {
    public static final LaunchOptions DEFAULTS = new LaunchOptions(null, List.of());

    CpuSet getCpus(int nodeId) {
        return nodeCpus.isEmpty() ? CpuSet.UNRESTRICTED : nodeCpus.get(nodeId - 1);
    }
}
