package io.relaymem.client.core;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.DoubleSummaryStatistics;
import java.util.List;
import java.util.SplittableRandom;
import java.util.function.DoubleUnaryOperator;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** 200 clients decide at once. The latencies in ms depend on the share of all recalls that took the alternative. */
class TrafficSplitTest {
    private static final int CLIENT_COUNT = 200;
    private static final int RECALL_COUNT = 1_500;

    private final SplittableRandom random = new SplittableRandom(1);

    private static List<TrafficSplit> createClients(Supplier<TrafficSplit> factory) {
        return Stream.generate(factory).limit(CLIENT_COUNT).toList();
    }

    /** Returns the alternative's shares in the second half of the run. */
    private DoubleSummaryStatistics runClients(
            List<TrafficSplit> clients, DoubleUnaryOperator defaultLatency, DoubleUnaryOperator alternativeLatency) {
        DoubleSummaryStatistics shares = new DoubleSummaryStatistics();
        double share = 0;
        for (int step = 0; step < RECALL_COUNT; step++) {
            int alternativeCount = 0;
            for (TrafficSplit client : clients) {
                boolean isAlternative = client.drawAlternative();
                double latencyMs = (isAlternative ? alternativeLatency : defaultLatency).applyAsDouble(share);
                client.recordLatency(isAlternative, (long) (1e6 * latencyMs * Math.exp(0.2 * random.nextGaussian())));
                client.updateTrial(/* mayGain= */ true);
                alternativeCount += isAlternative ? 1 : 0;
            }
            share += ((double) alternativeCount / CLIENT_COUNT - share) / 8;
            if (step >= RECALL_COUNT / 2) {
                shares.accept(share);
            }
        }
        return shares;
    }

    @Test
    void probesWinOnADistantNetworkAndLoseWhenTheyGainLittle() {
        List<TrafficSplit> clients = createClients(TrafficSplit::forProbes);

        assertThat(runClients(clients, _ -> 20, _ -> 10).getMin()).isGreaterThan(0.98);

        runClients(clients, _ -> 20, _ -> 19);
        assertThat(runClients(clients, _ -> 20, _ -> 19).getMax()).isLessThan(0.1);
    }

    @Test
    void probesThatSlowBothPathsStayAMinorityAndDoNotOscillate() {
        // Probes are always the faster path, but with all clients on them both take over 60 ms. They are
        // faster by a quarter up to a share of 0.26.
        DoubleSummaryStatistics shares = runClients(
                createClients(TrafficSplit::forProbes),
                share -> 4 + 60 * share * share,
                share -> 2 + 60 * share * share);

        assertThat(shares.getMax()).isLessThan(0.35);
        assertThat(shares.getMax() - shares.getMin()).isLessThan(0.1);
    }

    @Test
    void aBusyNodeGivesUpRecallsUntilItIsAsFastAsTheOther() {
        DoubleSummaryStatistics shares = runClients(
                createClients(TrafficSplit::forOtherNodes),
                share -> 1 / Math.max(0.01, 1 - 1.2 * (1 - share)),
                share -> 1 / Math.max(0.01, 1 - 1.2 * share));

        assertThat(shares.getMin()).isGreaterThan(0.35);
        assertThat(shares.getMax()).isLessThan(0.6);
    }
}
