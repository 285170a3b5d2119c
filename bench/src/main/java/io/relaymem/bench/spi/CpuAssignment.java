package io.relaymem.bench.spi;

import io.relaymem.cluster.CpuSet;
import java.util.List;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** The division of the machine's CPUs among the processes of a benchmark. The rule is the same for every target. */
public record CpuAssignment(List<CpuSet> nodes, CpuSet generator, CpuSet forwarder) {
    public static final CpuAssignment SHARED = new CpuAssignment(List.of(), CpuSet.UNRESTRICTED, CpuSet.UNRESTRICTED);

    private static final int NODE_COUNT = 5;
    private static final int MIN_GENERATOR_CPU_COUNT = 2;
    private static final int MAX_FORWARDER_COUNT = 4;

    /**
     * Gives each node {@code cpusPerNode} CPUs, by default a sixth of {@code available}, and the generator the rest. If
     * the network is {@code delayed}, its forwarder gets up to four of those. With 0 CPUs per node, all are shared.
     */
    public static CpuAssignment divideCpus(CpuSet available, @Nullable Integer cpusPerNode, boolean delayed) {
        int totalCount = available.getCpuCount();
        int nodeCpuCount = cpusPerNode == null ? totalCount / (NODE_COUNT + 1) : cpusPerNode;
        if (nodeCpuCount == 0) {
            return SHARED;
        }
        int generatorStart = NODE_COUNT * nodeCpuCount;
        int forwarderCount = delayed
                ? Math.clamp(totalCount - generatorStart - (long) MIN_GENERATOR_CPU_COUNT, 0, MAX_FORWARDER_COUNT)
                : 0;
        return new CpuAssignment(
                IntStream.range(0, NODE_COUNT)
                        .mapToObj(index -> available.selectRange(index * nodeCpuCount, (index + 1) * nodeCpuCount))
                        .toList(),
                available.selectRange(generatorStart, totalCount - forwarderCount),
                available.selectRange(totalCount - forwarderCount, totalCount));
    }

    /** Returns the most CPUs per node that leave one for the generator. */
    public static int computeMaxCpusPerNode(CpuSet available) {
        return (available.getCpuCount() - 1) / NODE_COUNT;
    }

    public CpuSet getNodeCpus(int nodeIndex) {
        return nodes.isEmpty() ? CpuSet.UNRESTRICTED : nodes.get(nodeIndex);
    }
}
