package io.relaymem.bench.soak;

import io.relaymem.bench.BenchException;
import io.relaymem.cluster.LocalCluster;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;

/** Samples every node once a second, and keeps the highest values. */
final class PeakUsageSampler implements AutoCloseable {
    private final ScheduledExecutorService executor = Executors.newSingleThreadScheduledExecutor();
    private final Map<Integer, NodeUsage> peaksByNodeId = new ConcurrentSkipListMap<>();
    private final Future<?> sampling;

    PeakUsageSampler(LocalCluster cluster) {
        sampling = executor.scheduleAtFixedRate(
                () -> cluster.getNodes()
                        .forEach(node ->
                                peaksByNodeId.merge(node.id(), NodeUsage.sampleNode(node), NodeUsage::mergePeak)),
                0,
                1,
                TimeUnit.SECONDS);
    }

    /** Returns the peaks in the order of the node ids. */
    List<NodeUsage> getPeaks() {
        if (sampling.state() == Future.State.FAILED) {
            throw new BenchException("sampling the nodes failed: " + sampling.exceptionNow());
        }
        return List.copyOf(peaksByNodeId.values());
    }

    @Override
    public void close() {
        executor.shutdownNow();
    }
}
