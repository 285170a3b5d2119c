package io.relaymem.simulator.scenario;

import static io.relaymem.consensus.log.Layer.LEGACY;
import static io.relaymem.consensus.log.Layer.RAFT;
import static org.assertj.core.api.Assertions.assertThat;

import io.relaymem.api.cluster.MigrationStep;
import io.relaymem.consensus.log.Position;
import io.relaymem.consensus.message.Message;
import io.relaymem.simulator.network.Interceptor;
import io.relaymem.simulator.network.MessageFilter;
import org.junit.jupiter.api.Test;

/** A fence must always stand on the legacy entries that it names, also when several leaders each append one. */
class FenceTest extends Scenario {
    @Test
    void followerReplacesItsConflictingSuffixBeforeItAcceptsTheFence() {
        createConflictingSuffixes();
        commitIntent(E).stopIntercepting();
        script.runOnly(C, D, E);
        waitForFence(E);
        script.runAll().replicateLogs();

        assertThat(getNode(A).getEngine().getDigest())
                .isEqualTo(getNode(E).getEngine().getDigest());
    }

    @Test
    void copyRemovesAnotherFenceBeforeItOverwritesThatFencesEntries() {
        appendFirstFenceOnlyAtE();
        appendSecondFenceOnlyAtAAndB();

        holdMessages(selectAppends(RAFT).from(E).to(C, D));
        script.runOnly(C, D, E);
        restartAndElect(E, RAFT);
        Position firstFenceEnd = getState(E).getLog(LEGACY).getEnd();
        script.runOnly(B, E)
                .runUntil(
                        "B receives the copy", () -> getState(B).getLog(LEGACY).contains(firstFenceEnd));

        script.runOnly(A, C, D);
        restartAndElect(A, RAFT);
        script.runOnly(A, B, C, D).replicateLogs();
        assertThat(getNode(B).getEngine().getDigest())
                .isEqualTo(getNode(A).getEngine().getDigest());
    }

    @Test
    void copyFromADeposedLeaderIsIgnored() {
        appendFirstFenceOnlyAtE();
        Interceptor copies =
                holdMessages(MessageFilter.ofType(Message.Copy.class).from(E));
        script.runOnly(B, E).runUntil("E sends a copy", copies::hasPackets);
        appendSecondFenceOnlyAtAAndB();

        script.runOnly(B);
        deliverHeldMessages(copies, B);
        script.runOnly(A, C)
                .runUntil(
                        "the second fence commits",
                        () -> getState(A).getApplied().hasFence());
        script.runOnly(B, D, E).electLeader(B, RAFT);
        script.commitWrite(B);
    }

    @Test
    void clientEpochIncreasesAlthoughTheRaftTermIsLower() {
        script.enterShadowPhase(C, A);
        for (int count = 0; count < 3; count++) {
            restartAndElect(C, LEGACY);
        }
        script.commitWrite(C);
        long legacyEpoch = getNode(C).getView().epoch();
        script.completeMigrationStep(A, MigrationStep.HANDOFF);

        assertThat(getState(A).getEpoch(RAFT)).isLessThan(legacyEpoch);
        assertThat(getNode(A).getView().epoch()).isGreaterThan(legacyEpoch);
    }

    /** At the same legacy index, only A holds a write, and only E holds the start entry of a higher epoch. */
    private void createConflictingSuffixes() {
        script.enterShadowPhase(A, E);
        appendInIsolation(A);
        holdMessages(selectAppends(LEGACY));
        script.runOnly(C, D, E).electLeader(E, LEGACY);
        script.runAll();
    }

    private void appendFirstFenceOnlyAtE() {
        createConflictingSuffixes();
        commitIntent(E).stopIntercepting();
        script.runOnly(C, D, E);
        waitForFence(E);
        script.runOnly(E);
        exchangeMessages();
    }

    private void appendSecondFenceOnlyAtAAndB() {
        Interceptor appendsToC = holdMessages(selectAppends(RAFT).from(A).to(C));
        script.runOnly(A, B, C).electLeader(A, RAFT);
        waitForFence(B);
        exchangeMessages();
        appendsToC.stopIntercepting();
    }
}
