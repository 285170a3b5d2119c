package io.relaymem.simulator.scenario;

import static io.relaymem.consensus.log.Layer.LEGACY;
import static io.relaymem.consensus.log.Layer.RAFT;
import static io.relaymem.simulator.event.EventQueue.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import io.relaymem.api.cluster.DiskStatus;
import io.relaymem.consensus.config.Generation;
import io.relaymem.consensus.message.Envelope;
import io.relaymem.consensus.message.Message;
import io.relaymem.consensus.request.CompactionOutcome;
import io.relaymem.simulator.cluster.CrashKind;
import io.relaymem.simulator.cluster.SimulatedNode;
import io.relaymem.simulator.cluster.WriteAttempt;
import io.relaymem.simulator.disk.DiskImage;
import io.relaymem.simulator.network.Interceptor;
import io.relaymem.simulator.network.MessageFilter;
import io.relaymem.simulator.network.Packet;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

/** A witness that stayed on a host neither makes an old copy current nor an intact disk stale. */
class MovedDiskTest extends Scenario {
    private static final int FIRST_HOST = 0;
    private static final int SECOND_HOST = 1;
    private static final long LATER_GENERATION = 1L << 40;

    @Test
    void copyFromTheSecondHostIsUnverifiedOnTheFirst() {
        script.enterRaftPhase(A);
        startOnHost(B, SECOND_HOST);
        waitUntilCurrent(B, LEGACY);
        script.replicateLogs();
        DiskImage copy = getNode(B).getDisk().copyImage();
        script.runOnly(A, B, C).commitWrite(A);

        startCopyOnFirstHost(copy);

        assertThat(getNode(B).getLowestStatus()).isEqualTo(DiskStatus.UNVERIFIED);
        assertThat(script.runOnly(B, D, E).tryElectLeader(D, RAFT, 3)).isFalse();
    }

    @Test
    void copyThatMatchesTheFirstWitnessCompletesNoQuorum() {
        script.enterRaftPhase(A);
        getNode(B).crashProcess(CrashKind.PROCESS);
        DiskImage copy = getNode(B).getDisk().copyImage();
        startOnHost(B, SECOND_HOST);
        script.runOnly(A, B, C, D);
        waitUntilCurrent(B, LEGACY);
        script.runOnly(A, B, C).commitWrite(A);

        startCopyOnFirstHost(copy);
        getNode(D).restartProcess(CrashKind.DEVICE_POWER_LOSS);

        script.runOnly(B, D, E);
        assertThat(script.waitForAnswer(script.submitRecall(D)).isServed()).isFalse();
        assertThat(script.tryElectLeader(D, RAFT, 3)).isFalse();
        assertThat(getNode(B).getLowestStatus()).isEqualTo(DiskStatus.UNVERIFIED);
    }

    @Test
    void countedAcknowledgementOfAnEarlierDiskIsDiscarded() {
        script.enterRaftPhase(A);
        WriteAttempt write = script.runOnly(A, B).submitWrite(A);
        exchangeMessages();

        requestRejoinWithEmptyDisk();
        script.runOnly(A, C).replicateLogs();

        assertThat(write.isAcknowledged()).isFalse();
    }

    @Test
    void lateAcknowledgementOfAnEarlierDiskIsNotCounted() {
        script.enterRaftPhase(A);
        Interceptor replies =
                holdMessages(MessageFilter.ofType(Message.AppendReply.class).from(B));
        WriteAttempt write = script.runOnly(A, B).submitWrite(A);
        exchangeMessages();
        Packet lateReply = replies.getPackets().getLast();

        requestRejoinWithEmptyDisk();
        script.getNetwork().deliverPacket(lateReply);
        script.runOnly(A, C).replicateLogs();

        assertThat(write.isAcknowledged()).isFalse();
    }

    @Test
    void supersededLeaderDoesNotCountItselfBeforeItsDemotionIsDurable() {
        script.enterRaftPhase(A);
        Interceptor replies =
                holdMessages(MessageFilter.ofType(Message.AppendReply.class).from(C));
        WriteAttempt write = script.runOnly(A, B, C).submitWrite(A);
        exchangeMessages();
        getNode(A).setDiskStalled(true);

        deliverWithLaterGeneration(replies.getPackets().getLast());

        assertThat(write.isAcknowledged()).isFalse();
    }

    @Test
    void replyAsCurrentNeverCarriesTheSupersedingGeneration() {
        script.enterRaftPhase(A);
        Interceptor appends = holdMessages(selectAppends(RAFT).to(B));
        Interceptor replies = holdMessages(
                MessageFilter.ofType(Message.BarrierReply.class, reply -> reply.status() == DiskStatus.CURRENT)
                        .from(B));
        script.replicateLogs();
        holdMessages(MessageFilter.ofType(Message.PeerReport.class).from(B));
        getNode(B).setDiskStalled(true);

        deliverWithLaterGeneration(appends.getPackets().getLast());
        script.submitRecall(E);
        exchangeMessages();

        assertThat(replies.getPackets())
                .extracting(packet -> packet.envelope().diskGenerations().getGeneration(B))
                .containsOnly(0L);
    }

    @Test
    void rejoinEntryOfASupersededGenerationHasNoEffect() {
        script.enterLegacyPhase(A);
        Interceptor requests = holdMessages(MessageFilter.ofType(Message.ControlRequest.class));
        restartWithEmptyDisk(B);
        script.runUntil("B asks to rejoin", requests::hasPackets);
        Packet firstRequest = requests.getPackets().getFirst();
        Interceptor reports =
                holdMessages(MessageFilter.ofType(Message.PeerReport.class).to(B));
        script.runUntil("a peer reports to B", reports::hasPackets);

        deliverWithLaterGeneration(reports.getPackets().getLast());
        script.replicateLogs();
        Envelope latest = requests.getPackets().getLast().envelope();
        script.getNetwork().deliverPacket(firstRequest.withEnvelope(latest).withMessage(firstRequest.message()));
        script.replicateLogs();

        assertThat(getNode(B).getLowestStatus()).isEqualTo(DiskStatus.STALE);
    }

    @Test
    void startOfAllNodesWithoutTheirVolumesChangesNothing() {
        script.enterRaftPhase(A);
        script.commitWrite(A);
        List<SimulatedNode> nodes = script.getCluster().getNodes();
        nodes.forEach(node -> node.getDisk().unmountVolume());
        exchangeMessages();
        script.getCluster().startNodes();
        script.runFor(SECOND);

        for (int nodeId : List.of(A, B, C)) {
            getNode(nodeId).getDisk().mountVolume();
            getNode(nodeId).startProcess();
            script.runFor(SECOND);

            assertThat(getNode(nodeId).getLowestStatus()).isEqualTo(DiskStatus.CURRENT);
        }
    }

    @Test
    void volumesThatWereCompactedOnOtherHostsReturnUnverified() {
        script.enterRaftPhase(A);
        script.commitWrite(A);
        List<Integer> nodeIds = List.of(A, B, C, D, E);
        nodeIds.forEach(nodeId -> startOnHost(nodeId, SECOND_HOST));
        script.allowElections();
        nodeIds.forEach(nodeId -> waitUntilCurrent(nodeId, LEGACY));
        nodeIds.forEach(this::compactFiles);

        nodeIds.forEach(nodeId -> startOnHost(nodeId, FIRST_HOST));

        assertThat(script.getCluster().getNodes())
                .extracting(SimulatedNode::getLowestStatus)
                .containsOnly(DiskStatus.UNVERIFIED);
    }

    @Test
    void volumeThatWasCompactedWithoutRejoiningReturnsUnverified() {
        script.enterRaftPhase(A);
        script.runOnly(B);
        startOnHost(B, SECOND_HOST);
        exchangeMessages();
        compactFiles(B);

        startOnHost(B, FIRST_HOST);

        assertThat(getNode(B).getLowestStatus()).isEqualTo(DiskStatus.UNVERIFIED);
    }

    @Test
    @ExpectedToFail("a disk generation does not show whether its rejoin was committed")
    void abandonedStartOnAnotherDiskDemotesNoCurrentNode() {
        script.enterRaftPhase(A);
        getNode(B).crashProcess(CrashKind.PROCESS);
        DiskImage intactDisk = getNode(B).getDisk().copyImage();
        script.runOnly(A, B);
        getNode(B).getDisk().moveToHost(SECOND_HOST);
        requestRejoinWithEmptyDisk();
        getNode(A).crashProcess(CrashKind.PROCESS);
        script.runOnly(B, C, D, E);
        startCopyOnFirstHost(intactDisk);
        script.runFor(SECOND);
        script.requireStep("B is current again", getNode(B).getLowestStatus() == DiskStatus.CURRENT);

        script.runOnly(A, B);
        getNode(A).startProcess();
        script.runFor(SECOND);

        assertThat(getNode(B).getLowestStatus()).isEqualTo(DiskStatus.CURRENT);
    }

    @Test
    void abandonedRejoinOfAReplacedMachineDoesNotDemoteItsReplacement() {
        script.enterRaftPhase(A);
        script.runOnly(A, B);
        requestRejoinWithEmptyDisk();
        getNode(B).restartProcess(CrashKind.PROCESS);
        script.replicateLogs();
        long abandonedGeneration = getNode(B).getDiskGeneration();
        script.getNetwork().removeInterceptors();
        getNode(B).crashProcess(CrashKind.PROCESS);
        exchangeMessages();
        script.getCluster().replaceMachine(B, new Generation(1, "host2"));
        script.runOnly(B, C, D, E).runFor(SECOND);
        getNode(B).startProcess();
        script.electLeader(C, RAFT);
        waitUntilCurrent(B, LEGACY);
        long currentGeneration = getNode(B).getDiskGeneration();
        script.requireStep("the replacement has the lower generation", currentGeneration < abandonedGeneration);

        Interceptor toA = holdMessages(MessageFilter.ALL.to(A));
        script.runOnly(A, B, C).runFor(SECOND);
        toA.releasePackets();
        script.runFor(SECOND);

        assertThat(getNode(B).getLowestStatus()).isEqualTo(DiskStatus.CURRENT);
        assertThat(getState(A).getHardState().diskGenerations().getGeneration(B))
                .isEqualTo(currentGeneration);
    }

    private void startOnHost(int nodeId, int hostId) {
        getNode(nodeId).getDisk().moveToHost(hostId);
        getNode(nodeId).startProcess();
    }

    private void startCopyOnFirstHost(DiskImage copy) {
        getNode(B).getDisk().restoreImage(copy);
        startOnHost(B, FIRST_HOST);
    }

    /** Lets A learn B's next generation, without an acknowledgement that would replace the earlier one. */
    private void requestRejoinWithEmptyDisk() {
        holdMessages(MessageFilter.ofType(Message.AppendReply.class).from(B));
        restartWithEmptyDisk(B);
        script.runOnly(A, B).replicateLogs();
    }

    /** Tells the receiver that a process on another host has taken a later generation of its node id. */
    private void deliverWithLaterGeneration(Packet packet) {
        Envelope envelope = packet.envelope();
        script.getNetwork()
                .deliverPacket(packet.withEnvelope(new Envelope(
                        envelope.sender(),
                        envelope.incarnation(),
                        envelope.generations(),
                        envelope.diskGenerations().withGeneration(packet.receiver(), LATER_GENERATION),
                        envelope.origin(),
                        envelope.historyEnd(),
                        envelope.message(),
                        envelope.versions(),
                        envelope.erasedIndex(),
                        envelope.hints())));
        exchangeMessages();
    }

    private void compactFiles(int nodeId) {
        List<CompactionOutcome> outcomes = new ArrayList<>();
        getNode(nodeId).callReplica(replica -> replica.getStorageCommands().compactFiles(outcomes::add));
        script.runUntil("node " + nodeId + " has compacted its files", () -> !outcomes.isEmpty());
    }
}
