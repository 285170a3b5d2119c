package io.relaymem.bench.spi;

import io.relaymem.cluster.delay.ZoneAddresses;
import java.net.InetSocketAddress;
import org.jspecify.annotations.Nullable;

/**
 * The settings of one driver.
 *
 * @param connectionCount the driver's share of the connections
 * @param pipelineDepth the maximum number of unanswered requests on one connection
 * @param probes whether relaymem's Java client may confirm recalls by probes
 * @param zoneIndex the simulated zone of the driver's clients, or {@link #NO_ZONE}
 */
public record DriverOptions(int connectionCount, int pipelineDepth, boolean probes, int zoneIndex) {
    public static final int NO_ZONE = -1;

    public DriverOptions(int connectionCount, int pipelineDepth, boolean probes) {
        this(connectionCount, pipelineDepth, probes, NO_ZONE);
    }

    /** Returns the name that the nodes give the zone {@code zoneIndex}. */
    public static String formatZone(int zoneIndex) {
        return Character.toString('a' + zoneIndex);
    }

    public @Nullable String findZone() {
        return zoneIndex == NO_ZONE ? null : formatZone(zoneIndex);
    }

    /** Returns the address to which the driver binds its sockets, or null for any. */
    public @Nullable InetSocketAddress findSourceAddress() {
        return zoneIndex == NO_ZONE ? null : new InetSocketAddress(ZoneAddresses.getClientAddress(zoneIndex), 0);
    }
}
