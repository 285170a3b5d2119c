package io.relaymem.simulator.scenario;

import static io.relaymem.consensus.log.Layer.LEGACY;
import static io.relaymem.consensus.log.Layer.RAFT;
import static io.relaymem.simulator.event.EventQueue.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import io.relaymem.api.cluster.DiskStatus;
import io.relaymem.api.cluster.MigrationStep;
import io.relaymem.consensus.message.Message;
import io.relaymem.consensus.port.HardState;
import io.relaymem.consensus.port.ReplicaListener;
import io.relaymem.consensus.request.MigrationOutcome;
import io.relaymem.simulator.cluster.ClusterObserver;
import io.relaymem.simulator.cluster.ClusterSettings;
import io.relaymem.simulator.cluster.CrashKind;
import io.relaymem.simulator.cluster.MigrationAttempt;
import io.relaymem.simulator.cluster.SimulatedNode;
import io.relaymem.simulator.network.Interceptor;
import io.relaymem.simulator.network.MessageFilter;
import io.relaymem.simulator.network.Packet;
import io.relaymem.simulator.script.Script;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Bugs that random seeds found, as schedules that keep their meaning when a change to the code changes those seeds. */
class SeedRegressionTest extends Scenario {
    /** Four of seven anchors are behind, by two different amounts, one is correct, and two nodes have none. The order of the first reports matters. */
    @ParameterizedTest
    @ValueSource(longs = {1, 2, 3, 4, 5, 6, 7, 8})
    void majorityWithDifferentEarlierTimesEndsTheContest(long seed) {
        scriptFactory = settings -> new Script(settings, seed);
        useSettings(ClusterSettings.DEFAULT.withNodeCount(7));
        script.enterRaftPhase(A);
        script.runOnly(E).runFor(6 * SECOND);
        script.runOnly(C, E).runFor(3 * SECOND);
        getNode(B).restartProcess(CrashKind.REBOOT);
        getNode(D).restartProcess(CrashKind.REBOOT);

        script.runAll().allowElections();
        script.runFor(10 * SECOND);

        assertThat(script.getCluster().getNodes())
                .anyMatch(node -> node.getView().acceptsWrites());
    }

    @Test
    void digestCheckWhoseReportsAreLostFailsBeforeItsTimeout() {
        script.enterLegacyPhase(A);
        holdMessages(MessageFilter.ofType(Message.DigestReport.class));

        MigrationAttempt check = script.getCluster().submitMigration(B, null);
        script.runFor(3 * SECOND);

        assertThat(check.getOutcome()).isInstanceOf(MigrationOutcome.Unavailable.class);
    }

    @Test
    void digestCheckThatTimesOutReturnsTheDigestsThatArrived() {
        script.enterLegacyPhase(A);
        holdMessages(MessageFilter.ofType(Message.DigestReport.class).from(E));
        Interceptor requests = holdMessages(MessageFilter.ofType(Message.ControlRequest.class));
        MigrationAttempt check = script.getCluster().submitMigration(B, null);
        script.runFor(ClusterSettings.DEFAULT.timeouts().migrationNanos() - SECOND);

        requests.stopIntercepting();

        assertThat(script.waitForAnswer(check).getOutcome()).isInstanceOf(MigrationOutcome.Checked.class);
    }

    /** A power loss can keep any prefix of the records, and only the legacy layer has a leader to ask again. */
    @Test
    void legacyRejoinRecordsItsOwnLayerLast() {
        script.enterLegacyPhase(A);
        List<HardState> records = new ArrayList<>();
        script.getCluster().addObserver(new ClusterObserver() {
            @Override
            public void onReplicaEvent(SimulatedNode node, ReplicaListener.Event event, String detail) {
                if (event == ReplicaListener.Event.REJOINED) {
                    records.add(node.getState().getHardState());
                }
            }
        });

        restartWithEmptyDisk(B);
        waitUntilCurrent(B, LEGACY);

        assertThat(records).extracting(HardState::legacyStatus).containsExactly(DiskStatus.STALE, DiskStatus.CURRENT);
    }

    @Test
    void currentNodeThatAnswersButStoresNothingDoesNotBlockUnverifiedNodes() {
        script.enterLegacyPhase(A);
        Interceptor repliesOfC =
                holdMessages(MessageFilter.ofType(Message.AppendReply.class).from(C));
        long storedIndex = getState(C).getLog(LEGACY).getLastIndex();
        getNode(D).restartProcess(CrashKind.REBOOT);
        getNode(E).restartProcess(CrashKind.REBOOT);

        for (int step = 0; step < 50; step++) {
            script.replicateLogs();
            script.getNetwork()
                    .deliverPacket(limitAcknowledgement(repliesOfC.getPackets().getLast(), storedIndex));
        }

        assertThat(getNode(D).getLowestStatus()).isEqualTo(DiskStatus.CURRENT);
    }

    @Test
    void nodeWithAHungDiskGrantsNoPreVote() {
        script.enterLegacyPhase(A);
        getNode(E).setDiskStalled(true);
        script.commitWrite(A);
        script.runOnly(C, D, E).runFor(2 * SECOND);
        long epoch = getState(C).getEpoch(LEGACY);

        script.allowElections();
        script.runFor(2 * SECOND);

        assertThat(getState(C).getEpoch(LEGACY)).isEqualTo(epoch);
    }

    @Test
    void laggingRaftLeaderWhoseDownloadHangsDoesNotBlockTheHandoff() {
        useSettings(FREQUENT_SNAPSHOTS);
        script.enterShadowPhase(A, E);
        script.runOnly(A, B, C, D);
        commitWrites(A, 30);
        Interceptor chunks =
                holdMessages(MessageFilter.ofType(Message.ChunkReply.class).to(E));
        script.runAll().runUntil("the Raft leader downloads a snapshot", chunks::hasPackets);
        script.replicateLogs();

        getNode(E).setDiskStalled(true);
        chunks.releasePackets();
        script.allowElections();
        script.runFor(3 * SECOND);

        assertThat(getNode(E).isLeader(RAFT)).isFalse();
        script.completeMigrationStep(B, MigrationStep.HANDOFF);
    }

    private static Packet limitAcknowledgement(Packet packet, long index) {
        Message.AppendReply reply = (Message.AppendReply) packet.message();
        return packet.withMessage(new Message.AppendReply(
                reply.layer(),
                reply.epoch(),
                reply.result(),
                index,
                reply.attempt(),
                reply.sentNanos(),
                reply.status()));
    }
}
