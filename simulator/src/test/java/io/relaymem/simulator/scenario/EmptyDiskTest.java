package io.relaymem.simulator.scenario;

import static io.relaymem.consensus.log.Layer.LEGACY;
import static io.relaymem.consensus.log.Layer.RAFT;
import static io.relaymem.simulator.event.EventQueue.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import io.relaymem.consensus.message.RoundKind;
import io.relaymem.simulator.cluster.CrashKind;
import io.relaymem.simulator.cluster.WriteAttempt;
import io.relaymem.simulator.network.Interceptor;
import org.junit.jupiter.api.Test;

/** A node that lost its disk has forgotten its promises, and counts in no quorum until it has rejoined. */
class EmptyDiskTest extends Scenario {
    @Test
    void grantThatWasLostWithItsDiskIsNotCounted() {
        script.enterLegacyPhase(C);
        script.runOnly(A, B).runFor(2 * SECOND);
        Interceptor requests = holdMessages(selectRequests(RoundKind.GRANT).to(D));
        script.startElection(A, LEGACY);
        exchangeMessages();
        restartWithEmptyDisk(B);
        script.runOnly(B, C, D, E);
        waitUntilCurrent(B, LEGACY);

        script.runOnly(D).runFor(2 * SECOND);
        script.runOnly(A, B, D);
        deliverHeldMessages(requests, D);
        assertThat(getNode(A).isLeader(LEGACY)).isFalse();
    }

    @Test
    void emptyNodeDoesNotCompleteAnElectionEvenAfterAnotherRestart() {
        script.enterLegacyPhase(A);
        script.runOnly(A, B, C).commitWrite(A);
        script.runOnly(B, D, E);
        restartWithEmptyDisk(B);
        assertThat(script.tryElectLeader(D, LEGACY, 3)).isFalse();

        getNode(B).restartProcess(CrashKind.PROCESS);
        assertThat(script.tryElectLeader(D, LEGACY, 3)).isFalse();
    }

    @Test
    void emptyNodeDoesNotCompleteADeposedLeadersCommit() {
        script.enterLegacyPhase(D);
        script.runOnly(A, B, C).electLeader(C, LEGACY);
        script.commitWrite(C);
        restartWithEmptyDisk(B);

        WriteAttempt lateWrite = script.runOnly(B, D, E).submitWrite(D);
        assertThat(script.waitForAnswer(lateWrite).isAcknowledged()).isFalse();
    }

    @Test
    void legacyRejoinDoesNotRestoreALostRaftVote() {
        script.enterShadowPhase(C, D);
        holdMessages(selectAppends(RAFT));
        script.runOnly(B, D, E).electLeader(E, RAFT);
        restartWithEmptyDisk(B);
        script.runAll();
        waitUntilCurrent(B, LEGACY);

        assertThat(script.runOnly(A, B, C).tryElectLeader(A, RAFT, 1)).isFalse();
    }
}
