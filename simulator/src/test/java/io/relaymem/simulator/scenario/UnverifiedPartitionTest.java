package io.relaymem.simulator.scenario;

import static io.relaymem.simulator.event.EventQueue.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import io.relaymem.simulator.cluster.CrashKind;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** All machines reboot, so a quorum needs all five nodes, while A cannot send to B. */
class UnverifiedPartitionTest extends ClockScenario {
    @ParameterizedTest
    @CsvSource({"false, false", "false, true", "true, false", "true, true"})
    void nodeThatReachesAllOthersIsElected(boolean isRaftPhase, boolean isSymmetric) {
        if (isRaftPhase) {
            script.enterRaftPhase(A);
        } else {
            script.enterLegacyPhase(A);
        }

        rebootWithBrokenLink(isSymmetric);

        assertThat(findLeader()).isPresent();
    }

    @Test
    void leaseCandidateFetchesTheLongestLogFromANodeWithABrokenLink() {
        script.enterLegacyPhase(A);
        appendInIsolation(A);

        rebootWithBrokenLink(true);

        assertThat(findLeader()).isPresent();
    }

    @Test
    @ExpectedToFail(value = "Only the longest Raft log can win all five nodes", withExceptions = AssertionError.class)
    void raftElectsALeaderIfTheLongestLogHasABrokenLink() {
        script.enterRaftPhase(A);
        appendInIsolation(A);

        rebootWithBrokenLink(true);

        assertThat(findLeader()).isPresent();
    }

    private void rebootWithBrokenLink(boolean isSymmetric) {
        crashNodes(CrashKind.REBOOT, A, B, C, D, E);
        script.getCluster().startNodes();
        script.runAll().allowElections();
        script.getNetwork().blockLink(A, B);
        if (isSymmetric) {
            script.getNetwork().blockLink(B, A);
        }
        script.runFor(10 * SECOND);
    }
}
