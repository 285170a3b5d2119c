package io.relaymem.bench.spi;

import java.net.InetSocketAddress;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The settings of one driver.
 *
 * @param connectionCount the driver's share of the connections
 * @param pipelineDepth the maximum number of unanswered requests on one connection
 * @param probes whether relaymem's Java client may confirm recalls by probes
 * @param zoneIndex the simulated zone of the driver's clients, or {@link #NO_ZONE}
 * @param shared whether the drivers of all threads use one instance of a thread-safe client
 */
public record DriverOptions(int connectionCount, int pipelineDepth, boolean probes, int zoneIndex, boolean shared) {
    public static final int NO_ZONE = -1;

    public DriverOptions(int connectionCount, int pipelineDepth, boolean probes) {
        this(connectionCount, pipelineDepth, probes, NO_ZONE, /* shared= */ false);
    }

    /** Returns null for {@link #NO_ZONE}. */
    public @Nullable ClientZone findZone(List<InetSocketAddress> allNodes) {
        return zoneIndex == NO_ZONE ? null : ClientZone.ofSimulatedZone(zoneIndex, allNodes);
    }
}
