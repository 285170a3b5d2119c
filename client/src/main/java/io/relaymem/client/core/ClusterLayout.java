package io.relaymem.client.core;

import io.relaymem.api.HashSlots;
import java.net.InetSocketAddress;
import java.util.BitSet;
import java.util.List;

/**
 * One cluster of a fleet: its nodes, the presumed leader first, and the hash slots that it owns.
 *
 * @param key identifies the cluster within its fleet, while its nodes and slots change
 */
public record ClusterLayout(String key, List<InetSocketAddress> nodes, List<SlotRange> slots) {
    /** An inclusive range of hash slots. */
    public record SlotRange(int first, int last) {
        public static BitSet toBitSet(List<SlotRange> ranges) {
            BitSet slots = new BitSet(HashSlots.SLOT_COUNT);
            ranges.forEach(range -> slots.set(range.first, range.last + 1));
            return slots;
        }
    }

    /** Returns the layout of a cluster that owns every slot. */
    public static ClusterLayout ofAllSlots(List<InetSocketAddress> nodes) {
        return new ClusterLayout("", nodes, List.of(new SlotRange(0, HashSlots.SLOT_COUNT - 1)));
    }

    /** Returns the owner of {@code slot}, or the first of {@code clusters} if none lists it. */
    public static ClusterLayout findOwner(List<ClusterLayout> clusters, int slot) {
        return clusters.stream()
                .filter(cluster -> cluster.slots.stream().anyMatch(range -> range.first <= slot && slot <= range.last))
                .findAny()
                .orElse(clusters.getFirst());
    }
}
