package io.relaymem.simulator.scenario;

import static io.relaymem.consensus.log.Layer.RAFT;
import static io.relaymem.simulator.event.EventQueue.MILLISECOND;
import static io.relaymem.simulator.event.EventQueue.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import io.relaymem.api.RecallRequest;
import io.relaymem.api.WriteRequest;
import io.relaymem.consensus.message.Message;
import io.relaymem.consensus.request.Refusal;
import io.relaymem.simulator.cluster.CrashKind;
import io.relaymem.simulator.cluster.RecallAttempt;
import io.relaymem.simulator.model.Requests;
import io.relaymem.simulator.network.Interceptor;
import io.relaymem.simulator.network.MessageFilter;
import io.relaymem.simulator.network.NetworkFaults;
import io.relaymem.simulator.script.Script;
import java.util.Map;
import org.junit.jupiter.api.Test;

/** Schedules that made other systems return stale reads, and those particular to a leaderless read barrier. */
class RecallTest extends Scenario {
    @Test
    void deposedLeaderDoesNotAnswerAlone() {
        script.enterRaftPhase(A);
        replaceLeaderAWithC();

        assertThat(script.runOnly(A, B).waitForAnswer(script.submitRecall(A)).isServed())
                .isFalse();
    }

    @Test
    void recallAfterAFullRestartWaitsForTheUndecidedWrite() {
        script.enterRaftPhase(A);
        script.commitWrite(A);
        script.getCluster().getNodes().forEach(node -> node.restartProcess(CrashKind.PROCESS));
        RecallAttempt recall = script.submitRecall(A);
        script.replicateLogs();
        assertThat(recall.isFinished()).isFalse();

        script.allowElections();
        assertThat(script.waitForAnswer(recall).isServed()).isTrue();
    }

    @Test
    void viewCountsBarrierRepliesThatPrecedeThePeersReports() {
        script.enterRaftPhase(A);
        holdMessages(MessageFilter.ofType(Message.PeerReport.class).to(E));
        script.runUntil("E has no recent reports", () -> !getNode(E).getView().servesRecalls());

        assertThat(script.waitForAnswer(script.submitRecall(E)).isServed()).isTrue();
        assertThat(getNode(E).getView().servesRecalls()).isTrue();
    }

    @Test
    void recallDoesNotJoinARoundInProgress() {
        script.enterRaftPhase(A);
        Interceptor replies = holdMessages(MessageFilter.ofType(Message.BarrierReply.class));
        RecallAttempt earlyRecall = script.submitRecall(A);
        exchangeMessages();
        replaceLeaderAWithC();

        RecallAttempt lateRecall = script.runOnly(A).submitRecall(A);
        exchangeMessages();
        deliverHeldMessages(replies, A);
        assertThat(earlyRecall.isServed()).isTrue();
        assertThat(lateRecall.isServed()).isFalse();
    }

    @Test
    void repliesToAnEarlierRoundAreNotCounted() {
        script.enterRaftPhase(A);
        Interceptor replies = holdMessages(MessageFilter.ofType(Message.BarrierReply.class));
        script.waitForAnswer(script.submitRecall(A));
        replaceLeaderAWithC();

        RecallAttempt recall = script.runOnly(A).submitRecall(A);
        exchangeMessages();
        deliverHeldMessages(replies, A);
        assertThat(recall.isServed()).isFalse();
    }

    @Test
    void followerThatLacksAWriteAnswersOnlyForOtherNamespaces() {
        script.enterRaftPhase(A);
        holdMessages(selectAppends(RAFT).to(E));
        script.commitWrite(A);

        assertThat(script.waitForAnswer(script.submitRecall(E)).getOutcome())
                .isEqualTo(new RecallAttempt.Refused(Refusal.REPLICA_BEHIND));
        assertThat(isServed(E, Script.NAMESPACE, getState(A).getApplied().getClientIndex()))
                .isFalse();
        assertThat(isServed(E, "another", RecallRequest.LINEARIZABLE)).isTrue();
    }

    @Test
    void distantFollowerThatLacksAWriteAnswersForOtherNamespaces() {
        script.enterRaftPhase(A);
        script.getNetwork().setFaults(new NetworkFaults(40 * MILLISECOND, 0, 0, 0, 0, Map.of(), 0));
        script.runFor(5 * SECOND);
        holdMessages(selectAppends(RAFT).to(E));
        script.commitWrite(A);

        assertThat(isServed(E, "another", RecallRequest.LINEARIZABLE)).isTrue();
    }

    @Test
    void followerThatHoldsAnUnappliedWriteWaitsForIt() {
        script.enterRaftPhase(A);
        script.runOnly(A, B, E).commitWrite(A);

        // Without A, the replies show neither that the write is committed nor that it is not.
        RecallAttempt recall = script.runOnly(B, C, D, E).submitRecall(E);
        script.replicateLogs();
        assertThat(recall.isFinished()).isFalse();
        assertThat(isServed(E, "another", RecallRequest.LINEARIZABLE)).isTrue();

        assertThat(script.runAll().waitForAnswer(recall).isServed()).isTrue();
    }

    @Test
    void followerThatLacksAnyWriteDoesNotListNamespaces() {
        script.enterRaftPhase(A);
        holdMessages(selectAppends(RAFT).to(E));
        script.commitWrite(A);

        assertThat(script.waitForAnswer(submitNamespaceListing(E)).getOutcome())
                .isEqualTo(new RecallAttempt.Refused(Refusal.REPLICA_BEHIND));
        assertThat(script.waitForAnswer(submitNamespaceListing(B)).isServed()).isTrue();
    }

    @Test
    void namespaceListingWaitsForAnUnappliedWrite() {
        script.enterRaftPhase(A);
        script.runOnly(A, B, E).commitWrite(A);
        script.runOnly(B, C, D, E);

        RecallAttempt listing = submitNamespaceListing(E);
        script.replicateLogs();

        assertThat(listing.isFinished()).isFalse();
        assertThat(script.runAll().waitForAnswer(listing).isServed()).isTrue();
    }

    @Test
    void expiryCountsAsAWrite() {
        script.enterRaftPhase(A);
        WriteRequest request = Requests.createWrite(Script.NAMESPACE, "r1", Requests.createRemember("m1", "text", 500));
        script.waitForAnswer(script.getCluster().submitWrite(A, request, false));
        script.runOnly(A, B, E)
                .runUntil(
                        "the leader removes the memory",
                        () -> getNode(A).getEngine().getNextExpiryMs() == Long.MAX_VALUE);

        holdMessages(selectAppends(RAFT).to(E));

        assertThat(isServed(A, Script.NAMESPACE, RecallRequest.LINEARIZABLE)).isTrue();
        script.runOnly(B, C, D, E);
        assertThat(isServed(E, Script.NAMESPACE, RecallRequest.LINEARIZABLE)).isFalse();
    }

    private RecallAttempt submitNamespaceListing(int nodeId) {
        return script.getCluster().submitRecall(nodeId, Requests.createNamespaceListing(RecallRequest.LINEARIZABLE));
    }

    private void replaceLeaderAWithC() {
        script.runOnly(C, D, E).electLeader(C, RAFT);
        script.commitWrite(C);
    }

    private boolean isServed(int nodeId, String namespace, long minIndex) {
        return script.waitForAnswer(script.getCluster().submitRecall(nodeId, Requests.createList(namespace, minIndex)))
                .isServed();
    }
}
