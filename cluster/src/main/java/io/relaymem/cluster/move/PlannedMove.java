package io.relaymem.cluster.move;

import io.relaymem.config.SlotRange;
import java.util.BitSet;
import java.util.List;

/**
 * Slots that should change their cluster.
 *
 * @param requests their requests in the last minute
 */
public record PlannedMove(String from, String to, List<SlotRange> slots, long bytes, long requests) {
    static PlannedMove of(String from, String to, BitSet slots, FleetLoad load) {
        return new PlannedMove(from, to, SlotRange.fromBitSet(slots), load.sumBytes(slots), load.sumRequests(slots));
    }

    public String formatText() {
        return "%s to %s: slots %s (%.1f MiB, %d requests/s)"
                .formatted(from, to, SlotRange.formatSlots(slots), bytes / (double) (1 << 20), requests / 60);
    }
}
