package io.relaymem.bench.delay;

import java.time.Duration;

/**
 * The IP packets of a {@link DelayedNetwork}, acknowledgements included.
 *
 * @param clientCount those from or to the clients' addresses of {@link ZoneAddresses}
 * @param lateCount those that the forwarder may have delayed by over {@link #MAX_ERROR} more than its model says
 */
public record PacketCounts(
        long totalCount, long clientCount, long crossZoneCount, long crossZoneBytes, long lateCount) {
    public static final Duration MAX_ERROR = Duration.ofNanos(500_000);
    public static final PacketCounts ZERO = new PacketCounts(0, 0, 0, 0, 0);

    public PacketCounts subtractCounts(PacketCounts earlier) {
        return new PacketCounts(
                totalCount - earlier.totalCount,
                clientCount - earlier.clientCount,
                crossZoneCount - earlier.crossZoneCount,
                crossZoneBytes - earlier.crossZoneBytes,
                lateCount - earlier.lateCount);
    }
}
