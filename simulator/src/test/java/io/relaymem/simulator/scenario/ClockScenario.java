package io.relaymem.simulator.scenario;

import static io.relaymem.simulator.event.EventQueue.MILLISECOND;
import static io.relaymem.simulator.event.EventQueue.SECOND;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;

import io.relaymem.consensus.request.WriteOutcome;
import io.relaymem.engine.WriteStatus;
import io.relaymem.simulator.cluster.ClusterSettings;
import io.relaymem.simulator.cluster.CrashKind;
import io.relaymem.simulator.cluster.NodeClock;
import io.relaymem.simulator.cluster.RecallAttempt;
import io.relaymem.simulator.cluster.SimulatedBackup;
import io.relaymem.simulator.cluster.SimulatedCluster;
import io.relaymem.simulator.cluster.SimulatedNode;
import io.relaymem.simulator.cluster.SimulatedRestore;
import io.relaymem.simulator.cluster.WriteAttempt;
import io.relaymem.simulator.model.Memory;
import io.relaymem.simulator.model.Requests;
import io.relaymem.simulator.script.BackupSteps;
import io.relaymem.simulator.script.Script;
import java.util.Optional;

/** The steps that the scenarios of clocks and TTLs share. */
abstract class ClockScenario extends Scenario {
    static final long DAY_MS = 86_400_000;
    static final long LONG_TTL_MS = DAY_MS / 2;
    static final int[] ALL_NODES = {A, B, C, D, E};

    /** Replaces the cluster by one that starts from a backup of node A after {@code delayMs}, without a leader. */
    void restoreBackupAfter(long delayMs) {
        SimulatedBackup backup = BackupSteps.createBackup(script, A);
        SimulatedCluster lost = script.getCluster();
        SimulatedCluster cluster = new SimulatedCluster(lost.getSettings(), lost.getRandom());
        cluster.restoreBackup(SimulatedRestore.createAfter(lost, backup, delayMs * MILLISECOND));
        script.close();
        script = new Script(cluster);
    }

    void crashNodes(CrashKind kind, int... nodeIds) {
        for (int nodeId : nodeIds) {
            getNode(nodeId).crashProcess(kind);
        }
    }

    void useThreeNodes() {
        ClusterSettings defaults = ClusterSettings.DEFAULT;
        useSettings(new ClusterSettings(
                3,
                defaults.timeouts(),
                defaults.logLimits(),
                defaults.engine(),
                defaults.requestTimeoutNanos(),
                defaults.walLatencyNanos(),
                defaults.backgroundLatencyNanos(),
                defaults.inputDelayNanos()));
    }

    /** Adds 100 s to the node's monotonic clock within 100 ms. */
    void advanceMonotonicClock(int nodeId) {
        getNode(nodeId).getClock().setRatePercent(100_000);
        script.runFor(100 * MILLISECOND);
        getNode(nodeId).getClock().setRatePercent(100);
    }

    void stepClocks(long offsetMs, int... nodeIds) {
        setWallClockOffsets(offsetMs, nodeIds);
        script.runFor(60 * MILLISECOND);
    }

    void setWallClockOffsets(long offsetMs, int... nodeIds) {
        for (int nodeId : nodeIds) {
            getNode(nodeId).getClock().setWallClockOffsetMs(offsetMs);
        }
    }

    void restartAfterDowntime(CrashKind kind, long wallClockOffsetMs, int... nodeIds) {
        crashNodes(kind, nodeIds);
        stepClocks(wallClockOffsetMs, nodeIds);
        script.runFor(60 * SECOND);
        for (int nodeId : nodeIds) {
            getNode(nodeId).startProcess();
        }
        waitForLeader();
    }

    void waitForLeader() {
        script.allowElections();
        script.runUntil("a node accepts writes", () -> findLeader().isPresent());
        script.runFor(2 * SECOND);
    }

    void assertNewWritesAreCorrect() {
        assertThat(rememberMemory("new", LONG_TTL_MS)).isCloseTo(getTrueTimeMs() + LONG_TTL_MS, within(20L));
        assertTtlLastsAsAsked();
    }

    void assertTtlLastsAsAsked() {
        rememberMemory("probe", 3_000);
        script.runFor(2_950 * MILLISECOND);
        assertThat(findExpiryMs("probe")).isPresent();
        script.runFor(500 * MILLISECOND);
        assertThat(findExpiryMs("probe")).isEmpty();
    }

    WriteAttempt submitRemember(int nodeId, String id, long ttlMs) {
        return script.getCluster()
                .submitWrite(
                        nodeId,
                        Requests.createWrite(
                                Script.NAMESPACE,
                                script.getCluster().generateRequestId(),
                                Requests.createRemember(id, id, ttlMs)),
                        false);
    }

    /** Returns the expiry time that a recall shows for the new memory. */
    long rememberMemory(String id, long ttlMs) {
        WriteAttempt write = script.waitForAnswer(submitRemember(getLeader().getId(), id, ttlMs));
        assertThat(write.getOutcome())
                .isInstanceOfSatisfying(
                        WriteOutcome.Applied.class,
                        result -> assertThat(WriteStatus.fromCode(result.status()))
                                .isEqualTo(WriteStatus.OK));
        return findExpiryMs(id).orElseThrow();
    }

    Optional<Long> findExpiryMs(String id) {
        return findExpiryMs(script.submitRecall(getLeader().getId()), id);
    }

    Optional<Long> findExpiryMs(RecallAttempt recall, String id) {
        script.waitForAnswer(recall);
        if (!(recall.getOutcome() instanceof RecallAttempt.Served served)) {
            throw new IllegalStateException(recall + " has the outcome " + recall.getOutcome());
        }
        return served.memories().stream()
                .filter(memory -> memory.id().equals(id))
                .map(Memory::expiresAtMs)
                .findAny();
    }

    Optional<SimulatedNode> findLeader() {
        return script.getCluster().getNodes().stream()
                .filter(node -> node.isRunning() && node.getView().acceptsWrites())
                .findAny();
    }

    SimulatedNode getLeader() {
        return findLeader().orElseThrow();
    }

    long getWallOffsetMs() {
        return getLeader().getEngine().getWallOffsetMs();
    }

    long getTrueTimeMs() {
        return NodeClock.getTrueWallClockMs(script.getCluster().getEvents());
    }
}
