package io.relaymem.config;

import java.nio.file.Path;
import java.util.List;

/**
 * The part of a node's configuration that makes its cluster one of a fleet.
 *
 * @param file the fleet file, which has the slots and addresses of the other clusters
 * @param slots the slots of this node's cluster. They are repeated here, so that an edit of the fleet file cannot
 *     assign a slot to a cluster that lacks its memories.
 */
public record FleetMembership(Path file, List<SlotRange> slots) {
    public FleetMembership {
        ConfigChecks.requireValue("file", file);
        ConfigChecks.requireValue("slots", slots);
        slots = List.copyOf(slots);
    }

    /** Returns this membership with a relative {@code file} resolved against {@code directory}. */
    public FleetMembership resolvePaths(Path directory) {
        return new FleetMembership(directory.resolve(file), slots);
    }
}
