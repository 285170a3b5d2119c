package io.relaymem.simulator.scenario;

import static io.relaymem.consensus.log.Layer.LEGACY;
import static io.relaymem.consensus.log.Layer.RAFT;
import static io.relaymem.simulator.event.EventQueue.MILLISECOND;
import static io.relaymem.simulator.event.EventQueue.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import io.relaymem.api.WriteRequest;
import io.relaymem.api.cluster.MigrationStep;
import io.relaymem.consensus.log.Layer;
import io.relaymem.consensus.message.Envelope;
import io.relaymem.consensus.message.Message;
import io.relaymem.consensus.message.RoundKind;
import io.relaymem.consensus.view.ClusterView;
import io.relaymem.consensus.view.ReplicaProgress;
import io.relaymem.simulator.cluster.CrashKind;
import io.relaymem.simulator.cluster.MigrationAttempt;
import io.relaymem.simulator.cluster.WriteAttempt;
import io.relaymem.simulator.model.Requests;
import io.relaymem.simulator.network.Interceptor;
import io.relaymem.simulator.network.MessageFilter;
import io.relaymem.simulator.script.Script;
import org.junit.jupiter.api.Test;

/** Schedules that gave other systems two leaders, the wrong leader, or none. */
class LeadershipTest extends Scenario {
    @Test
    void transferWithoutATargetAvoidsImpairedNodes() {
        script.enterRaftPhase(A);
        for (int nodeId : new int[] {B, C, E}) {
            getNode(nodeId).callReplica(replica -> replica.setHint(Envelope.IMPAIRED, true));
        }
        exchangeMessages();
        assertThat(getNode(A).getReplica().getProgress().peers())
                .extracting(ReplicaProgress.Peer::impaired)
                .containsExactly(true, true, false, true);
        getNode(A).callReplica(replica -> replica.requestTransfer(ClusterView.NO_NODE, _ -> {}));
        script.runUntil("node D leads", () -> getState(D).isLeader(Layer.RAFT));
    }

    @Test
    void leaderOutlastsAPauseOnlyIfItHasAnnouncedIt() {
        script.enterRaftPhase(A);
        script.runFor(30 * SECOND);
        for (boolean isAnnounced : new boolean[] {true, false}) {
            getNode(A).callReplica(replica -> replica.setHint(Envelope.PAUSING, isAnnounced));
            script.runFor(200 * MILLISECOND);
            getNode(A).pauseProcess();
            script.runFor(600 * MILLISECOND);
            assertThat(getState(B).getLayer(RAFT).getLeaderId()).isEqualTo(isAnnounced ? A : ClusterView.NO_NODE);
            getNode(A).resumeProcess();
        }
    }

    @Test
    void pausedLeaderStopsClaimingWritesWithoutRunning() {
        script.enterRaftPhase(A);
        getNode(A).pauseProcess();
        script.electLeader(B, RAFT);
        script.runFor(SECOND);

        assertThat(getNode(A).getView().acceptsWrites()).isFalse();
    }

    @Test
    void isolatedHolderStopsClaimingWritesWhateverItsLeaseSays() {
        useSettings(LONG_LEASE);
        script.enterLegacyPhase(A);
        script.getNetwork().isolateNodes(A, B);
        script.runFor(SECOND);

        assertThat(getNode(A).isLeader(LEGACY)).isTrue();
        assertThat(getNode(A).getView().acceptsWrites()).isFalse();
    }

    @Test
    void voteIsNotSentBeforeItIsDurable() {
        script.enterRaftPhase(E);
        getNode(C).setDiskStalled(true);
        script.runOnly(A, B, C).tryElectLeader(A, RAFT, 1);
        script.runOnly(C, D, E);
        getNode(C).restartProcess(CrashKind.DEVICE_POWER_LOSS);
        getNode(C).setDiskStalled(false);

        assertThat(script.tryElectLeader(D, RAFT, 1)).isTrue();
        assertThat(getNode(A).isLeader(RAFT)).isFalse();
    }

    @Test
    void candidateAsksForVotesOnlyAfterItsOwnIsDurable() {
        script.enterRaftPhase(E);
        Interceptor requests = holdMessages(selectRequests(RoundKind.VOTE));
        getNode(A).setDiskStalled(true);
        script.startElection(A, RAFT);
        script.replicateLogs();
        assertThat(requests.hasPackets()).isFalse();

        getNode(A).setDiskStalled(false);
        exchangeMessages();
        assertThat(requests.hasPackets()).isTrue();
    }

    @Test
    void nodeWithAShortLogIsNotElected() {
        script.enterRaftPhase(A);
        script.runOnly(A, B, C).commitWrite(A);
        script.runOnly(C, D, E);
        for (int nodeId : new int[] {E, D, C}) {
            getNode(nodeId).restartProcess(CrashKind.PROCESS);
        }

        assertThat(script.tryElectLeader(E, RAFT, 3)).isFalse();
        script.electLeader(C, RAFT);
    }

    @Test
    void oneBrokenLinkCausesNoElection() {
        script.enterRaftPhase(A);
        long epoch = getNode(A).getView().epoch();
        script.allowElections();
        script.getNetwork().blockLink(A, B);
        script.getNetwork().blockLink(B, A);
        script.runFor(20 * SECOND);

        assertThat(getNode(C).getView().leader()).isEqualTo(A);
        assertThat(getNode(C).getView().epoch()).isEqualTo(epoch);
    }

    @Test
    void leaderWithAHungDiskIsReplaced() {
        script.enterRaftPhase(A);
        script.allowElections();
        getNode(A).setDiskStalled(true);
        script.commitWrite(A);
        script.runFor(2 * SECOND);

        assertThat(getNode(C).getView().leader()).isNotIn(A, ClusterView.NO_NODE);
    }

    @Test
    void transferWaitsForNeitherALeaseNorATimeout() {
        useSettings(LONG_LEASE);
        script.enterLegacyPhase(A);
        WriteAttempt write = appendInIsolation(A);
        script.runOnly(A, C, D);
        getNode(A).callReplica(replica -> replica.transferLeadership(LEGACY, nodeId -> nodeId == D));
        script.runFor(20 * MILLISECOND);

        assertThat(getNode(D).getView().acceptsWrites()).isTrue();
        assertThat(write.isAcknowledged()).isTrue();
    }

    @Test
    void preparedHandoffKeepsTheWritesOnTheLeaseHolder() {
        script.enterShadowPhase(A, B);

        MigrationAttempt handoff = script.getCluster().submitPreparedMigration(C, MigrationStep.HANDOFF);
        script.runFor(40 * MILLISECOND);

        assertThat(handoff.isDone()).isTrue();
        assertThat(getNode(A).isLeader(RAFT)).isTrue();
        assertThat(getNode(A).getView().acceptsWrites()).isTrue();
    }

    @Test
    void preparedHandoffHoldsNoElectionIfTheLeaseHolderLeadsRaft() {
        script.enterShadowPhase(A, A);
        long term = getState(A).getEpoch(RAFT);

        MigrationAttempt handoff = script.getCluster().submitPreparedMigration(C, MigrationStep.HANDOFF);
        script.runFor(40 * MILLISECOND);

        assertThat(handoff.isDone()).isTrue();
        assertThat(getState(A).getEpoch(RAFT)).isEqualTo(term);
    }

    @Test
    void preparedHandoffProceedsAfterAResignationInFavourOfAPausedLeaseHolder() {
        useSettings(LONG_LEASE);
        script.enterShadowPhase(A, B);
        script.allowElections();
        getNode(A).pauseProcess();

        MigrationAttempt handoff = script.getCluster().submitPreparedMigration(C, MigrationStep.HANDOFF);
        exchangeMessages();
        assertThat(getNode(B).isLeader(RAFT)).isFalse();
        script.runFor(300 * MILLISECOND);

        assertThat(handoff.isDone()).isTrue();
    }

    @Test
    void distantNodesCompleteAnElectionAfterTheNearOnesFail() {
        script.enterRaftPhase(A);
        script.allowElections();
        holdMessages(packet -> {
            boolean isDistant = packet.sender() >= D || packet.receiver() >= D;
            if (isDistant) {
                script.getCluster()
                        .getEvents()
                        .scheduleEvent(
                                100 * MILLISECOND, () -> script.getNetwork().deliverPacket(packet));
            }
            return isDistant;
        });
        script.runFor(5 * SECOND);

        getNode(A).crashProcess(CrashKind.PROCESS);
        getNode(B).crashProcess(CrashKind.PROCESS);
        script.runFor(10 * SECOND);

        assertThat(script.getCluster().getNodes()).anyMatch(node -> node.isLeader(RAFT));
    }

    @Test
    void preparedHandoffProceedsWithoutAPausedLeaseHolder() {
        useSettings(LONG_LEASE);
        script.enterShadowPhase(A, B);
        getNode(A).pauseProcess();
        holdMessages(MessageFilter.ofType(Message.TransferRequest.class, _ -> true));

        MigrationAttempt handoff = script.getCluster().submitPreparedMigration(C, MigrationStep.HANDOFF);
        script.runFor(50 * MILLISECOND);
        assertThat(getState(B).getFence()).isNull();
        script.runFor(120 * MILLISECOND);

        assertThat(handoff.isDone()).isTrue();
        assertThat(getNode(B).getView().acceptsWrites()).isTrue();
    }

    @Test
    void leadersWrongClockExpiresNothing() {
        script.enterRaftPhase(A);
        WriteRequest request =
                Requests.createWrite(Script.NAMESPACE, "r1", Requests.createRemember("m1", "text", 600_000));
        script.waitForAnswer(script.getCluster().submitWrite(A, request, false));
        getNode(A).getClock().setWallClockOffsetMs(3_600_000);
        script.runFor(SECOND);

        assertThat(getNode(A).getEngine().getStatistics().memoryCount()).isEqualTo(1);
    }
}
