package io.relaymem.simulator.scenario;

import static io.relaymem.simulator.event.EventQueue.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import io.relaymem.simulator.cluster.WriteAttempt;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

/** All nodes store the same entries, so disks of equal size fill together, and a failed WAL write halts each node. */
class FullDiskTest extends Scenario {
    @Test
    @ExpectedToFail(
            value = "the admission of writes ignores the free disk space",
            withExceptions = AssertionError.class)
    void writeIsRefusedBeforeAllDisksAreFull() {
        script.enterRaftPhase(A);
        script.getCluster().getNodes().forEach(node -> node.getDisk().setFreeBytes(1_000));
        script.runFor(2 * SECOND);

        WriteAttempt write = script.waitForAnswer(script.submitWrite(A));

        script.getCluster().getNodes().forEach(node -> node.getDisk().setFreeBytes(1L << 40));
        assertThat(write.isCommitted()).isFalse();
    }
}
