package io.relaymem.server.fleet;

import io.relaymem.config.FleetCluster;
import io.relaymem.config.FleetMap;
import io.relaymem.config.SlotRange;
import io.relaymem.engine.move.SlotEntries;
import io.relaymem.engine.move.SlotEntry;
import io.relaymem.engine.move.SlotTable;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * The cluster to which one node sends the clients of each slot. Its own cluster's slots come from the slot table, once that is
 * initialized. For the others, the table's hints precede the fleet file: each names a later owner, so redirects form no cycle.
 */
final class SlotOwners {
    private final SlotEntries entries;
    private final FleetMap map;
    private final Map<String, BitSet> slotsByCluster = new HashMap<>();

    SlotOwners(String ownName, List<SlotRange> configuredSlots, SlotTable table, FleetMap map) {
        this.entries = table.entries();
        this.map = map;
        BitSet assigned =
                table.isInitialized() ? entries.selectSlots(SlotEntry::holdsData) : SlotRange.toBitSet(configuredSlots);
        slotsByCluster.put(ownName, (BitSet) assigned.clone());
        List<FleetCluster> others = map.clusters().stream()
                .filter(cluster -> !cluster.name().equals(ownName))
                .toList();
        for (FleetCluster cluster : others) {
            assignSlots(
                    cluster.name(),
                    entries.selectSlots(entry -> entry.owner().cluster().equals(cluster.name())),
                    assigned);
        }
        for (FleetCluster cluster : others) {
            assignSlots(cluster.name(), SlotRange.toBitSet(cluster.slots()), assigned);
        }
    }

    @SuppressWarnings("ReferenceEquality") // Both are immutable, and replaced when they change.
    boolean isDerivedFrom(SlotTable table, FleetMap otherMap) {
        return table.entries() == entries && otherMap == map;
    }

    /** Returns null if the fleet file names only this node's cluster, which no longer owns the slot. */
    @Nullable
    String findOwner(int slot) {
        for (Map.Entry<String, BitSet> entry : slotsByCluster.entrySet()) {
            if (entry.getValue().get(slot)) {
                return entry.getKey();
            }
        }
        return null;
    }

    List<SlotRange> listSlots(String cluster) {
        return SlotRange.fromBitSet(slotsByCluster.getOrDefault(cluster, new BitSet()));
    }

    private void assignSlots(String cluster, BitSet slots, BitSet assigned) {
        slots.andNot(assigned);
        assigned.or(slots);
        slotsByCluster.computeIfAbsent(cluster, _ -> new BitSet()).or(slots);
    }
}
