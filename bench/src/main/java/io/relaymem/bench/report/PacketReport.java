package io.relaymem.bench.report;

import io.relaymem.bench.delay.PacketCounts;
import java.util.Locale;
import org.jspecify.annotations.Nullable;

/**
 * The packets of a run in a delayed network, per successful request.
 *
 * @param latePercent the packets that the network delayed by over {@link PacketCounts#MAX_ERROR} too much
 * @param zones null if the network has no zones
 */
public record PacketReport(
        double packetsPerRequest,
        double latePercent,
        @Nullable ZoneFigures zones) {
    /** The figures that need the addresses of a network with zones. */
    public record ZoneFigures(
            double clientPacketsPerRequest, double crossZonePacketsPerRequest, double crossZoneBytesPerRequest) {}

    static PacketReport divideCounts(PacketCounts counts, double requestCount, boolean hasZones) {
        ZoneFigures zones = new ZoneFigures(
                (double) counts.clientCount() / requestCount,
                (double) counts.crossZoneCount() / requestCount,
                (double) counts.crossZoneBytes() / requestCount);
        return new PacketReport(
                (double) counts.totalCount() / requestCount,
                100.0 * counts.lateCount() / counts.totalCount(),
                hasZones ? zones : null);
    }

    String formatText() {
        String total = String.format(Locale.ROOT, "Packets per request: %.2f in all", packetsPerRequest);
        String error = String.format(
                Locale.ROOT,
                "%n    delayed by over %.1f ms too much: %.2f%%",
                PacketCounts.MAX_ERROR.toNanos() / 1e6,
                latePercent);
        return zones == null
                ? total + error
                : total
                        + String.format(
                                Locale.ROOT,
                                ", %.2f at the client, %.2f with %,.0f bytes between zones",
                                zones.clientPacketsPerRequest,
                                zones.crossZonePacketsPerRequest,
                                zones.crossZoneBytesPerRequest)
                        + error;
    }
}
