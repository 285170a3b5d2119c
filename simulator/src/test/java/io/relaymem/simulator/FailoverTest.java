package io.relaymem.simulator;

import static io.relaymem.simulator.event.EventQueue.MICROSECOND;
import static io.relaymem.simulator.event.EventQueue.MILLISECOND;
import static io.relaymem.simulator.event.EventQueue.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import io.relaymem.api.cluster.MigrationStep;
import io.relaymem.consensus.log.Layer;
import io.relaymem.simulator.cluster.ClusterSettings;
import io.relaymem.simulator.cluster.CrashKind;
import io.relaymem.simulator.cluster.SimulatedNode;
import io.relaymem.simulator.event.EventQueue;
import io.relaymem.simulator.network.NetworkFaults;
import io.relaymem.simulator.script.Script;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** How long a failed Raft leader stops writes, in simulated time, and when a slow one is not replaced. */
class FailoverTest {
    private static final int SEED_COUNT = Integer.getInteger("failover.seeds", 7);
    private static final int LEADER_ID = 1;

    private record Failover(long gapMs, long electionCount) {}

    @ParameterizedTest
    @CsvSource({"200, 500, 10", "2000, 500, 25", "20000, 100000, 1000"})
    void killedLeaderIsReplacedInOneElection(long roundTripMicros, long fsyncMicros, long maxGapMs) {
        Failover median = measureMedian(roundTripMicros, fsyncMicros, script -> {
            script.getNode(LEADER_ID).crashProcess(CrashKind.PROCESS);
            // TCP delivers the end of a connection after its data.
            script.runFor(2 * roundTripMicros * MICROSECOND);
            script.getNode(LEADER_ID).closeConnections();
        });

        assertThat(median.gapMs).isLessThanOrEqualTo(maxGapMs);
        assertThat(median.electionCount).isEqualTo(1);
    }

    @ParameterizedTest
    @CsvSource({"200, 500, 150", "2000, 500, 170", "20000, 100000, 1500"})
    void silentLeaderIsReplacedInOneElection(long roundTripMicros, long fsyncMicros, long maxGapMs) {
        Failover median = measureMedian(
                roundTripMicros,
                fsyncMicros,
                script -> script.getNode(LEADER_ID).pauseProcess());

        assertThat(median.gapMs).isLessThanOrEqualTo(maxGapMs);
        assertThat(median.electionCount).isEqualTo(1);
    }

    @Test
    void candidateThatNoticesTheKillBeforeItsVotersAsksAgainSoon() {
        Failover median = measureMedian(200, 500, script -> {
            script.getNode(LEADER_ID).crashProcess(CrashKind.PROCESS);
            script.runFor(MILLISECOND);
            List<SimulatedNode> followers = script.getCluster().getNodes().stream()
                    .filter(SimulatedNode::isRunning)
                    .sorted(Comparator.comparing(node -> node.getState().getEnd()))
                    .toList();
            for (SimulatedNode follower : followers.reversed()) {
                follower.callReplica(replica -> replica.onPeerDisconnected(LEADER_ID));
                script.runFor(6 * MILLISECOND);
            }
        });

        assertThat(median.gapMs).isLessThanOrEqualTo(30);
    }

    @Test
    void leaderWhosePausesGrowIsNotReplaced() {
        try (Script script = startCluster(200, 500, 1)) {
            long term = getHighestTerm(script);
            for (long pauseMs : new long[] {50, 100, 200, 400, 700, 700}) {
                script.getNode(LEADER_ID).pauseProcess();
                script.runFor(pauseMs * MILLISECOND);
                script.getNode(LEADER_ID).resumeProcess();
                sendWrites(script, SECOND, 20 * MILLISECOND);
            }

            assertThat(getHighestTerm(script)).isEqualTo(term);
        }
    }

    private static Failover measureMedian(long roundTripMicros, long fsyncMicros, Consumer<Script> fault) {
        List<Failover> failovers = IntStream.range(0, SEED_COUNT)
                .mapToObj(seed -> measureFailover(roundTripMicros, fsyncMicros, seed, fault))
                .toList();
        long[] gapsMs = failovers.stream().mapToLong(Failover::gapMs).sorted().toArray();
        long[] counts =
                failovers.stream().mapToLong(Failover::electionCount).sorted().toArray();
        System.out.printf(
                "roundTripMicros=%d fsyncMicros=%d: gap %d ms, at most %d; elections %d, at most %d%n",
                roundTripMicros,
                fsyncMicros,
                gapsMs[SEED_COUNT / 2],
                gapsMs[SEED_COUNT - 1],
                counts[SEED_COUNT / 2],
                counts[SEED_COUNT - 1]);
        return new Failover(gapsMs[SEED_COUNT / 2], counts[SEED_COUNT / 2]);
    }

    private static Failover measureFailover(long roundTripMicros, long fsyncMicros, int seed, Consumer<Script> fault) {
        try (Script script = startCluster(roundTripMicros, fsyncMicros, seed)) {
            long term = getHighestTerm(script);
            // The last write misses two followers, so that they cannot win.
            script.getNetwork().blockLink(LEADER_ID, 2 + seed % 4);
            script.getNetwork().blockLink(LEADER_ID, 2 + (seed + 1) % 4);
            script.submitWrite(LEADER_ID);
            script.runFor(2 * roundTripMicros * MICROSECOND);
            script.getNetwork().unblockLinks();
            EventQueue events = script.getCluster().getEvents();
            long faultNanos = events.getNowNanos();
            fault.accept(script);
            events.runUntil(() -> hasSuccessor(script), 30 * SECOND);
            return new Failover((events.getNowNanos() - faultNanos) / MILLISECOND, getHighestTerm(script) - term);
        }
    }

    private static Script startCluster(long roundTripMicros, long fsyncMicros, long seed) {
        ClusterSettings defaults = ClusterSettings.DEFAULT;
        Script script = new Script(
                new ClusterSettings(
                        defaults.nodeCount(),
                        defaults.timeouts(),
                        defaults.logLimits(),
                        defaults.engine(),
                        defaults.requestTimeoutNanos(),
                        fsyncMicros * MICROSECOND,
                        defaults.backgroundLatencyNanos(),
                        0),
                seed);
        script.allowElections();
        script.runFor(20 * SECOND);
        script.completeMigrationStep(LEADER_ID, MigrationStep.START);
        script.completeMigrationStep(LEADER_ID, MigrationStep.HANDOFF);
        while (!script.getNode(LEADER_ID).getView().acceptsWrites()) {
            script.getNode(LEADER_ID).callReplica(replica -> replica.requestTransfer(LEADER_ID, _ -> {}));
            script.runFor(5 * SECOND);
        }
        script.getNetwork().setFaults(new NetworkFaults(roundTripMicros * MICROSECOND / 2, 0, 0, 0, 0, Map.of(), 0));
        sendWrites(script, 20 * SECOND, 30 * MILLISECOND);
        return script;
    }

    private static void sendWrites(Script script, long durationNanos, long intervalNanos) {
        for (long elapsedNanos = 0; elapsedNanos < durationNanos; elapsedNanos += intervalNanos) {
            script.submitWrite(LEADER_ID);
            script.runFor(intervalNanos);
        }
    }

    private static boolean hasSuccessor(Script script) {
        return script.getCluster().getNodes().stream()
                .anyMatch(node -> node.getId() != LEADER_ID
                        && node.isRunning()
                        && node.getView().acceptsWrites());
    }

    private static long getHighestTerm(Script script) {
        return script.getCluster().getNodes().stream()
                .filter(SimulatedNode::isRunning)
                .mapToLong(node -> node.getState().getEpoch(Layer.RAFT))
                .max()
                .orElseThrow();
    }
}
