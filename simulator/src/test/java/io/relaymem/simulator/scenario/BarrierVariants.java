package io.relaymem.simulator.scenario;

import io.relaymem.simulator.cluster.ClusterSettings;
import io.relaymem.simulator.script.Script;
import java.util.List;
import org.junit.jupiter.api.Test;

/** Prints the latency and cost of each barrier variant in simulated time: {@code -Dtest=BarrierVariants}. */
class BarrierVariants {
    private static final int REQUEST_COUNT = 8_000;

    @Test
    void printComparison() {
        for (int[] point : new int[][] {{10_000, 3_500}, {2_000, 35_000}, {0, 3_500}, {0, 100_000}}) {
            for (String variant : List.of(
                    "maxRounds=1 minInterval=0 roundsPerRoundTrip=9999 maxFastRoundTrip=-1 noLeaderCommit=true",
                    "maxRounds=1 minInterval=0 roundsPerRoundTrip=9999 maxFastRoundTrip=-1",
                    "maxFastRoundTrip=-1 noSharing=true noLeaderCommit=true",
                    "maxFastRoundTrip=-1 noSharing=true",
                    "maxFastRoundTrip=-1",
                    "maxFastRoundTrip=-1 roundsPerRoundTrip=5",
                    "maxFastRoundTrip=-1 minInterval=0 roundsPerRoundTrip=9999",
                    "maxFastRoundTrip=99999999")) {
                List<String[]> properties = List.of(variant.split(" ")).stream()
                        .map(pair -> pair.split("="))
                        .toList();
                properties.forEach(pair -> System.setProperty("relaymem." + pair[0], pair[1]));
                printVariant(variant, point[0] * 1_000L, point[1]);
                properties.forEach(pair -> System.clearProperty("relaymem." + pair[0]));
            }
        }
    }

    private static void printVariant(String variant, long delayNanos, int rate) {
        try (Script script = new Script(ClusterSettings.DEFAULT, 1)) {
            script.enterRaftPhase(1);
            OpenLoopLoad load = new OpenLoopLoad(script, delayNanos);
            long packetCount = script.getNetwork().packetCount;
            load.runRequests(1, rate, REQUEST_COUNT);
            double roundTripNanos = delayNanos + 200_000.0;
            System.out.printf(
                    "%d us %d/s: recall %.2f %.2f write %.2f %.2f messages %.2f packets %.2f polls %.2f %s%n",
                    delayNanos / 1_000,
                    rate,
                    1 + OpenLoopLoad.getPercentile(load.recallNanos, 50) / roundTripNanos,
                    1 + OpenLoopLoad.getPercentile(load.recallNanos, 99) / roundTripNanos,
                    1 + OpenLoopLoad.getPercentile(load.writeNanos, 50) / roundTripNanos,
                    1 + OpenLoopLoad.getPercentile(load.writeNanos, 99) / roundTripNanos,
                    (double) load.barrierMessageCount / REQUEST_COUNT,
                    (double) (script.getNetwork().packetCount - packetCount) / REQUEST_COUNT,
                    (double) load.pollCount / REQUEST_COUNT,
                    variant);
        }
    }
}
