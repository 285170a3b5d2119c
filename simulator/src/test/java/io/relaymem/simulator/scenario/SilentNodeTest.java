package io.relaymem.simulator.scenario;

import static io.relaymem.simulator.event.EventQueue.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import io.relaymem.consensus.message.Message;
import io.relaymem.consensus.request.MaintenanceOutcome;
import io.relaymem.consensus.request.MembershipRequest;
import io.relaymem.simulator.cluster.CrashKind;
import io.relaymem.simulator.network.MessageFilter;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

/** When the leader excludes a node, and includes it again. */
class SilentNodeTest extends ClockScenario {
    @Test
    void restartAfterFifteenSecondsCausesNoExclusion() {
        script.enterRaftPhase(A);
        crashNodes(CrashKind.PROCESS, E);
        script.runFor(15 * SECOND);
        getNode(E).startProcess();
        script.runFor(30 * SECOND);

        assertThat(getState(A).getMembership().isInitial()).isTrue();
    }

    @Test
    void rejoinUnderALongServingLeaderCausesNoExclusion() {
        script.enterRaftPhase(A);
        script.runFor(30 * SECOND);
        holdMessages(MessageFilter.ofType(Message.AppendReply.class).from(E));
        getNode(E).restartProcess(CrashKind.REBOOT);
        script.runFor(SECOND);

        assertThat(getState(A).getMembership().isInitial()).isTrue();
    }

    @Test
    void quorumOutlastsARebootOfOneOfItsNodesAfterTheExclusionTimeout() {
        script.enterRaftPhase(A);
        stopUntilExcluded(D, E);
        rememberMemory("kept", LONG_TTL_MS);

        getNode(C).restartProcess(CrashKind.REBOOT);
        script.allowElections();
        script.runFor(6 * SECOND);

        assertThat(findLeader()).isPresent();
        assertNewWritesAreCorrect();
    }

    @Test
    void exclusionFollowsTheSilentNodes() {
        script.enterRaftPhase(A);
        stopUntilExcluded(E);
        stopUntilExcluded(D, E);

        getNode(E).restartProcess(CrashKind.REBOOT);
        script.runFor(SECOND);
        assertExcluded(D);
        getNode(D).startProcess();
        script.runFor(SECOND);
        assertExcluded();
    }

    @Test
    void excludedNodeTakesTheRoleOfOneThatFails() {
        script.enterRaftPhase(A);
        stopUntilExcluded(D, E);

        crashNodes(CrashKind.PROCESS, A);
        getNode(D).startProcess();
        script.allowElections();
        script.runFor(2 * SECOND);

        assertThat(script.waitForAnswer(script.submitRecall(D)).isServed()).isTrue();
        script.commitWrite(getLeader().getId());
    }

    @Test
    void excludedNodeCanBeRemoved() {
        script.enterRaftPhase(A);
        stopUntilExcluded(E);

        List<MaintenanceOutcome> outcomes = new ArrayList<>();
        MembershipRequest removal = new MembershipRequest(MembershipRequest.Kind.REMOVE, E, "removed");
        getNode(A).callReplica(replica -> replica.changeMembership(removal, outcomes::add));
        script.runFor(SECOND);

        assertThat(outcomes).containsExactly(new MaintenanceOutcome.Done());
        assertExcluded();
    }

    private void stopUntilExcluded(Integer... nodeIds) {
        List.of(nodeIds).forEach(nodeId -> crashNodes(CrashKind.PROCESS, nodeId));
        script.runFor(21 * SECOND);
        assertExcluded(nodeIds);
    }

    private void assertExcluded(Integer... nodeIds) {
        assertThat(script.getCluster().getMembership().listExcluded()).containsExactly(nodeIds);
        assertThat(script.getCluster().getMembership().exclusion().allowsRecovery())
                .isEqualTo(nodeIds.length > 0);
    }
}
