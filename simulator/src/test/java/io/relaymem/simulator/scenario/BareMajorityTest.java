package io.relaymem.simulator.scenario;

import static io.relaymem.simulator.event.EventQueue.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import io.relaymem.simulator.cluster.CrashKind;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

/** Known issue: until two nodes that are down have been excluded, no quorum can verify the disk of a third. */
class BareMajorityTest extends ClockScenario {
    @Test
    @ExpectedToFail(value = "A rebooted disk may be an old copy", withExceptions = AssertionError.class)
    void quorumOutlastsARebootOfOneOfItsNodes() {
        script.enterRaftPhase(A);
        crashNodes(CrashKind.PROCESS, D, E);
        script.commitWrite(A);

        getNode(C).restartProcess(CrashKind.REBOOT);
        script.allowElections();
        script.runFor(15 * SECOND);

        assertThat(findLeader()).isPresent();
    }
}
