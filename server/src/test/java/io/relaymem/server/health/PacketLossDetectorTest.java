package io.relaymem.server.health;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Map;
import java.util.function.IntFunction;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class PacketLossDetectorTest {
    private static final TcpStatistics LOSSLESS = new TcpStatistics(0, 0, 0, 0);

    private final PacketLossDetector detector = new PacketLossDetector();

    @ParameterizedTest
    @CsvSource({"4, 4, true", "4, 3, true", "4, 2, false", "2, 2, true", "2, 1, false", "1, 1, false"})
    void mostPeersConnectionsMustLosePackets(int peerCount, int lossyCount, boolean expected) {
        addSamples(peerCount, lossyCount, step -> new TcpStatistics(100 * step, step, 100 * step, 0));

        assertThat(detector.isLosingPackets(peerCount)).isEqualTo(expected);
    }

    @Test
    void lossOfReceivedPacketsCountsAlsoWhenTheCountersWrapAround() {
        addSamples(4, 4, step -> new TcpStatistics(0, 0, Integer.MAX_VALUE + 100 * (step - 25), step));

        assertThat(detector.isLosingPackets(4)).isTrue();
    }

    @Test
    void rareLossesAtAHighRateDoNotCount() {
        addSamples(4, 4, step -> new TcpStatistics(10_000 * step, 5 * step, 10_000 * step, 5 * step));

        assertThat(detector.isLosingPackets(4)).isFalse();
    }

    @Test
    void oneBurstOfLossesDoesNotCount() {
        addSamples(4, 4, step -> new TcpStatistics(100 * step, step < 25 ? 0 : 200, 100 * step, 0));

        assertThat(detector.isLosingPackets(4)).isFalse();
    }

    @Test
    void earlierLossesExpire() {
        addSamples(4, 4, step -> new TcpStatistics(100 * step, 10 * Math.min(step, 10), 100 * step, 0));

        assertThat(detector.isLosingPackets(4)).isFalse();
    }

    private void addSamples(int peerCount, int lossyCount, IntFunction<TcpStatistics> lossyStatistics) {
        for (int step = 0; step < 30; step++) {
            TcpStatistics lossy = lossyStatistics.apply(step);
            Map<Integer, TcpStatistics> statistics = IntStream.range(0, peerCount)
                    .boxed()
                    .collect(Collectors.toMap(peer -> peer, peer -> peer < lossyCount ? lossy : LOSSLESS));
            detector.addSamples(statistics);
        }
    }
}
