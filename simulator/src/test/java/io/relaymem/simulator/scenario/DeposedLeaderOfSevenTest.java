package io.relaymem.simulator.scenario;

import static io.relaymem.consensus.log.Layer.RAFT;
import static io.relaymem.simulator.event.EventQueue.MILLISECOND;
import static io.relaymem.simulator.event.EventQueue.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import io.relaymem.consensus.config.Generation;
import io.relaymem.simulator.cluster.WriteAttempt;
import io.relaymem.simulator.disk.DiskImage;
import java.util.List;
import org.junit.jupiter.api.Test;

/** B, C, D and F depose the frozen leader A. All four later answer it from faulty disks, but those never coexist. */
class DeposedLeaderOfSevenTest extends Scenario {
    private static final int F = 6;
    private static final int G = 7;

    @Test
    void twoOldAndLaterTwoEmptyDisksCompleteNoQuorum() {
        useSettings(LONG_LEASE.withNodeCount(7));
        script.enterRaftPhase(A);
        DiskImage imageOfB = getNode(B).getDisk().copyImage();
        DiskImage imageOfC = getNode(C).getDisk().copyImage();
        WriteAttempt write = deposeLeader();

        rebootWithOldDisks(imageOfB, imageOfC);
        script.runOnly(A, E, G).runFor(SECOND);
        script.runOnly(A, B, C, E, G).runFor(400 * MILLISECOND);
        script.runOnly(B, C, D, E, F, G);
        List.of(B, C).forEach(nodeId -> waitUntilCurrent(nodeId, RAFT));
        script.replicateLogs();
        script.runOnly().runFor(SECOND);
        List.of(D, F).forEach(this::restartWithEmptyDisk);
        assertThat(getNode(A).isLeader(RAFT)).isTrue();
        script.runOnly(A, D, F).runFor(SECOND);

        assertThat(write.isAcknowledged()).isFalse();
    }

    /** Both empty disks answer before the old ones do for the last time. At most three disks are faulty at a time. */
    @Test
    void twoEmptyDisksOneAfterTheOtherCompleteNoQuorum() {
        useSettings(LONG_LEASE.withNodeCount(7));
        script.enterRaftPhase(A);
        DiskImage imageOfB = getNode(B).getDisk().copyImage();
        DiskImage imageOfC = getNode(C).getDisk().copyImage();
        WriteAttempt write = deposeLeader();
        int oldA = script.getCluster().replaceMachine(A, new Generation(1, "host2"));
        getNode(A).startProcess();
        script.runOnly(A, B, C, D, F);
        waitUntilCurrent(A, RAFT);
        script.replicateLogs();
        script.runOnly().runFor(SECOND);

        rebootWithOldDisks(imageOfB, imageOfC);
        script.runOnly(oldA, E, G).runFor(950 * MILLISECOND);
        script.runOnly(oldA, B, C, E, G).runFor(300 * MILLISECOND);
        restartWithEmptyDisk(F);
        script.runOnly(oldA, F).runFor(150 * MILLISECOND);
        script.runOnly(A, D, E, F, G);
        waitUntilCurrent(F, RAFT);
        script.replicateLogs();
        script.runOnly().runFor(SECOND);
        restartWithEmptyDisk(D);
        assertThat(getNode(oldA).isLeader(RAFT)).isTrue();
        script.runOnly(oldA, B, C, D).runFor(SECOND);

        assertThat(write.isAcknowledged()).isFalse();
    }

    /** Returns a write that only A holds. */
    private WriteAttempt deposeLeader() {
        WriteAttempt write = appendInIsolation(A);
        script.runOnly(B, C, D, F).electLeader(D, RAFT);
        script.replicateLogs();
        script.commitWrite(D);
        script.runOnly().runFor(SECOND);
        return write;
    }

    private void rebootWithOldDisks(DiskImage imageOfB, DiskImage imageOfC) {
        rebootWithOldDisk(B, imageOfB);
        rebootWithOldDisk(C, imageOfC);
        List.of(B, C).forEach(this::waitUntilUnverified);
    }
}
