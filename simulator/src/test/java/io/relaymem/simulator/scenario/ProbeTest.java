package io.relaymem.simulator.scenario;

import static io.relaymem.consensus.log.Layer.LEGACY;
import static io.relaymem.consensus.log.Layer.RAFT;
import static io.relaymem.simulator.event.EventQueue.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import io.relaymem.api.RecallRequest;
import io.relaymem.api.cluster.MigrationStep;
import io.relaymem.consensus.Replica;
import io.relaymem.consensus.config.Generation;
import io.relaymem.consensus.message.Message;
import io.relaymem.server.probe.NodeReports;
import io.relaymem.simulator.cluster.CrashKind;
import io.relaymem.simulator.cluster.ProbingClient;
import io.relaymem.simulator.disk.DiskImage;
import io.relaymem.simulator.model.Requests;
import io.relaymem.simulator.network.MessageFilter;
import io.relaymem.simulator.script.Script;
import java.util.UUID;
import org.junit.jupiter.api.Test;

/** Which nodes' reports confirm the result of a probed recall. */
class ProbeTest extends Scenario {
    @Test
    void onlyAMajorityOfDistinctNodesConfirms() {
        script.enterRaftPhase(A);
        script.runOnly(A, B, C);
        commitWrites(A, 1);
        holdMessages(MessageFilter.ALL);
        script.runAll();

        assertThat(isConfirmed(E, A, B, C, D)).isFalse();
        assertThat(isConfirmed(E, D, D, E)).isFalse();
        assertThat(isConfirmed(B, D, E)).isTrue();
    }

    @Test
    void leaderConfirmsDespiteAnUndecidedWrite() {
        script.enterRaftPhase(A);
        holdMessages(MessageFilter.ofType(Message.AppendReply.class));
        script.submitWrite(A);
        exchangeMessages();

        assertThat(isConfirmed(A, B, C)).isTrue();
        assertThat(isConfirmed(B, A, C)).isTrue();
        assertThat(isConfirmed(B, C, D, E)).isFalse();
    }

    @Test
    void noFollowerLearnsOfACommitBeforeTheLeader() {
        script.enterRaftPhase(A);
        holdMessages(MessageFilter.ALL.to(A));
        script.submitWrite(A);
        exchangeMessages();

        script.submitRecall(B);
        script.replicateLogs();

        assertThat(getState(B).getApplied().getPosition())
                .isEqualTo(getState(A).getApplied().getPosition());
    }

    @Test
    void deposedLeaderConfirmsNothingThatItsSuccessorCommitted() {
        script.enterRaftPhase(A);
        script.runOnly(A, C).submitWrite(A);
        exchangeMessages();
        script.runOnly(C, D, E).electLeader(C, RAFT);
        runUntilOnlyCHasAppliedItsLog();

        assertThat(isConfirmed(A, B, D, E)).isFalse();
    }

    @Test
    void leaseHolderConfirmsNothingThatTheFenceCommitted() {
        useSettings(LONG_LEASE);
        script.enterShadowPhase(A, C);
        script.runOnly(A, C).submitWrite(A);
        exchangeMessages();
        script.runOnly(C, D, E).getCluster().submitMigration(C, MigrationStep.HANDOFF);
        waitForFence(C);
        runUntilOnlyCHasAppliedItsLog();

        assertThat(isConfirmed(A, B, D, E)).isFalse();
    }

    @Test
    void newLeaderConfirmsNothingBeforeItsFirstCommit() {
        script.enterRaftPhase(A);
        holdMessages(MessageFilter.ofType(
                        Message.Append.class, append -> append.entries().entryCount() == 0)
                .from(A));
        script.commitWrite(A);
        holdMessages(MessageFilter.ofType(Message.AppendReply.class).to(C));
        script.runOnly(B, C, D, E);
        exchangeMessages();
        script.electLeader(C, RAFT);
        exchangeMessages();

        assertThat(isConfirmed(C, B, D, E)).isFalse();
    }

    @Test
    void replacedMachineCompletesNoMajority() {
        script.enterRaftPhase(A);
        int oldB = script.getCluster().replaceMachine(B, new Generation(1, "host2"));
        getNode(B).startProcess();
        script.runOnly(B, D).replicateLogs();
        holdMessages(MessageFilter.ALL);
        script.runAll();

        assertThat(isConfirmed(E, oldB, C)).isTrue();
        assertThat(isConfirmed(E, oldB, D)).isFalse();
    }

    @Test
    void oldDiskThatMatchesItsWitnessCompletesNoMajority() {
        script.enterRaftPhase(A);
        getNode(B).crashProcess(CrashKind.PROCESS);
        DiskImage copy = getNode(B).getDisk().copyImage();
        getNode(B).getDisk().moveToHost(1);
        getNode(B).startProcess();
        script.runOnly(A, B, C, D);
        waitUntilCurrent(B, LEGACY);
        script.runOnly(A, B, C).commitWrite(A);

        holdMessages(MessageFilter.ALL);
        getNode(B).getDisk().restoreImage(copy);
        getNode(B).getDisk().moveToHost(0);
        getNode(B).startProcess();
        script.runAll();
        exchangeMessages();

        assertThat(isConfirmed(E, B, D)).isFalse();
    }

    /** An operator declares one of two old disks current: C and E then lead the same term. */
    @Test
    void resultOfADivergedNodeIsNotConfirmed() {
        script.enterRaftPhase(D);
        DiskImage diskOfA = getNode(A).getDisk().copyImage();
        DiskImage diskOfB = getNode(B).getDisk().copyImage();
        int commonEntryCount = script.getCluster().getHistory().size();
        script.runOnly(A, B, C).electLeader(C, RAFT);
        commitWrites(C, 10);
        script.forkHistory(commonEntryCount);
        rebootWithOldDisk(A, diskOfA);
        rebootWithOldDisk(B, diskOfB);
        getNode(A).callReplica(Replica::declareCurrent);
        script.runOnly(A, B).runFor(6 * SECOND);
        getNode(D).restartProcess(CrashKind.PROCESS);
        script.runOnly(A, B, D, E).electLeader(E, RAFT);
        waitUntilCurrent(A, LEGACY);
        waitUntilCurrent(B, LEGACY);
        script.replicateLogs();

        // C can learn these generations from a node that has applied too little to contradict it.
        for (int nodeId : new int[] {A, B}) {
            long generation = getNode(nodeId).getDiskGeneration();
            getNode(C)
                    .callReplica(_ -> getState(C)
                            .recordHardState(getState(C).getHardState().withDiskGeneration(nodeId, generation)));
        }
        script.runOnly(C);
        exchangeMessages();

        assertThat(isConfirmed(C, A, B, D, E)).isFalse();
        // The contexts must also differ without the lagging peers.
        assertThat(getState(C).getReports().getView().contextHash())
                .isNotEqualTo(getState(A).getReports().getView().contextHash());
        restartWithEmptyDisk(C);
    }

    @Test
    void clustersWithEqualStateHaveDifferentContexts() {
        script.enterLegacyPhase(A);

        assertThat(computeContextHash(new UUID(0, 1))).isNotEqualTo(computeContextHash(new UUID(0, 2)));
    }

    private long computeContextHash(UUID clusterId) {
        NodeReports reports =
                new NodeReports(clusterId, A, getNode(A).getReplica()::getReportView, getNode(A)::getEngine);
        return reports.createHeader(reports.getView()).contextHash();
    }

    private void runUntilOnlyCHasAppliedItsLog() {
        script.runUntil(
                "C applies its log",
                () -> getState(C).getApplied().getPosition().equals(getState(C).getEnd()));
        holdMessages(MessageFilter.ALL);
        script.runAll();
    }

    private boolean isConfirmed(int servingId, int... probedIds) {
        RecallRequest request = Requests.createList(Script.NAMESPACE, RecallRequest.LINEARIZABLE);
        ProbingClient client = new ProbingClient(script.getCluster(), request);
        for (int probedId : probedIds) {
            client.receiveReply(ProbingClient.readReport(getNode(probedId), request.namespace()));
        }
        ProbingClient.Execution execution = client.startExecution(getNode(servingId), false);
        assertThat(execution).isNotNull();
        client.receiveReply(execution.pollReply());
        if (!execution.isFinished()) {
            script.runFor(execution.getRemainingNanos());
            client.receiveReply(execution.pollReply());
        }
        assertThat(execution.isFinished()).isTrue();
        return client.isConfirmed();
    }
}
