package io.relaymem.admin.local;

import io.relaymem.config.SlotRange;
import java.util.List;

/**
 * The name and the slots of one cluster of a fleet.
 *
 * @param clusterCount the number of clusters in the fleet
 */
public record FleetShare(String clusterName, List<SlotRange> slots, int clusterCount) {
    /** Returns the share of the cluster at {@code index} in a fleet that divides the slots evenly. */
    public static FleetShare createShare(int index, int clusterCount) {
        return new FleetShare("c" + (index + 1), List.of(SlotRange.divideSlots(index, clusterCount)), clusterCount);
    }
}
