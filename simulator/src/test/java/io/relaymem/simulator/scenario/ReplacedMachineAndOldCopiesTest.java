package io.relaymem.simulator.scenario;

import static io.relaymem.consensus.log.Layer.RAFT;
import static io.relaymem.simulator.event.EventQueue.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import io.relaymem.consensus.config.Generation;
import io.relaymem.simulator.cluster.CrashKind;
import io.relaymem.simulator.cluster.WriteAttempt;
import io.relaymem.simulator.disk.DiskImage;
import io.relaymem.simulator.invariant.Invariant;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

/** A is replaced while B and C change their hosts, and all three rejoin together. No earlier disk of theirs learns a generation. */
class ReplacedMachineAndOldCopiesTest extends Scenario {
    @Test
    @ExpectedToFail(
            value = "a replaced machine that keeps running is a third old disk",
            withExceptions = AssertionError.class)
    void replacedLeaderCommitsNothingWithTwoOldCopies() {
        script.enterRaftPhase(A);
        script.runOnly(B, C, D, E);
        Map<Integer, DiskImage> copiesByNodeId = new HashMap<>();
        for (int nodeId : List.of(B, C)) {
            getNode(nodeId).crashProcess(CrashKind.PROCESS);
            copiesByNodeId.put(nodeId, getNode(nodeId).getDisk().copyImage());
            getNode(nodeId).getDisk().moveToHost(1);
            getNode(nodeId).startProcess();
        }
        int oldA = script.getCluster().replaceMachine(A, new Generation(1, "host2"));
        getNode(A).startProcess();
        script.runOnly(A, B, C, D, E).runFor(6 * SECOND);
        script.electLeader(D, RAFT);
        List.of(A, B, C).forEach(nodeId -> waitUntilCurrent(nodeId, RAFT));
        script.replicateLogs();
        script.commitWrite(D);
        script.runOnly().runFor(SECOND);

        script.getCluster().removeObservers(Invariant.class);
        copiesByNodeId.forEach((nodeId, copy) -> {
            getNode(nodeId).getDisk().restoreImage(copy);
            getNode(nodeId).getDisk().moveToHost(0);
            getNode(nodeId).startProcess();
        });
        WriteAttempt write = script.waitForAnswer(script.runOnly(oldA, B, C).submitWrite(oldA));

        assertThat(write.isAcknowledged()).isFalse();
    }
}
