package io.relaymem.cluster.delay;

/**
 * The IP packets of a {@link DelayedNetwork}, acknowledgements included.
 *
 * @param clientCount those from or to the clients' addresses of {@link ZoneAddresses}
 */
public record PacketCounts(long totalCount, long clientCount, long crossZoneCount, long crossZoneBytes) {
    public static final PacketCounts ZERO = new PacketCounts(0, 0, 0, 0);

    public PacketCounts subtractCounts(PacketCounts earlier) {
        return new PacketCounts(
                totalCount - earlier.totalCount,
                clientCount - earlier.clientCount,
                crossZoneCount - earlier.crossZoneCount,
                crossZoneBytes - earlier.crossZoneBytes);
    }
}
