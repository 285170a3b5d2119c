package io.relaymem.simulator.scenario;

import static io.relaymem.simulator.event.EventQueue.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import io.relaymem.api.cluster.SnapshotLimits;
import io.relaymem.consensus.log.Layer;
import io.relaymem.simulator.cluster.ClusterSettings;
import io.relaymem.simulator.cluster.CrashKind;
import io.relaymem.simulator.cluster.WriteAttempt;
import java.util.List;
import org.junit.jupiter.api.Test;

/** The in-memory log stays bounded while snapshots hang or a peer is absent. */
class LogBudgetTest extends Scenario {
    private static final int MAX_LOG_BYTES = 20_000;

    /** Enough for three times {@link #MAX_LOG_BYTES}. */
    private static final int WRITE_COUNT = 600;

    private static final ClusterSettings SETTINGS =
            LONG_LEASE.withSnapshotLimits(new SnapshotLimits(500, MAX_LOG_BYTES / 2, 0, MAX_LOG_BYTES, 0));

    @Test
    void leaderWithAHungSnapshotStopsAcceptingWritesAndIsReplaced() {
        useSettings(SETTINGS);
        script.enterRaftPhase(A);
        getNode(A).setSnapshotsStalled(true);

        assertThat(countAcknowledgedWrites()).isBetween(WRITE_COUNT / 6, WRITE_COUNT / 2);

        int successorId = getNode(B).getView().leader();
        assertThat(successorId).isIn(B, C, D, E);
        commitWrites(successorId, WRITE_COUNT);
        assertLogsAreBounded();

        getNode(A).setSnapshotsStalled(false);
        long lastIndex = getState(successorId).getApplied().getClientIndex();
        script.runUntil("node A catches up", () -> getState(A).getApplied().getClientIndex() >= lastIndex);
    }

    @Test
    void nodeWithAFullLogDoesNotCampaignWhileAMajorityHasSpace() {
        useSettings(SETTINGS);
        script.enterRaftPhase(A);
        getNode(A).setSnapshotsStalled(true);
        long epoch = getState(A).getEpoch(Layer.RAFT);
        countAcknowledgedWrites();

        getNode(A).callReplica(replica -> replica.startElection(Layer.RAFT));
        script.runFor(5 * SECOND);

        assertThat(getState(A).getEpoch(Layer.RAFT)).isEqualTo(epoch + 1);
        getNode(A).setSnapshotsStalled(false);
    }

    @Test
    void leaderKeepsLeadingIfAMajorityIsFull() {
        useSettings(SETTINGS);
        script.enterRaftPhase(A);
        List.of(B, C).forEach(nodeId -> getNode(nodeId).setSnapshotsStalled(true));
        assertThat(countAcknowledgedWrites()).isEqualTo(WRITE_COUNT);
        getNode(A).setSnapshotsStalled(true);
        long epoch = getState(A).getEpoch(Layer.RAFT);

        assertThat(countAcknowledgedWrites()).isBetween(WRITE_COUNT / 6, WRITE_COUNT / 2);

        assertThat(getState(A).getEpoch(Layer.RAFT)).isEqualTo(epoch);
        List.of(A, B, C).forEach(nodeId -> getNode(nodeId).setSnapshotsStalled(false));
    }

    @Test
    void leaderWithoutAHealthySuccessorRefusesWritesUntilItsSnapshotEnds() {
        assertThat(countAcknowledgedWritesWithHungSnapshots(A, B, C, D, E)).isBetween(WRITE_COUNT / 6, WRITE_COUNT / 2);
    }

    @Test
    void majorityWithHungSnapshotsMakesTheLeaderRefuseWrites() {
        assertThat(countAcknowledgedWritesWithHungSnapshots(C, D, E)).isBetween(WRITE_COUNT / 6, WRITE_COUNT / 2);
    }

    @Test
    void minorityWithHungSnapshotsFallsBehindWithoutStoppingWrites() {
        assertThat(countAcknowledgedWritesWithHungSnapshots(D, E)).isEqualTo(WRITE_COUNT);
    }

    @Test
    void logIsRetainedForARestartingPeerButNotForAnAbsentOne() {
        useSettings(SETTINGS);
        script.enterRaftPhase(A);
        getNode(E).crashProcess(CrashKind.PROCESS);
        commitWrites(A, 50);

        script.runFor(20 * SECOND);
        assertThat(getLogBytes(B)).isGreaterThan(3_000);
        script.runFor(15 * SECOND);
        assertThat(getLogBytes(B)).isLessThan(1_000);
    }

    /** Also asserts the bound on every log, and that the same leader accepts writes afterwards. */
    private int countAcknowledgedWritesWithHungSnapshots(Integer... nodeIds) {
        useSettings(SETTINGS);
        script.enterRaftPhase(A);
        List.of(nodeIds).forEach(nodeId -> getNode(nodeId).setSnapshotsStalled(true));
        int acknowledgedCount = countAcknowledgedWrites();

        List.of(nodeIds).forEach(nodeId -> getNode(nodeId).setSnapshotsStalled(false));
        script.runFor(SECOND);
        script.commitWrite(A);
        return acknowledgedCount;
    }

    /** Sends all writes to node A, and asserts the bound on every log. */
    private int countAcknowledgedWrites() {
        int acknowledgedCount = 0;
        for (int count = 0; count < WRITE_COUNT; count++) {
            WriteAttempt write = script.waitForAnswer(script.submitWrite(A));
            acknowledgedCount += write.isAcknowledged() ? 1 : 0;
            exchangeMessages();
        }
        assertLogsAreBounded();
        return acknowledgedCount;
    }

    private void assertLogsAreBounded() {
        assertThat(List.of(A, B, C, D, E)).allMatch(nodeId -> getLogBytes(nodeId) < MAX_LOG_BYTES * 3 / 2);
    }

    private long getLogBytes(int nodeId) {
        return getNode(nodeId).getReplica().getProgress().logBytes();
    }
}
