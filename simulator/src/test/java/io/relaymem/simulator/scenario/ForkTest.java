package io.relaymem.simulator.scenario;

import static io.relaymem.consensus.log.Layer.LEGACY;
import static io.relaymem.consensus.log.Layer.RAFT;
import static io.relaymem.simulator.event.EventQueue.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import io.relaymem.api.cluster.DiskStatus;
import io.relaymem.api.cluster.MigrationStep;
import io.relaymem.consensus.Replica;
import io.relaymem.consensus.log.Layer;
import io.relaymem.consensus.log.LeaderHistory;
import io.relaymem.consensus.message.Message;
import io.relaymem.consensus.port.ReplicaListener;
import io.relaymem.simulator.cluster.ClusterObserver;
import io.relaymem.simulator.cluster.CrashKind;
import io.relaymem.simulator.cluster.RecallAttempt;
import io.relaymem.simulator.cluster.SimulatedNode;
import io.relaymem.simulator.disk.DiskImage;
import io.relaymem.simulator.model.Requests;
import io.relaymem.simulator.network.Interceptor;
import io.relaymem.simulator.network.MessageFilter;
import io.relaymem.simulator.script.Script;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/**
 * A and B boot from old disks, and an operator declares A current while C, which has applied later entries, is cut off.
 * C must stop with its files intact, and the others must continue.
 */
class ForkTest extends Scenario {
    private static final String LOST_NAMESPACE = "only-on-c";

    private final List<ReplicaListener.Event> eventsOfC = new ArrayList<>();

    /** With 60 writes, a side has compacted the first differing entry. Both sides use the same epoch. */
    @ParameterizedTest
    @CsvSource(textBlock = """
            LEGACY,  1,  4, false
            LEGACY,  8,  1, false
            LEGACY, 60,  1, true
            LEGACY,  1, 60, true
            RAFT,    1,  4, true
            RAFT,    8,  1, true
            RAFT,   60,  1, false
            RAFT,    1, 60, false
            RAFT,   60, 90, true
            RAFT,   90, 60, true
            """)
    void contradictedNodeStops(Layer layer, int lostWriteCount, int newWriteCount, boolean restartsAllNodes) {
        useSettings(FREQUENT_SNAPSHOTS);
        if (layer == LEGACY) {
            script.enterLegacyPhase(D);
        } else {
            script.enterRaftPhase(D);
        }
        forkWithWrites(layer, lostWriteCount);
        commitWrites(E, newWriteCount);
        if (restartsAllNodes) {
            script.getCluster().getNodes().forEach(node -> node.restartProcess(CrashKind.PROCESS));
        }

        RecallAttempt recall = script.runAll().submitRecall(C);
        script.allowElections();
        script.runFor(2 * SECOND);

        assertThat(recall.isServed()).isFalse();
        assertThat(getNode(C).getDisk().copyImage().findFilesContaining(LOST_NAMESPACE))
                .isNotEmpty();
        assertOnlyCStops();
    }

    @Test
    void fenceBelowTheAppliedEntriesOfTheSameLeaseIsAContradiction() {
        script.enterShadowPhase(C, D);
        forkHistory(RAFT, () -> commitWrites(C, 20));
        script.completeMigrationStep(E, MigrationStep.HANDOFF);
        holdMessages(selectAppends(RAFT).to(C));

        assertOnlyCStops();
    }

    @Test
    void lostMigrationStepIsAContradiction() {
        script.enterShadowPhase(C, D);
        forkHistory(RAFT, () -> {
            script.electLeader(C, RAFT);
            script.completeMigrationStep(C, MigrationStep.ABORT);
        });

        assertOnlyCStops();
    }

    @Test
    void minorityIsIgnoredButStopsNoNode() {
        script.enterRaftPhase(D);
        forkWithWrites(RAFT, 10);
        script.runOnly(C, D, E).runFor(2 * SECOND);

        assertThat(script.getCluster().getNodes()).allMatch(SimulatedNode::isRunning);
        assertThat(script.waitForAnswer(script.submitRecall(C)).isServed()).isFalse();
        assertThat(script.tryElectLeader(C, RAFT, 3)).isFalse();
        assertOnlyCStops();
    }

    @Test
    void contradictedNodeWithoutAQuorumRefusesMinIndex() {
        script.enterRaftPhase(D);
        forkWithWrites(RAFT, 10);

        script.runAll();
        holdMessages(MessageFilter.ALL.from(A, B).to(C));
        holdMessages(MessageFilter.ALL.from(C).to(A, B));
        script.runFor(2 * SECOND);

        assertThat(isServedWithMinIndex(C)).isFalse();
        assertThat(isServedWithMinIndex(D)).isTrue();
        script.getNetwork().removeInterceptors();
        assertOnlyCStops();
    }

    @Test
    @ExpectedToFail(value = "An isolated node cannot know of the fork", withExceptions = AssertionError.class)
    void isolatedDivergedNodeRefusesMinIndex() {
        script.enterRaftPhase(D);
        forkWithWrites(RAFT, 10);
        script.runOnly(C).runFor(2 * SECOND);

        boolean isServed = isServedWithMinIndex(C);

        assertOnlyCStops();
        assertThat(isServed).isFalse();
    }

    @Test
    void restartedDivergedNodeRefusesMinIndex() {
        script.enterRaftPhase(D);
        forkWithWrites(RAFT, 10);
        getNode(C).restartProcess(CrashKind.PROCESS);
        script.runOnly(C).runFor(2 * SECOND);
        script.requireStep("C is current", getNode(C).getLowestStatus() == DiskStatus.CURRENT);

        boolean isServed = isServedWithMinIndex(C);

        assertOnlyCStops();
        assertThat(isServed).isFalse();
    }

    @Test
    void peersWithEmptyDisksDoNotConfirmARestartedDivergedNode() {
        script.enterRaftPhase(D);
        forkWithWrites(RAFT, 10);
        getNode(C).restartProcess(CrashKind.PROCESS);

        assertMinIndexIsRefusedBesideEmptyDisks();
    }

    @Test
    void peersWithEmptyDisksDoNotConfirmAContradictedNode() {
        script.enterRaftPhase(D);
        forkWithWrites(RAFT, 10);
        script.runOnly(A, B, C).runFor(2 * SECOND);

        assertMinIndexIsRefusedBesideEmptyDisks();
    }

    @Test
    void peersThatReceiveNothingDoNotConfirmARestartedDivergedNode() {
        script.enterRaftPhase(D);
        forkWithWrites(RAFT, 10);
        commitWrites(E, 20);
        getNode(C).restartProcess(CrashKind.PROCESS);
        holdMessages(MessageFilter.ALL.from(C));
        holdMessages(selectAppends(RAFT).to(C));
        script.runAll().runFor(2 * SECOND);

        boolean isServed = isServedWithMinIndex(C);

        script.getNetwork().removeInterceptors();
        assertOnlyCStops();
        assertThat(isServed).isFalse();
    }

    @Test
    void comparisonsFromBeforeTheForkDoNotConfirmARestartedDivergedNode() {
        forkHistoryAfterAComparison();
        script.runFor(3 * SECOND);
        getNode(C).restartProcess(CrashKind.PROCESS);

        assertThatUnheardCRefusesMinIndex();
    }

    @Test
    void recentComparisonsWithAnEarlierProcessDoNotConfirmADivergedNode() {
        forkHistoryAfterAComparison();
        getNode(C).restartProcess(CrashKind.PROCESS);

        assertThatUnheardCRefusesMinIndex();
    }

    @Test
    void comparisonsFromBeforeTheForkDoNotConfirmADivergedNodeAfterAConflict() {
        forkHistoryAfterAComparison();
        script.runFor(3 * SECOND);
        script.runOnly(A, C).runFor(SECOND);
        getNode(A).restartProcess(CrashKind.PROCESS);

        assertThatUnheardCRefusesMinIndex();
    }

    @Test
    void peersThatReceiveReportsOnlyDuringTheReplayDoNotConfirmADivergedNode() {
        script.enterRaftPhase(D);
        commitWrites(D, 4 * getState(C).getContext().getLimits().applyBatchCount());
        script.replicateLogs();
        long commonIndex = getState(C).getApplied().getClientIndex();
        forkWithWrites(RAFT, 10);
        commitWrites(E, 20);
        MessageFilter afterReplay = packet -> packet.envelope().historyEnd().clientIndex() > commonIndex;
        holdMessages(afterReplay.from(C));
        holdMessages(selectAppends(RAFT).to(C));
        script.runAll();
        getNode(C).restartProcess(CrashKind.PROCESS);
        script.runFor(2 * SECOND);
        script.requireStep(
                "C has applied the lost entries", getState(C).getApplied().getClientIndex() > commonIndex);

        boolean isServed = isServedWithMinIndex(C);

        script.getNetwork().removeInterceptors();
        assertOnlyCStops();
        assertThat(isServed).as("C serves min_index").isFalse();
    }

    @Test
    void restartedNodeServesMinIndexInIsolationOnceItHasReachedAQuorum() {
        script.enterRaftPhase(D);
        getNode(C).restartProcess(CrashKind.PROCESS);
        script.runFor(SECOND);

        script.runOnly(C).runFor(2 * SECOND);

        assertThat(isServedWithMinIndex(C)).isTrue();
    }

    @Test
    void restartedNodeServesMinIndexInIsolationOnceItIsDeclaredCurrent() {
        script.enterRaftPhase(D);
        script.runOnly(C);
        getNode(C).restartProcess(CrashKind.PROCESS);
        script.runFor(SECOND);

        getNode(C).callReplica(Replica::declareCurrent);

        assertThat(isServedWithMinIndex(C)).isTrue();
    }

    @Test
    @ExpectedToFail(value = "The disk equals one whose entry never committed", withExceptions = AssertionError.class)
    void forkOfAnEntryWithoutARecordedCommitIsReported() {
        script.enterRaftPhase(C);
        forkHistory(RAFT, () -> {
            script.commitWrite(C);
            getNode(C).crashProcess(CrashKind.DEVICE_POWER_LOSS);
        });
        commitWrites(E, 1);
        getNode(C).startProcess();

        assertOnlyCStops();
    }

    @Test
    void forkWithinTheLeaderHistoryIsReported() {
        forkBeforeElections(LeaderHistory.MAX_SPAN_COUNT - 10);

        assertOnlyCStops();
    }

    @Test
    @ExpectedToFail(value = "The leader history is bounded", withExceptions = AssertionError.class)
    void forkBeforeTheLeaderHistoryIsReported() {
        forkBeforeElections(LeaderHistory.MAX_SPAN_COUNT + 10);

        assertOnlyCStops();
    }

    @Test
    void downloadedSnapshotKeepsTheLeaderHistoryAcrossARestart() {
        useSettings(FREQUENT_SNAPSHOTS);
        script.enterRaftPhase(A);
        commitWrites(A, 60);
        restartWithEmptyDisk(C);
        waitUntilCurrent(C, LEGACY);

        getNode(C).restartProcess(CrashKind.PROCESS);

        assertThat(getState(C).getApplied().getHistory())
                .isEqualTo(getState(A).getApplied().getHistory());
    }

    @Test
    void nodeDownloadsNoSnapshotBeforeItHasAppliedItsOwnLog() {
        useSettings(FREQUENT_SNAPSHOTS);
        script.enterRaftPhase(A);
        script.runOnly(A, B, D, E);
        commitWrites(A, 60);
        Interceptor offers = holdMessages(MessageFilter.ofType(Message.SnapshotOffer.class));
        script.runAll().runUntil("A offers its snapshot", offers::hasPackets);

        deliverDuringReplayOfC(offers);

        assertThat(eventsOfC).doesNotContain(ReplicaListener.Event.DOWNLOAD_STARTED);
    }

    @Test
    void heartbeatThatContradictsCommittedEntriesIsAConflictBeforeTheyAreApplied() {
        script.enterRaftPhase(D);
        forkWithWrites(RAFT, 10);
        restartAndElect(E, RAFT);
        Interceptor appends = holdMessages(selectAppends(RAFT).from(E).to(C));
        holdMessages(MessageFilter.ofType(Message.PeerReport.class));
        holdMessages(MessageFilter.ALL.from(C));
        script.runAll().replicateLogs();

        deliverDuringReplayOfC(appends);

        assertThat(eventsOfC).contains(ReplicaListener.Event.HISTORY_CONFLICT);
        script.getNetwork().removeInterceptors();
        assertOnlyCStops();
    }

    /** Random bits order the generations of such overrides, so all ten stay in effect only if those bits ascend. */
    @Test
    @ExpectedToFail(value = "An empty disk does not know its earlier override", withExceptions = AssertionError.class)
    void overrideOfAnEmptyDiskThatHasHeardNoPeerStaysInEffect() {
        script.enterRaftPhase(C);
        for (int overrideCount = 1; overrideCount <= 10; overrideCount++) {
            script.runOnly(A);
            restartWithEmptyDisk(A);
            getNode(A).callReplica(Replica::declareCurrent);
            script.runUntil("A is current", () -> getNode(A).getLowestStatus() == DiskStatus.CURRENT);

            script.runOnly(A, B).runFor(SECOND);

            assertThat(getNode(A).getLowestStatus())
                    .as("status after override %d", overrideCount)
                    .isEqualTo(DiskStatus.CURRENT);
        }
    }

    private boolean isServedWithMinIndex(int nodeId) {
        return script.waitForAnswer(script.getCluster().submitRecall(nodeId, Requests.createList(Script.NAMESPACE, 0)))
                .isServed();
    }

    private void assertMinIndexIsRefusedBesideEmptyDisks() {
        restartWithEmptyDisk(A);
        restartWithEmptyDisk(B);
        script.runOnly(A, B, C).runFor(2 * SECOND);
        script.requireStep("C is current", getNode(C).getLowestStatus() == DiskStatus.CURRENT);

        boolean isServed = isServedWithMinIndex(C);

        // A must first learn the generation of its earlier override, or chance decides which of the two is higher.
        script.runOnly(A, B, D, E).runFor(SECOND);
        getNode(A).callReplica(Replica::declareCurrent);
        script.electLeader(E, RAFT);
        waitUntilCurrent(B, RAFT);
        script.replicateLogs();
        assertOnlyCStops();
        assertThat(isServed).isFalse();
    }

    private void forkBeforeElections(int electionCount) {
        useSettings(FREQUENT_SNAPSHOTS);
        script.enterRaftPhase(D);
        forkWithWrites(RAFT, 1);
        for (int count = 0; count < electionCount; count++) {
            script.electLeader(count % 2 == 0 ? D : E, RAFT);
            exchangeMessages();
        }
        commitWrites(getNode(E).isLeader(RAFT) ? E : D, 60);
    }

    private void forkWithWrites(Layer layer, int lostWriteCount) {
        forkHistory(layer, () -> {
            script.electLeader(C, layer);
            script.waitForAnswer(script.getCluster().submitWrite(C, script.createWrite(LOST_NAMESPACE), false));
            commitWrites(C, lostWriteCount - 1);
        });
        waitUntilCurrent(A, LEGACY);
        waitUntilCurrent(B, LEGACY);
        script.replicateLogs();
    }

    private void forkHistoryAfterAComparison() {
        script.enterRaftPhase(D);
        forkHistory(
                RAFT,
                () -> {
                    script.electLeader(C, RAFT);
                    commitWrites(C, 10);
                },
                () -> {
                    // D and E have only the common entries, so C's reports contradict nothing.
                    MessageFilter reports = MessageFilter.ofType(Message.PeerReport.class);
                    holdMessages(packet -> !reports.matches(packet));
                    script.runOnly(C, D, E).runFor(SECOND);
                    script.getNetwork().removeInterceptors();
                });
        commitWrites(E, 20);
    }

    private void assertThatUnheardCRefusesMinIndex() {
        holdMessages(MessageFilter.ALL.from(C));
        holdMessages(selectAppends(RAFT).to(C));
        script.runAll().runFor(2 * SECOND);

        boolean isServed = isServedWithMinIndex(C);

        script.getNetwork().removeInterceptors();
        assertOnlyCStops();
        assertThat(isServed).as("C serves min_index").isFalse();
    }

    /** Runs {@code lostSteps} on A, B and C. Then A and B forget them, and E leads {@code layer} without C. */
    private void forkHistory(Layer layer, Runnable lostSteps) {
        forkHistory(layer, lostSteps, () -> {});
    }

    private void forkHistory(Layer layer, Runnable lostSteps, Runnable stepsBeforeElection) {
        DiskImage diskOfA = getNode(A).getDisk().copyImage();
        DiskImage diskOfB = getNode(B).getDisk().copyImage();
        int commonEntryCount = script.getCluster().getHistory().size();
        script.runOnly(A, B, C);
        lostSteps.run();
        script.replicateLogs();

        script.forkHistory(commonEntryCount);
        rebootWithOldDisk(A, diskOfA);
        rebootWithOldDisk(B, diskOfB);
        getNode(A).callReplica(Replica::declareCurrent);
        script.runOnly(A, B).runFor(6 * SECOND);
        getNode(D).restartProcess(CrashKind.PROCESS);
        stepsBeforeElection.run();
        script.runOnly(A, B, D, E).electLeader(E, layer);
        waitUntilCurrent(A, layer);
        waitUntilCurrent(B, layer);
    }

    /** Restarts C, and delivers the last packet of {@code held} before C has applied any entry. */
    private void deliverDuringReplayOfC(Interceptor held) {
        getNode(C).restartProcess(CrashKind.PROCESS);
        script.getCluster().addObserver(new ClusterObserver() {
            @Override
            public void onReplicaEvent(SimulatedNode node, ReplicaListener.Event event, String detail) {
                if (node.getId() == C) {
                    eventsOfC.add(event);
                }
            }
        });
        assertThat(getState(C).hasApplyBacklog()).isTrue();
        getNode(C)
                .callReplica(
                        replica -> replica.receive(held.getPackets().getLast().envelope()));
        exchangeMessages();
    }

    /** Heals the network, and finally gives C an empty disk, with which the liveness check requires it to rejoin. */
    private void assertOnlyCStops() {
        script.runAll().runFor(2 * SECOND);
        assertThat(script.getCluster().getNodes())
                .filteredOn(node -> !node.isRunning())
                .containsExactly(getNode(C));

        getNode(C).restartProcess(CrashKind.REBOOT);
        assertThat(getNode(C).isRunning()).isFalse();
        // A restart of C has added its entries to the history again.
        script.forkHistory((int) getState(E).getApplied().getClientIndex());
        restartWithEmptyDisk(C);
    }
}
