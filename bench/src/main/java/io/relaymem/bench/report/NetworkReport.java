package io.relaymem.bench.report;

import io.relaymem.bench.measure.LatencySummary;
import io.relaymem.bench.measure.RoundTripSummary;
import java.util.Locale;
import org.jspecify.annotations.Nullable;

/** The measured round trip, and the run's latencies as multiples of its median. */
public record NetworkReport(
        RoundTripSummary roundTrip,
        @Nullable Multiples recallRoundTrips,
        @Nullable Multiples writeRoundTrips) {
    /** Latency percentiles in round trips. */
    public record Multiples(double p50, double p99, double p999) {}

    static NetworkReport convertLatencies(RoundTripSummary roundTrip, IntervalReport total) {
        return new NetworkReport(
                roundTrip,
                divideLatencies(total.recalls(), roundTrip.p50Ms()),
                divideLatencies(total.writes(), roundTrip.p50Ms()));
    }

    private static @Nullable Multiples divideLatencies(@Nullable LatencySummary latencies, double roundTripMs) {
        return latencies == null
                ? null
                : new Multiples(
                        latencies.p50Ms() / roundTripMs,
                        latencies.p99Ms() / roundTripMs,
                        latencies.p999Ms() / roundTripMs);
    }

    String formatText() {
        return String.format(Locale.ROOT, "Round trip: p50 %.3f ms, p99 %.3f ms", roundTrip.p50Ms(), roundTrip.p99Ms())
                + formatMultiples("recalls", recallRoundTrips)
                + formatMultiples("writes", writeRoundTrips);
    }

    private static String formatMultiples(String label, @Nullable Multiples multiples) {
        return multiples == null
                ? ""
                : String.format(
                        Locale.ROOT,
                        "%n    %s in round trips: p50 %.2f, p99 %.2f, p99.9 %.2f",
                        label,
                        multiples.p50,
                        multiples.p99,
                        multiples.p999);
    }
}
