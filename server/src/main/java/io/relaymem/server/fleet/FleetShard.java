package io.relaymem.server.fleet;

import io.relaymem.config.FleetNode;
import io.relaymem.config.SlotRange;
import java.util.Comparator;
import java.util.List;

/**
 * A cluster as redirects and topology replies present it.
 *
 * @param masterId the node to which clients are sent: the leader or, without one, a node that answers
 */
public record FleetShard(
        String name, List<SlotRange> slots, List<FleetNode> nodes, int masterId, long epoch, int unavailableNodeMask) {
    /**
     * Clients fail if a slot has no master, so that node always counts as available. All nodes do if the mask leaves no
     * majority: its source may be the one that is cut off, and clients forget the addresses that a reply omits.
     */
    public boolean isAvailable(FleetNode node) {
        return node.id() == masterId
                || (unavailableNodeMask & (1 << node.id())) == 0
                || 2 * Integer.bitCount(unavailableNodeMask) > nodes.size();
    }

    FleetShard withSlots(List<SlotRange> newSlots) {
        return new FleetShard(name, newSlots, nodes, masterId, epoch, unavailableNodeMask);
    }

    public FleetNode getMaster() {
        return nodes.get(masterId - 1);
    }

    public List<FleetNode> listNodesMasterFirst() {
        return nodes.stream()
                .sorted(Comparator.comparing(node -> node.id() != masterId))
                .toList();
    }

    public List<FleetNode> listAvailableNodesMasterFirst() {
        return listNodesMasterFirst().stream().filter(this::isAvailable).toList();
    }
}
