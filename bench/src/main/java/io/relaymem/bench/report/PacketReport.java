package io.relaymem.bench.report;

import io.relaymem.cluster.delay.PacketCounts;
import java.util.Locale;
import org.jspecify.annotations.Nullable;

/**
 * The packets of a run in a delayed network, per successful request.
 *
 * @param zones null if the network has no zones
 */
public record PacketReport(
        double packetsPerRequest, @Nullable ZoneFigures zones) {
    /** The figures that need the addresses of a network with zones. */
    public record ZoneFigures(
            double clientPacketsPerRequest, double crossZonePacketsPerRequest, double crossZoneBytesPerRequest) {}

    static PacketReport divideCounts(PacketCounts counts, double requestCount, boolean hasZones) {
        ZoneFigures zones = new ZoneFigures(
                (double) counts.clientCount() / requestCount,
                (double) counts.crossZoneCount() / requestCount,
                (double) counts.crossZoneBytes() / requestCount);
        return new PacketReport((double) counts.totalCount() / requestCount, hasZones ? zones : null);
    }

    String formatText() {
        String total = String.format(Locale.ROOT, "Packets per request: %.2f in all", packetsPerRequest);
        return zones == null
                ? total
                : total
                        + String.format(
                                Locale.ROOT,
                                ", %.2f at the client, %.2f with %,.0f bytes between zones",
                                zones.clientPacketsPerRequest,
                                zones.crossZonePacketsPerRequest,
                                zones.crossZoneBytesPerRequest);
    }
}
