package io.relaymem.simulator.scenario;

import static io.relaymem.consensus.log.Layer.LEGACY;
import static io.relaymem.consensus.log.Layer.RAFT;
import static io.relaymem.simulator.event.EventQueue.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import io.relaymem.api.RecallRequest;
import io.relaymem.api.cluster.DiskStatus;
import io.relaymem.api.cluster.MigrationStep;
import io.relaymem.consensus.config.Generation;
import io.relaymem.consensus.config.Generations;
import io.relaymem.consensus.message.Message;
import io.relaymem.consensus.request.MaintenanceOutcome;
import io.relaymem.consensus.request.ReplacementRequest;
import io.relaymem.simulator.cluster.CrashKind;
import io.relaymem.simulator.cluster.RecallAttempt;
import io.relaymem.simulator.cluster.WriteAttempt;
import io.relaymem.simulator.disk.DiskImage;
import io.relaymem.simulator.model.Requests;
import io.relaymem.simulator.network.Interceptor;
import io.relaymem.simulator.network.MessageFilter;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

/** A replaced machine keeps running, and some nodes do not know of its replacement. The two never both count. */
class ReplacementTest extends Scenario {
    private static final Generation SECOND_MACHINE = new Generation(1, "host2");

    @Test
    void replacedLeaderCommitsNothingAndStopsWhenItLearns() {
        script.enterRaftPhase(B);
        int oldB = replaceUnknownToE();
        Interceptor toReplacement = holdMessages(MessageFilter.ALL.to(B));
        script.replicateLogs();

        WriteAttempt lateWrite = script.runOnly(oldB, D, E).submitWrite(oldB);
        assertThat(script.waitForAnswer(lateWrite).isAcknowledged()).isFalse();

        script.getNetwork().deliverPacket(toReplacement.getPackets().getFirst().withReceiver(oldB));
        exchangeMessages();
        assertThat(getNode(oldB).isRunning()).isFalse();
    }

    @Test
    void countedBarrierReplyOfTheOldMachineIsDiscarded() {
        RecallAttempt recall = recallWithLateReply(D);

        assertThat(script.waitForAnswer(recall).isServed()).isFalse();
    }

    @Test
    void lateBarrierReplyOfTheOldMachineIsNotCounted() {
        RecallAttempt recall = recallWithLateReply(B);

        assertThat(script.waitForAnswer(recall).isServed()).isFalse();
    }

    @Test
    void countedNamespaceReplyOfTheOldMachineIsDiscarded() {
        script.enterRaftPhase(A);
        script.runOnly(A, C, D).commitWrite(A);
        int oldB = startReplacement(SECOND_MACHINE);
        holdMessages(MessageFilter.ofType(Message.PeerReport.class).to(E));
        Interceptor namespaceReplies = holdMessages(MessageFilter.ofType(
                        Message.BarrierReply.class, reply -> !reply.lastWrites().isEmpty())
                .from(D));
        Interceptor namespaceRequests = holdMessages(
                MessageFilter.ofType(Message.Barrier.class, request -> request.namespaceHashes().length > 0)
                        .to(D));
        script.runOnly(oldB, D, E);
        RecallAttempt recall =
                script.getCluster().submitRecall(E, Requests.createList("unwritten", RecallRequest.LINEARIZABLE));
        script.runUntil("the namespace round starts", namespaceRequests::hasPackets);
        exchangeMessages();
        script.runOnly(B, D);
        exchangeMessages();
        deliverHeldMessages(namespaceRequests, D);

        script.runOnly(E);
        deliverHeldMessages(namespaceReplies, E);

        assertThat(recall.isServed()).isFalse();
    }

    @Test
    void generationSurvivesARestart() {
        script.enterRaftPhase(A);
        int oldB = replaceUnknownToE();
        getNode(D).restartProcess(CrashKind.DEVICE_POWER_LOSS);

        RecallAttempt recall = script.runOnly(oldB, D, E).submitRecall(D);

        assertThat(script.waitForAnswer(recall).isServed()).isFalse();
    }

    @Test
    void countedAcknowledgementOfTheOldMachineIsDiscarded() {
        script.enterRaftPhase(A);
        WriteAttempt write = script.runOnly(A, B).submitWrite(A);
        exchangeMessages();
        startReplacement(SECOND_MACHINE);
        holdMessages(MessageFilter.ALL.to(B));
        script.runOnly(A, B);
        exchangeMessages();

        script.runOnly(A, C).replicateLogs();

        assertThat(write.isAcknowledged()).isFalse();
    }

    @Test
    void confirmedVoteOfTheOldMachineIsDiscarded() {
        script.enterRaftPhase(A);
        Interceptor confirmations =
                holdMessages(MessageFilter.ofType(Message.Confirm.class).to(D));
        script.runOnly(B, D, E).startElection(E, RAFT);
        exchangeMessages();
        startReplacement(SECOND_MACHINE);
        script.runOnly(B, D);
        exchangeMessages();

        script.runOnly(D, E);
        deliverHeldMessages(confirmations, D);

        assertThat(getNode(E).isLeader(RAFT)).isFalse();
    }

    @Test
    void replacementWithACopyOfTheOldDiskStartsStale() {
        script.enterRaftPhase(A);
        DiskImage copy = getNode(B).getDisk().copyImage();
        script.getCluster().replaceMachine(B, SECOND_MACHINE);

        rebootWithOldDisk(B, copy);

        assertThat(getNode(B).getLowestStatus()).isEqualTo(DiskStatus.STALE);
    }

    @Test
    void twoReplacementsWithOneNumberHaveOneWinner() {
        script.enterRaftPhase(A);
        startReplacement(new Generation(SECOND_MACHINE.number(), "host1"));
        waitUntilCurrent(B, LEGACY);
        int firstReplacement = startReplacement(SECOND_MACHINE);
        script.runOnly(A, B, C, D).runFor(SECOND);
        assertThat(getNode(B).getLowestStatus()).isEqualTo(DiskStatus.CURRENT);
        script.runOnly(A, B, C).commitWrite(A);

        RecallAttempt recall = script.runOnly(firstReplacement, D, E).submitRecall(E);

        assertThat(script.waitForAnswer(recall).isServed()).isFalse();
    }

    @Test
    void replacedLeaseHolderCommitsNothingAfterAHandoffThroughItsReplacement() {
        useSettings(LONG_LEASE);
        script.enterShadowPhase(B, A);
        int oldB = startReplacement(SECOND_MACHINE);
        script.runOnly(A, B, C, D).completeMigrationStep(A, MigrationStep.HANDOFF);
        waitUntilCurrent(B, LEGACY);
        script.runOnly(A, B, C).commitWrite(A);

        WriteAttempt lateWrite = script.runOnly(oldB, D, E).submitWrite(oldB);
        RecallAttempt lateRecall = script.submitRecall(oldB);

        assertThat(script.waitForAnswer(lateWrite).isAcknowledged()).isFalse();
        assertThat(script.waitForAnswer(lateRecall).isServed()).isFalse();
    }

    @Test
    void commandRequiresAStoppedNodeAndAQuorumWithoutIt() {
        script.enterRaftPhase(A);
        assertThat(requestReplacement(false)).isInstanceOf(MaintenanceOutcome.Rejected.class);

        script.runOnly(C, D).runFor(SECOND);
        assertThat(requestReplacement(false)).isInstanceOf(MaintenanceOutcome.Unavailable.class);
        assertThat(getNode(C).getReplica().getGenerations()).isEqualTo(Generations.INITIAL);

        assertThat(requestReplacement(true)).isInstanceOf(MaintenanceOutcome.Done.class);
        script.runOnly(C, D).runFor(SECOND);
        assertThat(getNode(D).getReplica().getGenerations().getGeneration(B)).isEqualTo(SECOND_MACHINE);
    }

    /** Sends the operator's command for B to C. If C creates the generation, the new machine exists, but is stopped. */
    private MaintenanceOutcome requestReplacement(boolean acceptsDataLoss) {
        List<MaintenanceOutcome> outcomes = new ArrayList<>();
        ReplacementRequest request = new ReplacementRequest(B, SECOND_MACHINE.address(), acceptsDataLoss);
        getNode(C).callReplica(replica -> replica.replaceMachine(request, outcomes::add));
        script.runUntil("the command is answered", () -> !outcomes.isEmpty());
        if (outcomes.getFirst() instanceof MaintenanceOutcome.Done) {
            script.getCluster().replaceMachine(B, SECOND_MACHINE);
        }
        return outcomes.getFirst();
    }

    /** Returns the id of B's old machine. */
    private int startReplacement(Generation generation) {
        int oldB = script.getCluster().replaceMachine(B, generation);
        getNode(B).startProcess();
        return oldB;
    }

    /** Lets a new machine of B rejoin under A while E and the old machine, whose id is returned, are cut off. */
    private int replaceUnknownToE() {
        int oldB = startReplacement(SECOND_MACHINE);
        script.runOnly(A, B, C, D).electLeader(A, RAFT);
        waitUntilCurrent(B, LEGACY);
        return oldB;
    }

    /** E asks D and B's old machine for a barrier, hears from {@code lateNodeId} last, and then reaches D's position. */
    private RecallAttempt recallWithLateReply(int lateNodeId) {
        script.enterRaftPhase(A);
        Interceptor appends = holdMessages(selectAppends(RAFT).to(E));
        int oldB = replaceUnknownToE();
        appends.stopIntercepting();
        script.runOnly(A, B, C).commitWrite(A);

        Interceptor lateReplies = holdMessages(packet -> packet.envelope().sender() == lateNodeId);
        RecallAttempt recall = script.runOnly(oldB, D, E).submitRecall(E);
        exchangeMessages();
        lateReplies.releasePackets();
        appends.releasePackets();
        return recall;
    }
}
