package io.relaymem.consensus.snapshot;

import io.relaymem.consensus.config.ReplicaConfig;

/**
 * Gives each node one turn per interval, evenly spaced by the wall clock, so that restarts do not bring the nodes' turns
 * together. A wrong clock only moves a turn.
 */
record Turns(long intervalMs, ReplicaConfig config) {
    /** Returns whether a turn of this node lies between the two times. With an interval of 0, one always does. */
    boolean hasTurnBetween(long firstMs, long secondMs) {
        return intervalMs == 0 || getTurnNumber(firstMs) != getTurnNumber(secondMs);
    }

    private long getTurnNumber(long wallClockMs) {
        return Math.floorDiv(wallClockMs - intervalMs * config.nodeId() / config.nodeCount(), intervalMs);
    }
}
