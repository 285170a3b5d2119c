package io.relaymem.simulator.scenario;

import static io.relaymem.consensus.log.Layer.RAFT;
import static io.relaymem.simulator.event.EventQueue.SECOND;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;

import io.relaymem.api.cluster.DiskStatus;
import io.relaymem.consensus.config.Generation;
import io.relaymem.consensus.log.Position;
import io.relaymem.consensus.message.Message;
import io.relaymem.simulator.cluster.ClusterSettings;
import io.relaymem.simulator.cluster.CrashKind;
import io.relaymem.simulator.cluster.SimulatedNode;
import io.relaymem.simulator.disk.DiskImage;
import io.relaymem.simulator.network.Interceptor;
import io.relaymem.simulator.network.MessageFilter;
import io.relaymem.simulator.script.LivenessCheck;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** Correct runs that the simulator's own checks or its model once failed. */
class FalseAlarmTest extends Scenario {
    @Test
    void oldCopyMayBeNewerThanTheWitnessOfAnUndetectedOlderCopy() {
        useSettings(FREQUENT_SNAPSHOTS);
        script.enterRaftPhase(A);
        DiskImage olderCopy = getNode(E).getDisk().copyImage();
        getNode(E).restartProcess(CrashKind.REBOOT);
        waitUntilCurrent(E, RAFT);
        commitWrites(A, 60);
        getNode(E).restartProcess(CrashKind.REBOOT);
        DiskImage newerCopy = getNode(E).getDisk().copyImage();
        holdMessages(selectAppends(RAFT).to(E));
        rebootWithOldDisk(E, olderCopy);
        script.runFor(SECOND);

        getNode(E).getDisk().restoreImage(newerCopy);
        getNode(E).startProcess();

        assertThat(getNode(E).getLowestStatus()).isEqualTo(DiskStatus.UNVERIFIED);
    }

    @Test
    void lateLeaderMayLackAnOldEntryThatALaterTermCommitted() {
        script.enterRaftPhase(A);
        appendInIsolation(A);
        Position oldEntry = getState(A).getLog(RAFT).getEnd();
        Interceptor confirmations =
                holdMessages(MessageFilter.ofType(Message.ConfirmReply.class).to(C));
        script.runOnly(C, D, E).startElection(C, RAFT);
        exchangeMessages();
        script.runOnly(A, B, D);
        restartAndElect(A, RAFT);
        script.replicateLogs();
        assertThat(getState(A).getLayer(RAFT).getCommitIndex()).isGreaterThan(oldEntry.index());

        script.runOnly(C);
        deliverHeldMessages(confirmations, C);

        assertThat(getNode(C).isLeader(RAFT)).isTrue();
        assertThat(getState(C).getLog(RAFT).contains(oldEntry)).isFalse();
    }

    @Test
    void healthyNodesMakeProgressUnderALeaderThatIsNotCheckedItself() {
        script.enterRaftPhase(A);
        List<SimulatedNode> followers = Stream.of(B, C, D, E).map(this::getNode).toList();

        assertThatCode(() -> new LivenessCheck(script).requireProgress(followers))
                .doesNotThrowAnyException();

        assertThat(getNode(A).isLeader(RAFT)).isTrue();
    }

    @Test
    void lastOfAllReplacementsReachesAPeer() {
        int nodeCount = 3;
        ClusterSettings defaults = ClusterSettings.DEFAULT;
        useSettings(new ClusterSettings(
                nodeCount,
                defaults.timeouts(),
                defaults.logLimits(),
                defaults.engine(),
                defaults.requestTimeoutNanos(),
                defaults.walLatencyNanos(),
                defaults.backgroundLatencyNanos(),
                defaults.inputDelayNanos()));
        script.enterRaftPhase(A);
        script.allowElections();

        for (int nodeId = 1; nodeId <= nodeCount; nodeId++) {
            getNode(nodeId).crashProcess(CrashKind.PROCESS);
            script.getCluster().replaceMachine(nodeId, new Generation(1, "machine " + nodeId));
            getNode(nodeId).startProcess();
            script.runFor(5 * SECOND);

            assertThat(getNode(nodeId).getLowestStatus())
                    .as("status of node %d", nodeId)
                    .isEqualTo(DiskStatus.CURRENT);
        }
    }
}
