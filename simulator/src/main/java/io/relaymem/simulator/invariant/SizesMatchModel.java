package io.relaymem.simulator.invariant;

import io.relaymem.engine.EngineStatistics;
import io.relaymem.simulator.cluster.SimulatedNode;
import io.relaymem.simulator.model.MemoryModel;
import io.relaymem.simulator.model.Requests;
import java.util.HashMap;
import java.util.Map;

/**
 * A node counts the memories and namespaces that the model has at its index, and all nodes have the same logical bytes
 * there, however many expired memories each of them has freed.
 */
final class SizesMatchModel extends Invariant {
    private record Sizes(long memoryCount, long namespaceCount, long logicalBytes) {}

    private final MemoryModel model;
    private final Map<Long, Sizes> sizesByIndex = new HashMap<>();

    SizesMatchModel(MemoryModel model) {
        this.model = model;
    }

    @Override
    public void onPolled(SimulatedNode node) {
        if (node.getEngine().getPendingBytes() > 0) { // The partitions are at different indexes.
            return;
        }
        long index = node.getEngine().getAppliedIndex();
        EngineStatistics statistics = node.getEngine().getStatistics();
        Sizes actual = new Sizes(statistics.memoryCount(), statistics.namespaceCount(), statistics.logicalBytes());
        Sizes expected = sizesByIndex.computeIfAbsent(index, _ -> {
            long memoryCount = model.listNamespaces(index).stream()
                    .mapToLong(name -> model.answerRecall(Requests.createList(name, index), index)
                            .size())
                    .sum();
            return new Sizes(
                    memoryCount, model.listNamespaces(index).size(), memoryCount == 0 ? 0 : actual.logicalBytes);
        });
        if (!actual.equals(expected)) {
            throw createViolation(node + " has " + actual + " at index " + index + ", expected " + expected);
        }
    }
}
