package io.relaymem.server.health;

import java.util.ArrayDeque;
import java.util.HashMap;
import java.util.Map;
import java.util.function.ToIntFunction;

/**
 * Concludes that this node's own network loses packets if its connections to most peers do. One lossy follower shows on one
 * connection only.
 */
final class PacketLossDetector {
    /** About two seconds. */
    private static final int WINDOW_SAMPLE_COUNT = 20;

    /** One burst of losses, as when a link flaps, falls into fewer intervals between samples. */
    private static final int MIN_LOSSY_INTERVAL_COUNT = 3;

    private static final double MIN_LOSS_SHARE = 0.003;

    /** The latest samples of each connection. */
    private final Map<Object, ArrayDeque<TcpStatistics>> samplesByConnection = new HashMap<>();

    /** {@code statisticsByConnection} has one connection for each connected peer, under a key that lasts as long as it. */
    void addSamples(Map<?, TcpStatistics> statisticsByConnection) {
        samplesByConnection.keySet().retainAll(statisticsByConnection.keySet());
        statisticsByConnection.forEach((connection, statistics) -> {
            ArrayDeque<TcpStatistics> samples =
                    samplesByConnection.computeIfAbsent(connection, _ -> new ArrayDeque<>());
            samples.addLast(statistics);
            if (samples.size() > WINDOW_SAMPLE_COUNT) {
                samples.removeFirst();
            }
        });
    }

    boolean isLosingPackets(int peerCount) {
        long lossyCount = samplesByConnection.values().stream()
                .filter(samples -> isLossy(samples, TcpStatistics::lostCount, TcpStatistics::sentCount)
                        || isLossy(samples, TcpStatistics::outOfOrderCount, TcpStatistics::receivedCount))
                .count();
        return lossyCount >= 2 && 2 * lossyCount > peerCount;
    }

    private static boolean isLossy(
            ArrayDeque<TcpStatistics> samples,
            ToIntFunction<TcpStatistics> lossCounter,
            ToIntFunction<TcpStatistics> segmentCounter) {
        TcpStatistics window = samples.getLast().subtract(samples.getFirst());
        int lossyIntervalCount = 0;
        TcpStatistics previous = samples.getFirst();
        for (TcpStatistics sample : samples) {
            lossyIntervalCount += lossCounter.applyAsInt(sample.subtract(previous)) > 0 ? 1 : 0;
            previous = sample;
        }
        return lossyIntervalCount >= MIN_LOSSY_INTERVAL_COUNT
                && lossCounter.applyAsInt(window)
                        >= Math.max(MIN_LOSSY_INTERVAL_COUNT, MIN_LOSS_SHARE * segmentCounter.applyAsInt(window));
    }
}
