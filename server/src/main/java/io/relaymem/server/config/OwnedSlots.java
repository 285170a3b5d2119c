package io.relaymem.server.config;

import io.relaymem.config.NodeConfig;
import io.relaymem.config.SlotRange;
import io.relaymem.engine.move.SlotTable;

/** The slots of a cluster: those of its configuration until it has a replicated {@link SlotTable}. */
public final class OwnedSlots {
    private OwnedSlots() {}

    /** Returns the slots in the form of {@link SlotRange#formatSlots}. */
    public static String formatSlots(NodeConfig config, SlotTable table) {
        return SlotRange.formatSlots(
                table.isInitialized() ? SlotRange.fromBitSet(table.getOwnedSlots()) : config.listSlots());
    }
}
