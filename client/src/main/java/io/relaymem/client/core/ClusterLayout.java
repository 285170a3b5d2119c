package io.relaymem.client.core;

import io.relaymem.api.HashSlots;
import java.net.InetSocketAddress;
import java.util.List;

/** One cluster of a fleet: its nodes, the presumed leader first, and the hash slots that it owns. */
public record ClusterLayout(List<InetSocketAddress> nodes, List<SlotRange> slots) {
    /** An inclusive range of hash slots. */
    public record SlotRange(int first, int last) {}

    /** Returns the layout of a cluster that owns every slot. */
    public static ClusterLayout ofAllSlots(List<InetSocketAddress> nodes) {
        return new ClusterLayout(nodes, List.of(new SlotRange(0, HashSlots.SLOT_COUNT - 1)));
    }
}
