package io.relaymem.simulator.network;

import io.relaymem.simulator.event.EventQueue;
import java.util.Map;

/**
 * The behaviour of every link. Rates are per 1,000 packets.
 *
 * @param reorderRate packets that take about {@code reorderNanos}, so that later ones overtake them
 * @param lateRates by message type, packets that are kept for {@link Network#deliverLatePackets}
 * @param blockedLateRate packets on a blocked link that are kept in the same way, instead of being lost
 */
public record NetworkFaults(
        long latencyNanos,
        int lossRate,
        int duplicateRate,
        int reorderRate,
        long reorderNanos,
        Map<Class<?>, Integer> lateRates,
        int blockedLateRate) {
    /** Ordered, reliable links. */
    public static final NetworkFaults NONE = new NetworkFaults(100 * EventQueue.MICROSECOND, 0, 0, 0, 0, Map.of(), 0);
}
