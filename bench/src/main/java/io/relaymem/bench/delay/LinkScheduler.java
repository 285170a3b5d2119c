package io.relaymem.bench.delay;

import java.time.Duration;
import java.util.concurrent.atomic.AtomicLongArray;

/** Computes the times of packets under a {@link NetworkModel}. All forwarder threads share one instance. */
final class LinkScheduler {
    private final long[][] delayNanos;
    private final long nodeCostNanos;
    private final long clientCostNanos;

    /** A link handles one packet at a time, in either direction. */
    private final AtomicLongArray linkFreeNanos = new AtomicLongArray(ZoneAddresses.LINK_COUNT);

    LinkScheduler(NetworkModel model) {
        delayNanos = model.roundTrips().stream()
                .map(row -> row.stream()
                        .mapToLong(Duration::toNanos)
                        .map(nanos -> nanos / 2)
                        .toArray())
                .toArray(long[][]::new);
        nodeCostNanos = model.nodePacketCost().toNanos();
        clientCostNanos = model.clientPacketCost().toNanos();
    }

    long getDelayNanos(int source, int destination) {
        return delayNanos[getZoneIndex(source)][getZoneIndex(destination)];
    }

    int getZoneIndex(int address) {
        return ZoneAddresses.getZoneIndex(address, delayNanos.length);
    }

    /** Queues a packet on the link of {@code address} at the non-negative {@code nowNanos}, and returns when it has passed. */
    long reserveLink(int address, long nowNanos) {
        long costNanos =
                ZoneAddresses.isClient(address) ? clientCostNanos : ZoneAddresses.isNode(address) ? nodeCostNanos : 0;
        if (costNanos == 0) {
            return nowNanos;
        }
        int link = ZoneAddresses.getLinkIndex(address);
        while (true) {
            long freeNanos = linkFreeNanos.get(link);
            long passedNanos = Math.max(freeNanos, nowNanos) + costNanos;
            if (linkFreeNanos.compareAndSet(link, freeNanos, passedNanos)) {
                return passedNanos;
            }
        }
    }
}
