package io.relaymem.simulator.invariant;

import io.relaymem.simulator.cluster.AppliedEntry;
import io.relaymem.simulator.cluster.NodeClock;
import io.relaymem.simulator.cluster.SimulatedCluster;
import io.relaymem.simulator.cluster.SimulatedNode;
import io.relaymem.simulator.event.EventQueue;
import io.relaymem.simulator.network.NodeMasks;
import java.time.Duration;

/** A single wall clock that is far ahead does not move the history's time, which would expire memories and request ids. */
final class OneWrongClockIsHarmless extends Invariant {
    private static final long TOLERANCE_MS = Duration.ofMinutes(5).toMillis();

    private final SimulatedCluster cluster;
    private final EventQueue events;
    private int wrongClockMask;

    /** The cluster that made the backup was checked too, so several of its clocks were wrong. */
    private boolean isBackupFarAhead;

    OneWrongClockIsHarmless(SimulatedCluster cluster) {
        this.cluster = cluster;
        this.events = cluster.getEvents();
    }

    @Override
    public void onPolled(SimulatedNode node) {
        if (isFarAhead(node.getClock().getWallClockMs())) {
            wrongClockMask |= NodeMasks.toMask(node.getId());
        }
    }

    @Override
    public void onCommitted(AppliedEntry entry) {
        isBackupFarAhead |= cluster.isFromBackup(entry) && isFarAhead(entry.timestampMs());
        if (!isBackupFarAhead && Integer.bitCount(wrongClockMask) <= 1 && isFarAhead(entry.timestampMs())) {
            throw createViolation(entry + " is far ahead of the true time " + NodeClock.getTrueWallClockMs(events));
        }
    }

    private boolean isFarAhead(long timeMs) {
        return timeMs - NodeClock.getTrueWallClockMs(events) > TOLERANCE_MS;
    }
}
