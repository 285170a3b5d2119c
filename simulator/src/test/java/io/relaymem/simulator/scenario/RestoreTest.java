package io.relaymem.simulator.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import io.relaymem.api.Operation;
import io.relaymem.api.cluster.DiskStatus;
import io.relaymem.api.cluster.MigrationStep;
import io.relaymem.consensus.Replica;
import io.relaymem.consensus.log.EntryType;
import io.relaymem.consensus.log.Layer;
import io.relaymem.consensus.message.Message;
import io.relaymem.consensus.numbering.IndexJump;
import io.relaymem.consensus.numbering.RestoreJumps;
import io.relaymem.consensus.request.Refusal;
import io.relaymem.engine.WriteStatus;
import io.relaymem.simulator.cluster.AppliedEntry;
import io.relaymem.simulator.cluster.CrashKind;
import io.relaymem.simulator.cluster.NodeClock;
import io.relaymem.simulator.cluster.NodeDisk;
import io.relaymem.simulator.cluster.RecallAttempt;
import io.relaymem.simulator.cluster.SimulatedBackup;
import io.relaymem.simulator.cluster.SimulatedCluster;
import io.relaymem.simulator.cluster.SimulatedRestore;
import io.relaymem.simulator.event.EventQueue;
import io.relaymem.simulator.model.Requests;
import io.relaymem.simulator.network.MessageFilter;
import io.relaymem.simulator.script.BackupSteps;
import io.relaymem.simulator.script.Script;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** Clusters that start from a backup. */
class RestoreTest extends Scenario {
    private static final long DAY_MS = Duration.ofDays(1).toMillis();

    @ParameterizedTest
    @EnumSource(Layer.class)
    void versionsAndIndexesOfTheLostHistoryAreRefused(Layer layer) {
        SimulatedBackup backup = createBackupIn(layer);
        long lostVersion = rewriteMemory(Operation.ANY_VERSION).index();
        restoreBackup(backup);
        RecallAttempt earlyRecall = script.waitForAnswer(submitRecall(B, lostVersion));
        script.electLeader(A, layer);
        script.replicateLogs();

        assertThat(earlyRecall.isServed()).isFalse();
        assertThat(rewriteMemory(Operation.ANY_VERSION).index()).isGreaterThan(lostVersion);
        assertThat(rewriteMemory(lostVersion).write().getStatus()).isEqualTo(WriteStatus.VERSION_MISMATCH);
        assertIndexIsLost(lostVersion);
        assertThat(script.waitForAnswer(
                                submitRecall(B, backup.history().getLast().index()))
                        .isServed())
                .isTrue();
    }

    @Test
    void indexStaysLostThroughSnapshotsRestartsTheHandoffAndAnotherRestore() {
        useSettings(FREQUENT_SNAPSHOTS);
        SimulatedBackup backup = createBackupIn(Layer.LEGACY);
        long firstLostIndex = rewriteMemory(Operation.ANY_VERSION).index();
        restoreBackup(backup);
        script.enterRaftPhase(A);
        commitWrites(A, 30);
        restartWithEmptyDisk(B);
        waitUntilCurrent(B, Layer.LEGACY);
        getNode(C).restartProcess(CrashKind.PROCESS);
        script.replicateLogs();
        assertIndexIsLost(firstLostIndex);

        long savedIndex = rewriteMemory(Operation.ANY_VERSION).index();
        backup = BackupSteps.createBackup(script, A);
        long secondLostIndex = rewriteMemory(Operation.ANY_VERSION).index();
        restoreBackup(backup);
        script.electLeader(A, Layer.RAFT);
        script.replicateLogs();

        assertIndexIsLost(firstLostIndex);
        assertIndexIsLost(secondLostIndex);
        assertThat(script.waitForAnswer(submitRecall(B, savedIndex)).isServed()).isTrue();
    }

    @Test
    void secondRestoreOfOneBackupContinuesAboveTheFirst() {
        SimulatedBackup backup = createBackupIn(Layer.LEGACY);
        restartAndElect(A, Layer.LEGACY);
        AppliedEntry previous = rewriteMemory(Operation.ANY_VERSION);
        for (int count = 0; count < 8; count++) {
            restoreBackup(backup);
            script.enterLegacyPhase(A);
            AppliedEntry write = rewriteMemory(Operation.ANY_VERSION);

            assertThat(write.epoch()).isGreaterThan(previous.epoch());
            assertIndexIsLost(previous.index());
            previous = write;
        }
    }

    @ParameterizedTest
    @ValueSource(longs = {-20_000, -1, 1, 200_000})
    void restoresAtOneWrongClockReadingShareNoIndex(long offsetDays) {
        SimulatedBackup backup = createBackupIn(Layer.LEGACY);
        long readingMs = getNode(A).getClock().getWallClockMs() + offsetDays * DAY_MS;
        List<Long> indexes = new ArrayList<>();
        for (int count = 0; count < 3; count++) {
            SimulatedCluster cluster = createRestoredCluster(backup);
            cluster.getNodes()
                    .forEach(node -> node.getClock()
                            .setWallClockOffsetMs(readingMs - NodeClock.getTrueWallClockMs(cluster.getEvents())));
            script = new Script(cluster);
            script.enterLegacyPhase(A);
            indexes.add(cluster.getHistory().get(backup.history().size()).index());
        }

        assertThat(indexes).allMatch(index -> index < IndexJump.LIMIT);
        assertThat(indexes.stream().map(index -> index % 2_000))
                .as("the parts that no clock determines")
                .doesNotHaveDuplicates();
        restoreBackup(backup);
    }

    @Test
    void indexOfARestoreWhoseClocksWereAheadIsLostAfterTheNextRestore() {
        SimulatedBackup backup = createBackupIn(Layer.LEGACY);
        long lostIndex = writeAfterRestore(backup, DAY_MS, A, B, C, D, E);

        assertThat(writeAfterRestore(backup, 0)).isLessThan(lostIndex);
        assertIndexIsLost(lostIndex);
    }

    @Test
    void nodeThatLagsBehindAJumpDoesNotReportItsIndexAsLost() {
        long index = writeAfterRestore(createBackupIn(Layer.LEGACY), 0) + 1_000_000;
        script.replicateLogs();
        holdMessages(MessageFilter.ofType(Message.Append.class).to(E));
        getNode(A).callReplica(replica -> replica.proposeIndexJump(new IndexJump(index, 0)));
        exchangeMessages();

        assertThat(script.waitForAnswer(submitRecall(E, index)).getOutcome())
                .isEqualTo(new RecallAttempt.Refused(Refusal.REPLICA_BEHIND));
    }

    @ParameterizedTest
    @ValueSource(longs = {-20_000, 1})
    void wrongWallClockOfTheFirstLeaderDoesNotChooseTheJump(long offsetDays) {
        SimulatedBackup backup = createBackupIn(Layer.LEGACY);
        long firstIndex = writeAfterRestore(backup, offsetDays * DAY_MS, A);

        assertThat(writeAfterRestore(backup, 0)).isGreaterThan(firstIndex);
    }

    @Test
    @ExpectedToFail(
            value = "Only the clock and 10^6 random values separate restores",
            withExceptions = AssertionError.class)
    void restoresAtOneClockReadingLeaveSpaceForAMillionEntries() {
        long firstIndex = RestoreJumps.chooseJump(5, 1, 0, 1_800_000_000_000L, new SplittableRandom(1))
                .minIndex();
        long secondIndex = RestoreJumps.chooseJump(5, 1, 0, 1_800_000_000_000L, new SplittableRandom(2))
                .minIndex();

        assertThat(Math.abs(firstIndex - secondIndex)).isGreaterThan(1_000_000);
    }

    @Test
    void leaderWhoseJumpWasNotReplicatedAdoptsTheJumpOfItsSuccessor() {
        restoreBackup(createBackupIn(Layer.RAFT));
        script.electLeader(A, Layer.RAFT);
        appendInIsolation(A);
        script.runOnly(B, C, D).electLeader(B, Layer.RAFT);
        script.commitWrite(B);
        script.runAll().replicateLogs();

        assertThat(script.getCluster().getHistory())
                .filteredOn(entry -> entry.type() == EntryType.INDEX_JUMP)
                .hasSize(1);
        assertThat(getState(A).getApplied().getNumbering())
                .isEqualTo(getState(B).getApplied().getNumbering());
    }

    @Test
    void noFencePrecedesTheJumpAfterABackupFromTheShadowPhase() {
        script.enterShadowPhase(A, B);
        SimulatedBackup backup = BackupSteps.createBackup(script, A);
        script.commitWrite(A);
        restoreBackup(backup);
        holdMessages(MessageFilter.ofType(Message.PreVote.class, request -> request.layer() == Layer.LEGACY));
        script.allowElections();
        script.runFor(5 * EventQueue.SECOND);
        script.waitForAnswer(script.getCluster().submitMigration(B, MigrationStep.START));
        script.waitForAnswer(script.getCluster().submitMigration(B, MigrationStep.HANDOFF));

        assertThat(script.getCluster().getFenceEntry()).isNull();
    }

    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void nodesOfAnotherOriginNeitherJoinNorServe(boolean hasOtherBackup) {
        SimulatedBackup older = createBackupIn(Layer.LEGACY);
        SimulatedBackup other = hasOtherBackup ? older : null;
        script.commitWrite(A);
        SimulatedCluster cluster = createRestoredCluster(BackupSteps.createBackup(script, A));
        cluster.getNode(D).getDisk().reformat(other);
        cluster.getNode(E).getDisk().reformat(other);
        script = new Script(cluster);

        assertThat(script.tryElectLeader(E, Layer.LEGACY, 2)).isFalse();
        script.enterLegacyPhase(A);
        commitWrites(A, 3);

        assertThat(script.waitForAnswer(submitRecall(E, 0)).isServed()).isFalse();
        assertThat(script.waitForAnswer(script.submitRecall(E)).isServed()).isFalse();
        assertThat(getNode(A).getReplica().getProgress().originConflict())
                .contains(
                        hasOtherBackup
                                ? "node 5 was restored from the backup"
                                : "node 5 was initialized without a backup",
                        "but node 1 was restored from the backup");
        restartWithEmptyDisk(D);
        restartWithEmptyDisk(E);
        waitUntilCurrent(D, Layer.LEGACY);
        waitUntilCurrent(E, Layer.LEGACY);
        assertThat(getNode(A).getReplica().getProgress().originConflict()).isNull();
    }

    @Test
    void restoredQuorumServesNoMinIndexBeforeItsFirstCommit() {
        restoreBackup(createBackupIn(Layer.LEGACY));
        script.runFor(EventQueue.SECOND);
        assertThat(getNode(E).getView().quorumProblem()).isNull();

        assertThat(script.waitForAnswer(submitRecall(E, 0)).isServed()).isFalse();

        script.enterLegacyPhase(A);
        script.replicateLogs();
        assertThat(script.waitForAnswer(submitRecall(E, 0)).isServed()).isTrue();
    }

    @Test
    void emptyDiskThatIsDeclaredCurrentJoinsTheRestoredHistory() {
        restoreBackup(createBackupIn(Layer.LEGACY));
        script.enterLegacyPhase(A);
        commitWrites(A, 1);
        script.runOnly(C, D, E);
        List.of(C, D, E).forEach(this::restartWithEmptyDisk);
        getNode(C).callReplica(Replica::declareCurrent);
        exchangeMessages();
        script.runAll().replicateLogs();

        assertThat(script.waitForAnswer(script.submitWrite(A)).isAcknowledged()).isTrue();
    }

    @ParameterizedTest
    @EnumSource(Layer.class)
    void diskThatLosesItsSnapshotBeforeTheFirstStartIsStale(Layer layer) {
        SimulatedCluster cluster = createRestoredCluster(createBackupIn(layer));
        NodeDisk disk = cluster.getNode(E).getDisk();
        disk.restoreImage(disk.copyImage().withoutFile(Path.of("/data/snapshot.manifest")));
        script = new Script(cluster);

        assertThat(getNode(E).getLowestStatus()).isEqualTo(DiskStatus.STALE);
    }

    @Test
    void emptyDiskThatIsDeclaredCurrentAndRestartsJoinsTheRestoredHistory() {
        restoreBackup(createBackupIn(Layer.LEGACY));
        script.enterLegacyPhase(A);
        script.runOnly(C);
        restartWithEmptyDisk(C);
        getNode(C).callReplica(Replica::declareCurrent);
        exchangeMessages();
        getNode(C).restartProcess(CrashKind.PROCESS);

        script.runAll().runFor(EventQueue.SECOND);

        assertThat(getState(C).getApplied().getNumbering())
                .isEqualTo(getState(A).getApplied().getNumbering());
    }

    private SimulatedBackup createBackupIn(Layer layer) {
        if (layer == Layer.LEGACY) {
            script.enterLegacyPhase(A);
        } else {
            script.enterRaftPhase(A);
        }
        rewriteMemory(Operation.ANY_VERSION);
        return BackupSteps.createBackup(script, A);
    }

    private void restoreBackup(SimulatedBackup backup) {
        script = new Script(createRestoredCluster(backup));
    }

    /** Returns the index of the first write after a restore at which the wall clocks of {@code nodeIds} are wrong. */
    private long writeAfterRestore(SimulatedBackup backup, long wallClockOffsetMs, int... nodeIds) {
        restoreBackup(backup);
        for (int nodeId : nodeIds) {
            getNode(nodeId).getClock().setWallClockOffsetMs(wallClockOffsetMs);
        }
        script.runFor(EventQueue.SECOND);
        script.enterLegacyPhase(A);
        return rewriteMemory(Operation.ANY_VERSION).index();
    }

    private SimulatedCluster createRestoredCluster(SimulatedBackup backup) {
        SimulatedCluster lost = script.getCluster();
        SimulatedCluster cluster = new SimulatedCluster(lost.getSettings(), lost.getRandom());
        cluster.restoreBackup(SimulatedRestore.createAfter(lost, backup, EventQueue.SECOND));
        script.close();
        return cluster;
    }

    private AppliedEntry rewriteMemory(long ifVersion) {
        Operation remember = new Operation.Remember(
                Requests.toBytes("a"), Requests.toBytes("text"), List.of(), null, null, Operation.NO_TTL, ifVersion);
        SimulatedCluster cluster = script.getCluster();
        return script.waitForAnswer(cluster.submitWrite(
                        A, Requests.createWrite(Script.NAMESPACE, cluster.generateRequestId(), remember), false))
                .getCommittedEntries()
                .getFirst();
    }

    private RecallAttempt submitRecall(int nodeId, long minIndex) {
        return script.getCluster().submitRecall(nodeId, Requests.createList(Script.NAMESPACE, minIndex));
    }

    private void assertIndexIsLost(long index) {
        for (int nodeId = A; nodeId <= E; nodeId++) {
            assertThat(script.waitForAnswer(submitRecall(nodeId, index)).getOutcome())
                    .as("min_index %d on node %d", index, nodeId)
                    .isEqualTo(new RecallAttempt.Refused(Refusal.INDEX_LOST));
        }
    }
}
