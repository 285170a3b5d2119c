package io.relaymem.simulator.scenario;

import static io.relaymem.consensus.log.Layer.LEGACY;
import static io.relaymem.consensus.log.Layer.RAFT;
import static io.relaymem.simulator.event.EventQueue.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import io.relaymem.api.RecallRequest;
import io.relaymem.api.cluster.DiskStatus;
import io.relaymem.api.cluster.MigrationStep;
import io.relaymem.consensus.log.EntryType;
import io.relaymem.consensus.message.Message;
import io.relaymem.consensus.numbering.IndexJump;
import io.relaymem.consensus.state.ReplicaState;
import io.relaymem.simulator.cluster.AppliedEntry;
import io.relaymem.simulator.cluster.CrashKind;
import io.relaymem.simulator.cluster.ProbingClient;
import io.relaymem.simulator.cluster.SimulatedBackup;
import io.relaymem.simulator.cluster.SimulatedCluster;
import io.relaymem.simulator.cluster.SimulatedRestore;
import io.relaymem.simulator.disk.DiskImage;
import io.relaymem.simulator.model.Requests;
import io.relaymem.simulator.network.MessageFilter;
import io.relaymem.simulator.script.BackupSteps;
import io.relaymem.simulator.script.Script;
import java.util.List;
import org.junit.jupiter.api.Test;

/** What one node reports to a probe, and when it does not report. */
class ReportTest extends Scenario {
    private static final byte[] NAMESPACE = Requests.toBytes(Script.NAMESPACE);

    @Test
    void reportCoversAnAcknowledgedWriteAlsoAfterARestart() {
        script.enterRaftPhase(A);
        script.runOnly(A, B, C).commitWrite(A);
        assertReportCovers(B, EntryType.WRITE);

        script.runOnly(B).getNode(B).restartProcess(CrashKind.PROCESS);
        exchangeMessages();

        assertReportCovers(B, EntryType.WRITE);
    }

    @Test
    void reportIgnoresOtherNamespaces() {
        script.enterRaftPhase(A);
        long index = script.commitWrite(A).getCommittedEntries().getFirst().index();
        script.getCluster().submitWrite(A, script.createWrite("another"), false);
        script.replicateLogs();

        assertThat(readReport(A).reportedIndex()).isEqualTo(index);
        assertThat(readReport(B).reportedIndex()).isEqualTo(index);
    }

    @Test
    void reportCoversAnInstalledSnapshot() {
        useSettings(FREQUENT_SNAPSHOTS);
        script.enterRaftPhase(A);
        long index = script.runOnly(A, B, C)
                .commitWrite(A)
                .getCommittedEntries()
                .getFirst()
                .index();
        for (int count = 0; count < 100; count++) {
            script.getCluster().submitWrite(A, script.createWrite("another"), false);
            exchangeMessages();
        }
        script.runAll().runFor(SECOND);

        assertThat(readReport(E).reportedIndex()).isGreaterThanOrEqualTo(index);
    }

    @Test
    void reportCoversExpiry() {
        script.enterRaftPhase(A);
        script.getCluster()
                .submitWrite(
                        A,
                        Requests.createWrite(Script.NAMESPACE, "r1", Requests.createRemember("m1", "text", 500)),
                        false);
        script.runFor(SECOND);

        assertReportCovers(B, EntryType.EXPIRE);
    }

    @Test
    void reportCoversAReleasedExpiryEntryWithoutSlots() {
        script.enterRaftPhase(A);
        getNode(A).callReplica(replica -> {
            ReplicaState state = replica.getState();
            long previousIndex = state.getLog(RAFT).getLastIndex();
            state.getLog(RAFT)
                    .append(
                            EntryType.EXPIRE,
                            state.getEpoch(RAFT),
                            state.getApplied().getTimestampMs(),
                            0,
                            new byte[0]);
            state.recordLogChange(RAFT, previousIndex);
        });
        script.replicateLogs();

        assertReportCovers(B, EntryType.EXPIRE);
    }

    @Test
    void reportCoversAChangeOfTheWallOffset() {
        script.enterRaftPhase(A);
        script.runFor(SECOND);
        script.getCluster().getNodes().forEach(node -> node.getClock().setWallClockOffsetMs(86_400_000));
        script.runFor(3 * SECOND);

        assertReportCovers(B, EntryType.WALL_OFFSET);
    }

    @Test
    void reportOfTheLeaderCoversAWriteThatTheFenceCommitted() {
        script.enterShadowPhase(A, C);
        script.runOnly(A, C).submitWrite(A);
        exchangeMessages();
        script.runOnly(C, D, E).completeMigrationStep(C, MigrationStep.HANDOFF);
        exchangeMessages();

        assertReportCovers(C, EntryType.WRITE);
    }

    @Test
    void truncatedWriteDoesNotKeepTheReportAboveTheHistory() {
        script.enterRaftPhase(A);
        for (int count = 0; count < 10; count++) {
            script.runOnly(A).submitWrite(A);
        }
        script.replicateLogs();
        script.runOnly(B, C, D).electLeader(B, RAFT);
        script.replicateLogs();
        script.runAll().replicateLogs();

        assertThat(readReport(A).reportedIndex())
                .isLessThanOrEqualTo(getState(A).getApplied().getClientIndex());
    }

    @Test
    void nodeDoesNotReportUntilItHasAppliedAJump() {
        script.enterRaftPhase(A);
        var replies = holdMessages(MessageFilter.ofType(Message.AppendReply.class));
        getNode(A).callReplica(replica -> replica.proposeIndexJump(new IndexJump(1_000_000, 1_000_000)));
        exchangeMessages();
        script.submitWrite(A);
        exchangeMessages();
        assertThat(readReport(B)).isNull();

        replies.releasePackets();
        script.replicateLogs();

        assertReportCovers(B, EntryType.WRITE);
    }

    @Test
    void emptyDiskDoesNotReportUntilItsRejoinIsDurable() {
        script.enterLegacyPhase(A);
        script.commitWrite(A);
        restartWithEmptyDisk(B);
        waitUntilCurrent(B, LEGACY);
        assertThat(readReport(B)).isNull();

        exchangeMessages();

        assertReportCovers(B, EntryType.WRITE);
    }

    @Test
    void supersededDiskStopsReportingBeforeItsNextFsync() {
        script.enterRaftPhase(A);
        getNode(B).crashProcess(CrashKind.PROCESS);
        DiskImage copy = getNode(B).getDisk().copyImage();
        getNode(B).getDisk().moveToHost(1);
        getNode(B).startProcess();
        waitUntilCurrent(B, LEGACY);
        getNode(B).getDisk().restoreImage(copy);
        getNode(B).getDisk().moveToHost(0);
        getNode(B).startProcess();

        script.runUntil("B learns of its later generation", () -> getNode(B).getLowestStatus() != DiskStatus.CURRENT);

        assertThat(readReport(B)).isNull();
    }

    @Test
    void restoredNodeReportsOnlyAfterItsJumpAndRefusesALostCursor() {
        script.enterRaftPhase(A);
        commitWrites(A, 2);
        SimulatedBackup backup = BackupSteps.createBackup(script, A);
        commitWrites(A, 2);
        SimulatedCluster lost = script.getCluster();
        byte[] lostCursor = script.waitForAnswer(lost.submitRecall(A, createPageRequest(null)))
                .getNextCursor();
        SimulatedCluster restored = new SimulatedCluster(lost.getSettings(), lost.getRandom());
        restored.restoreBackup(SimulatedRestore.createAfter(lost, backup, SECOND));
        script.close();
        script = new Script(restored);
        exchangeMessages();
        assertThat(readReport(B)).isNull();

        script.electLeader(A, RAFT);
        script.replicateLogs();

        assertThat(new ProbingClient(restored, createPageRequest(null)).startExecution(getNode(B), false))
                .isNotNull();
        assertThat(new ProbingClient(restored, createPageRequest(lostCursor)).startExecution(getNode(B), false))
                .isNull();
    }

    private static RecallRequest createPageRequest(byte[] cursor) {
        return new RecallRequest.ListByTags(NAMESPACE, List.of(), 1, cursor, RecallRequest.LINEARIZABLE, true);
    }

    private ProbingClient.Reply readReport(int nodeId) {
        return ProbingClient.readReport(getNode(nodeId), NAMESPACE);
    }

    private void assertReportCovers(int nodeId, EntryType type) {
        AppliedEntry lastEntry = script.getCluster().getHistory().stream()
                .filter(entry -> entry.type() == type)
                .toList()
                .getLast();
        assertThat(readReport(nodeId)).isNotNull();
        assertThat(readReport(nodeId).reportedIndex()).isGreaterThanOrEqualTo(lastEntry.index());
    }
}
