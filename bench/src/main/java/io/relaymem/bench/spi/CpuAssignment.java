package io.relaymem.bench.spi;

import io.relaymem.cluster.process.CpuSet;
import java.util.List;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** The division of the machine's CPUs among the processes of a benchmark. The rule is the same for every target. */
public record CpuAssignment(List<CpuSet> nodes, CpuSet generator, CpuSet forwarder) {
    public static final CpuAssignment SHARED = new CpuAssignment(List.of(), CpuSet.UNRESTRICTED, CpuSet.UNRESTRICTED);

    private static final int NODE_COUNT = 5;
    private static final int DELAYED_SHARE_COUNT = 8;
    private static final int MAX_FORWARDER_COUNT = 6;

    /**
     * Gives each node {@code cpusPerNode} CPUs, by default a sixth of {@code available}, and the generator the rest. If
     * the network is {@code delayed}, the default is an eighth, and its forwarder gets half of the rest. With 0 CPUs per node, all are shared.
     * The generator has the last CPU, which often handles the disk's interrupts. See journal/fleet-share-tail.md.
     */
    public static CpuAssignment divideCpus(CpuSet available, @Nullable Integer cpusPerNode, boolean delayed) {
        int totalCount = available.getCpuCount();
        int sixth = totalCount / (NODE_COUNT + 1);
        int defaultCount = delayed && sixth > 0 ? Math.max(1, totalCount / DELAYED_SHARE_COUNT) : sixth;
        int nodeCpuCount = cpusPerNode == null ? defaultCount : cpusPerNode;
        if (nodeCpuCount == 0) {
            return SHARED;
        }
        int forwarderStart = NODE_COUNT * nodeCpuCount;
        int generatorStart =
                forwarderStart + (delayed ? Math.min((totalCount - forwarderStart) / 2, MAX_FORWARDER_COUNT) : 0);
        return new CpuAssignment(
                IntStream.range(0, NODE_COUNT)
                        .mapToObj(index -> available.selectRange(index * nodeCpuCount, (index + 1) * nodeCpuCount))
                        .toList(),
                available.selectRange(generatorStart, totalCount),
                available.selectRange(forwarderStart, generatorStart));
    }

    /** Returns the most CPUs per node that leave one for the generator. */
    public static int computeMaxCpusPerNode(CpuSet available) {
        return (available.getCpuCount() - 1) / NODE_COUNT;
    }

    public CpuSet getNodeCpus(int nodeIndex) {
        return nodes.isEmpty() ? CpuSet.UNRESTRICTED : nodes.get(nodeIndex);
    }
}
