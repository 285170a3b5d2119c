package io.relaymem.bench.spi;

import io.relaymem.api.HashSlots;
import io.relaymem.config.FleetCluster;
import io.relaymem.config.FleetMap;
import java.util.List;
import java.util.function.ToIntFunction;

/**
 * How a target of several clusters divides the namespaces.
 *
 * @param clusterIndexFunction maps a namespace to the index of its cluster in {@code clusterNames}
 */
public record Sharding(List<String> clusterNames, ToIntFunction<byte[]> clusterIndexFunction) {
    public static Sharding ofMap(FleetMap map) {
        short[] clusterIndexBySlot = map.buildSlotTable();
        return new Sharding(
                map.clusters().stream().map(FleetCluster::name).toList(),
                namespace -> clusterIndexBySlot[HashSlots.computeSlot(namespace)]);
    }
}
