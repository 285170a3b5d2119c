package io.relaymem.simulator.scenario;

import static io.relaymem.consensus.log.Layer.RAFT;
import static io.relaymem.simulator.event.EventQueue.MILLISECOND;
import static io.relaymem.simulator.event.EventQueue.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import io.relaymem.consensus.config.Generation;
import io.relaymem.consensus.request.MaintenanceOutcome;
import io.relaymem.consensus.request.MembershipRequest;
import io.relaymem.simulator.cluster.WriteAttempt;
import io.relaymem.simulator.disk.DiskImage;
import io.relaymem.simulator.network.NodeMasks;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/**
 * B, C and D depose the frozen leader A. B and C acknowledge A from old disks, and then rejoin through a quorum without A. Only
 * afterwards does D lose its disk and answer A. At most two disks are faulty at a time, so A must commit nothing.
 */
class DeposedLeaderTest extends Scenario {
    private static final int F = 6;

    private Map<Integer, DiskImage> imagesByNodeId = Map.of();

    @Test
    void leaderThatMissedItsExclusionCommitsNothing() {
        script.enterRaftPhase(A);
        WriteAttempt write = appendInIsolation(A);
        deposeLeader();
        for (int step = 0; step < 2; step++) {
            getNode(D).callReplica(replica -> replica.proposeExclusion(NodeMasks.toMask(A)));
            script.replicateLogs();
        }

        assertDeposedLeaderCommitsNothing(A);

        assertThat(write.isAcknowledged()).isFalse();
    }

    /** Only the timeout excludes here. D inherits its own uncommitted exclusion of A, so E need not have answered it. */
    @Test
    void leaderThatWasElectedBesideItsUncommittedExclusionCommitsNothing() {
        script.enterRaftPhase(D);
        script.runOnly(B, C, D, E)
                .runUntil("D excludes A", () -> getState(D).getMembership().isExcluded(A));
        script.runOnly(D).replicateLogs();
        script.runOnly(A, B, C, E).electLeader(A, RAFT);
        script.runOnly().runFor(SECOND);
        deposeLeader();
        script.runFor(SECOND);
        assertThat(getState(D).getMembership().exclusion().allowsRecovery()).isTrue();

        assertDeposedLeaderCommitsNothing(A);
    }

    @Test
    void leaderThatMissedItsRemovalCommitsNothing() {
        useSettings(LONG_LEASE);
        script.getCluster().reserveNodeIds();
        script.enterRaftPhase(A);
        WriteAttempt write = appendInIsolation(A);
        deposeLeader();
        changeMembership(MembershipRequest.Kind.ADD, F);
        changeMembership(MembershipRequest.Kind.REMOVE, A);
        getNode(F).startProcess();
        script.runOnly(B, C, D, F)
                .runUntil(
                        "F is a voter",
                        () -> script.getCluster().getMembership().isVoter(F));

        assertDeposedLeaderCommitsNothing(findLeaderMachine(), F);

        assertThat(write.isAcknowledged()).isFalse();
    }

    @Test
    void leaderThatMissedItsReplacementCommitsNothing() {
        script.enterRaftPhase(A);
        WriteAttempt write = appendInIsolation(A);
        deposeLeader();
        int oldA = script.getCluster().replaceMachine(A, new Generation(1, "host2"));
        getNode(A).startProcess();
        script.runOnly(A, B, C, D);
        waitUntilCurrent(A, RAFT);

        assertDeposedLeaderCommitsNothing(oldA, A);

        assertThat(write.isAcknowledged()).isFalse();
    }

    private int findLeaderMachine() {
        return script.getCluster().getMachines().stream()
                .filter(node -> node.getNodeId() == A && node.isLeader(RAFT))
                .findFirst()
                .orElseThrow()
                .getId();
    }

    private void deposeLeader() {
        imagesByNodeId = Map.of(
                B, getNode(B).getDisk().copyImage(), C, getNode(C).getDisk().copyImage());
        script.runOnly(B, C, D);
        restartAndElect(D, RAFT);
        script.replicateLogs();
    }

    private void changeMembership(MembershipRequest.Kind kind, int nodeId) {
        List<MaintenanceOutcome> outcomes = new ArrayList<>();
        MembershipRequest request = new MembershipRequest(kind, nodeId, "host" + nodeId);
        getNode(D).callReplica(replica -> replica.changeMembership(request, outcomes::add));
        script.runUntil(request + " is answered", () -> !outcomes.isEmpty());
        assertThat(outcomes).containsExactly(new MaintenanceOutcome.Done());
    }

    private void assertDeposedLeaderCommitsNothing(int leaderId, int... newVoterIds) {
        script.commitWrite(D);
        script.runOnly().runFor(SECOND);
        long commitIndex = getState(leaderId).getLayer(RAFT).getCommitIndex();
        for (int nodeId : List.of(B, C)) {
            rebootWithOldDisk(nodeId, imagesByNodeId.get(nodeId));
            waitUntilUnverified(nodeId);
        }
        // Until its last contact with a current majority is outdated, the leader would make B and C act as stale.
        script.runOnly(leaderId, E).runFor(SECOND);
        script.runOnly(leaderId, B, C, E).runFor(400 * MILLISECOND);

        script.runOnly(IntStream.concat(IntStream.of(B, C, D, E), IntStream.of(newVoterIds))
                .toArray());
        List.of(B, C).forEach(nodeId -> waitUntilCurrent(nodeId, RAFT));
        script.replicateLogs();

        script.runOnly().runFor(SECOND);
        restartWithEmptyDisk(D);
        assertThat(getNode(leaderId).isLeader(RAFT)).isTrue();
        script.runOnly(leaderId, D).runFor(SECOND);

        assertThat(getState(leaderId).getLayer(RAFT).getCommitIndex()).isEqualTo(commitIndex);
    }
}
