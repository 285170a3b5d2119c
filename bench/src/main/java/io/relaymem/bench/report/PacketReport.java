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
    /** {@code resultsInClientZone} is the fraction of the successful recalls that a node of the client's zone answered. */
    public record ZoneFigures(
            double clientPacketsPerRequest,
            double crossZonePacketsPerRequest,
            double crossZoneBytesPerRequest,
            double resultsInClientZone) {}

    static PacketReport divideCounts(PacketCounts counts, double requestCount, @Nullable Double resultsInClientZone) {
        return new PacketReport(
                (double) counts.totalCount() / requestCount,
                resultsInClientZone == null
                        ? null
                        : new ZoneFigures(
                                (double) counts.clientCount() / requestCount,
                                (double) counts.crossZoneCount() / requestCount,
                                (double) counts.crossZoneBytes() / requestCount,
                                resultsInClientZone));
    }

    String formatText() {
        String total = String.format(Locale.ROOT, "Packets per request: %.2f in all", packetsPerRequest);
        return zones == null
                ? total
                : total
                        + String.format(
                                Locale.ROOT,
                                ", %.2f at the client, %.2f with %,.0f bytes between zones; %.1f%% of the recall results stayed in the client's zone",
                                zones.clientPacketsPerRequest,
                                zones.crossZonePacketsPerRequest,
                                zones.crossZoneBytesPerRequest,
                                100 * zones.resultsInClientZone);
    }
}
