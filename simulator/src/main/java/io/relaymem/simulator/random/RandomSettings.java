package io.relaymem.simulator.random;

import io.relaymem.api.cluster.SnapshotLimits;
import io.relaymem.consensus.config.LogLimits;
import io.relaymem.consensus.config.Timeouts;
import io.relaymem.consensus.message.Message;
import io.relaymem.engine.EngineOptions;
import io.relaymem.simulator.cluster.ClusterSettings;
import io.relaymem.simulator.event.EventQueue;
import io.relaymem.simulator.event.SeededRandom;
import io.relaymem.simulator.network.NetworkFaults;
import java.util.HashMap;
import java.util.Map;

/** Draws a cluster's size, timeouts and limits. The limits are so small that a few writes cause every kind of transfer. */
final class RandomSettings {
    private static final long HEARTBEAT_NANOS = 60 * EventQueue.MILLISECOND;

    private RandomSettings() {}

    static ClusterSettings drawSettings(SeededRandom random) {
        Timeouts timeouts = drawTimeouts(random);
        return drawSettings(random, timeouts, random.drawChoice(3, 5, 5, 5, 5, 5, 5, 5, 5, 7));
    }

    static ClusterSettings drawSettings(SeededRandom random, int nodeCount) {
        return drawSettings(random, drawTimeouts(random), nodeCount);
    }

    private static ClusterSettings drawSettings(SeededRandom random, Timeouts timeouts, int nodeCount) {
        return new ClusterSettings(
                nodeCount,
                timeouts,
                drawLogLimits(random),
                drawEngineOptions(random),
                2 * timeouts.holdNanos(),
                random.drawChoice(100, 1_000, 1_000, 5_000) * EventQueue.MICROSECOND,
                random.drawChoice(50, 500, 3_000) * EventQueue.MICROSECOND,
                random.drawChoice(0, 0, 200, 1_000) * EventQueue.MICROSECOND);
    }

    static NetworkFaults drawNetworkFaults(SeededRandom random) {
        Map<Class<?>, Integer> lateRates = new HashMap<>();
        int affectedTypeRate = random.drawChoice(0, 100, 400);
        for (Class<?> messageType : Message.class.getPermittedSubclasses()) {
            // A draw for each new type would change the run of every recorded seed.
            if (messageType != Message.TransferRequest.class && random.drawEvent(affectedTypeRate)) {
                lateRates.put(messageType, random.drawChoice(10, 50, 300));
            }
        }
        lateRates.put(Message.TransferRequest.class, lateRates.getOrDefault(Message.Resignation.class, 0));
        return new NetworkFaults(
                random.drawChoice(100, 100, 1_000, 5_000) * EventQueue.MICROSECOND,
                random.drawChoice(0, 0, 10, 80),
                random.drawChoice(0, 10, 50),
                random.drawChoice(0, 0, 20, 300),
                random.drawChoice(1, 10, 100) * EventQueue.MILLISECOND,
                lateRates,
                random.drawChoice(0, 200, 800));
    }

    private static Timeouts drawTimeouts(SeededRandom random) {
        long electionNanos = random.drawChoice(3, 3, 5) * HEARTBEAT_NANOS;
        return new Timeouts(
                HEARTBEAT_NANOS,
                electionNanos,
                random.drawChoice(1, 1, 2, 4) * electionNanos,
                random.drawChoice(1, 3) * electionNanos,
                random.drawChoice(0, 0, 1, 5) * electionNanos,
                random.drawChoice(4, 10, 30) * electionNanos,
                ClusterSettings.DEFAULT.timeouts().exclusionNanos());
    }

    private static LogLimits drawLogLimits(SeededRandom random) {
        long snapshotMinBytes = random.drawChoice(200, 600, 2_000, 5_000, 1 << 20);
        return new LogLimits(
                random.drawChoice(64, 512, 4096),
                random.drawChoice(100, 400, 4096, 4096),
                random.drawChoice(100, 1_000, 1 << 16),
                random.drawChoice(600, 1 << 16, 1 << 16),
                random.drawChoice(1, 3, 64),
                drawSnapshotLimits(random, snapshotMinBytes));
    }

    /** With an interval of 0, snapshots are most frequent and there is no compaction. */
    private static SnapshotLimits drawSnapshotLimits(SeededRandom random, long minBytes) {
        long maxBytes = random.drawChoice(1, 2, 10) * minBytes;
        long intervalMs = random.drawChoice(0, 5, 20) * HEARTBEAT_NANOS / EventQueue.MILLISECOND;
        return new SnapshotLimits(minBytes, maxBytes, intervalMs, 2 * maxBytes, 3 * intervalMs);
    }

    private static EngineOptions drawEngineOptions(SeededRandom random) {
        return EngineOptions.of(ClusterSettings.DIMENSION, random.drawChoice(300, 4_000, 1 << 20))
                .withHashSeed(0)
                .withRequestIdRetentionMs(random.drawChoice(100, 1_000, 600_000))
                .withMaxRequestIdCount(random.drawChoice(40, 10_000, 10_000, 10_000))
                .withMaxExpiriesPerEntry(random.drawChoice(1, 100));
    }
}
