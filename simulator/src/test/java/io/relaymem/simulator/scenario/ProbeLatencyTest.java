package io.relaymem.simulator.scenario;

import static io.relaymem.simulator.event.EventQueue.MILLISECOND;
import static io.relaymem.simulator.scenario.OpenLoopLoad.getPercentile;
import static org.assertj.core.api.Assertions.assertThat;

import io.relaymem.consensus.config.LogLimits;
import io.relaymem.simulator.cluster.ClusterSettings;
import io.relaymem.simulator.network.NetworkFaults;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** The round trips of probed recalls in simulated time, while the hottest namespaces nearly always have a pending write. */
class ProbeLatencyTest extends Scenario {
    @ParameterizedTest
    @CsvSource(textBlock = """
            10,  3500, true,  false, 1.02
            10,  3500, false, false, 1.65
            10,  3500, false, true,  1.50
             2, 35000, true,  false, 1.10
             2, 35000, false, false, 1.85
            """)
    void recallsNeedNoPeerMessageAndFewRoundTrips(
            int roundTripMs, int requestsPerSecond, boolean prefersLeader, boolean repeats, double maxP99RoundTrips) {
        useSettings(ClusterSettings.DEFAULT.withLogLimits(LogLimits.DEFAULT));
        script.enterRaftPhase(A);
        long roundTripNanos = roundTripMs * MILLISECOND;
        long linkLatencyNanos = NetworkFaults.NONE.latencyNanos();
        long addedNanos = roundTripNanos - 2 * linkLatencyNanos;
        OpenLoopLoad load = new OpenLoopLoad(script, addedNanos);
        ProbedLoad clients = new ProbedLoad(
                script.getCluster(), A, addedNanos, linkLatencyNanos, new ProbedLoad.Policy(prefersLeader, repeats, 2));

        load.runRequests(A, requestsPerSecond, 3_000, clients::submitRecall);

        assertThat(getPercentile(load.recallNanos, 50) / (double) roundTripNanos)
                .isLessThan(1.05);
        assertThat(getPercentile(load.recallNanos, 99) / (double) roundTripNanos)
                .isLessThan(maxP99RoundTrips);
        assertThat(load.barrierMessageCount).isZero();
    }
}
