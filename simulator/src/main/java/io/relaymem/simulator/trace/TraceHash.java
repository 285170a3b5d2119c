package io.relaymem.simulator.trace;

import io.relaymem.simulator.cluster.AppliedEntry;
import io.relaymem.simulator.cluster.ClusterObserver;
import io.relaymem.simulator.cluster.SimulatedCluster;
import io.relaymem.simulator.cluster.SimulatedNode;
import io.relaymem.simulator.event.EventQueue;
import io.relaymem.simulator.network.Packet;

/** A hash of the time and content of every delivered message, poll and applied entry. Equal runs have equal hashes. */
public final class TraceHash implements ClusterObserver {
    private static final long MULTIPLIER = 0x9E3779B97F4A7C15L;

    private final EventQueue events;
    private long value;

    public TraceHash(SimulatedCluster cluster) {
        this.events = cluster.getEvents();
    }

    public long getValue() {
        return value;
    }

    @Override
    public void onDelivered(Packet packet) {
        addValue(packet.checksum());
    }

    @Override
    public void onPolled(SimulatedNode node) {
        addValue(node.getId());
    }

    @Override
    public void onApplied(SimulatedNode node, AppliedEntry entry) {
        addValue(entry.digest());
    }

    private void addValue(long content) {
        value = (Long.rotateLeft(value, 23) ^ content) * MULTIPLIER + events.getNowNanos();
    }
}
