package io.relaymem.simulator.scenario;

import static io.relaymem.consensus.log.Layer.LEGACY;
import static io.relaymem.consensus.log.Layer.RAFT;
import static io.relaymem.simulator.event.EventQueue.MILLISECOND;
import static io.relaymem.simulator.event.EventQueue.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import io.relaymem.api.Operation;
import io.relaymem.api.WriteRequest;
import io.relaymem.api.cluster.MigrationStep;
import io.relaymem.consensus.message.Message;
import io.relaymem.consensus.request.Refusal;
import io.relaymem.consensus.request.WriteOutcome;
import io.relaymem.consensus.request.WriteSubmission;
import io.relaymem.simulator.cluster.CrashKind;
import io.relaymem.simulator.cluster.WriteAttempt;
import io.relaymem.simulator.model.Requests;
import io.relaymem.simulator.network.Interceptor;
import io.relaymem.simulator.network.MessageFilter;
import io.relaymem.simulator.script.Script;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

/** Messages that take longer than every timeout, or never arrive because of their size, cause no lasting outage. */
class SlowLinkTest extends Scenario {
    private static final int BYTES_PER_SECOND = 20_000;

    /** The size of a text that takes 3 s on a slow link. */
    private static final int LARGE_TEXT_BYTES = 3 * BYTES_PER_SECOND;

    /** Has the same bytes as {@code first}, as a client's retry does. Each {@link WriteAttempt} has its own trailer. */
    private record Retry(WriteAttempt first, boolean isForwardable, long deadlineNanos, List<WriteOutcome> outcomes)
            implements WriteSubmission {
        @Override
        public long getNamespaceHash() {
            return first.getNamespaceHash();
        }

        @Override
        public byte[] getCommand() {
            return first.getCommand().clone();
        }

        @Override
        public long getDeadlineNanos() {
            return deadlineNanos;
        }

        @Override
        public void complete(WriteOutcome outcome) {
            outcomes.add(outcome);
        }
    }

    @Test
    void slowEntryDeposesNoLeaseHolder() {
        script.enterLegacyPhase(A);
        assertSlowEntryKeepsTheEpoch();
    }

    @Test
    void slowEntryDeposesNoRaftLeader() {
        script.enterRaftPhase(A);
        assertSlowEntryKeepsTheEpoch();
    }

    @Test
    void retryOfASlowEntryGetsItsResultWithoutAnotherEntry() {
        script.enterRaftPhase(A);
        limitLinksFrom(A);
        WriteAttempt first = script.waitForAnswer(script.getCluster().submitWrite(A, createLargeWrite(), false));
        assertThat(first.getOutcome()).isEqualTo(new WriteOutcome.Refused(Refusal.OUTCOME_UNKNOWN));
        script.runFor(3 * SECOND);

        assertRetryGetsTheFirstResult(first, A);
    }

    @Test
    @ExpectedToFail(value = "a write waits for all earlier entries of the log", withExceptions = AssertionError.class)
    void slowEntryFailsNoOtherWrite() {
        script.enterRaftPhase(A);
        limitLinksFrom(A);
        script.getCluster().submitWrite(A, createLargeWrite(), false);

        WriteAttempt other = script.getCluster().submitWrite(A, script.createWrite("other"), false);

        assertThat(script.waitForAnswer(other).isAcknowledged()).isTrue();
    }

    @Test
    void leaderWhoseLinksStaySaturatedIsReplaced() {
        script.enterRaftPhase(A);
        limitLinksFrom(A);
        script.allowElections();
        for (int count = 0; count < 10; count++) {
            script.getCluster().submitWrite(A, createLargeWrite(), false);
            script.runFor(SECOND / 2);
        }
        script.runFor(SECOND);

        boolean isReplaced = hasOtherLeaderThanA();
        script.runFor(30 * SECOND);
        assertThat(isReplaced).isTrue();
    }

    @Test
    @ExpectedToFail(value = "each queued append restarts the election timer", withExceptions = AssertionError.class)
    void queuedAppendsOfALeaderThatSteppedDownDelayNoElection() {
        script.enterRaftPhase(A);
        limitLinksFrom(A);
        script.allowElections();
        // Each append takes 50 ms on the link, which is less than the election timeout.
        for (int count = 0; count < 200; count++) {
            script.getCluster().submitWrite(A, createWriteOfSize(BYTES_PER_SECOND / 20), false);
            script.runFor(5 * MILLISECOND);
        }
        script.runUntil("the leader steps down", () -> !getNode(A).isLeader(RAFT));

        script.runFor(2 * SECOND);

        boolean isReplaced = hasOtherLeaderThanA();
        script.runFor(30 * SECOND);
        assertThat(isReplaced).isTrue();
    }

    @Test
    @ExpectedToFail(value = "no node compares the round trips of the links", withExceptions = AssertionError.class)
    void leaderWhoseLinksAllHaveALongDelayIsReplaced() {
        script.enterRaftPhase(A);
        script.getNetwork().interceptMessages(packet -> {
            boolean isDelayed = packet.sender() == A || packet.receiver() == A;
            if (isDelayed) {
                script.getCluster()
                        .getEvents()
                        .scheduleEvent(
                                50 * MILLISECOND, () -> script.getNetwork().deliverPacket(packet));
            }
            return isDelayed;
        });
        script.allowElections();

        for (int count = 0; count < 100; count++) {
            script.submitWrite(A);
            script.runFor(100 * MILLISECOND);
        }

        assertThat(hasOtherLeaderThanA()).isTrue();
    }

    @Test
    void forwardedRetryOfASlowWriteGetsItsResult() {
        script.enterRaftPhase(A);
        limitLinksFrom(E);
        WriteAttempt first = script.getCluster().submitWrite(E, createLargeWrite(), true);
        script.runFor(5 * SECOND);
        assertThat(first.getOutcome()).isEqualTo(new WriteOutcome.Refused(Refusal.OUTCOME_UNKNOWN));

        assertRetryGetsTheFirstResult(first, E);
    }

    @Test
    void retryOfALostForwardIsForwardedAndAnswersTheNextRetry() {
        script.enterRaftPhase(A);
        Interceptor forwards = holdMessages(MessageFilter.ofType(Message.Forward.class));
        WriteAttempt first = script.waitForAnswer(script.getCluster().submitWrite(E, createLargeWrite(), true));
        forwards.stopIntercepting();
        limitLinksFrom(E);

        submitRetry(first, E);
        script.runFor(5 * SECOND);

        assertRetryGetsTheFirstResult(first, E);
    }

    @Test
    void retryOfAFailedSlowWriteGetsItsResult() {
        script.enterRaftPhase(A);
        limitLinksFrom(A);
        WriteAttempt first = script.getCluster().submitWrite(A, createFailingLargeWrite(), true);
        script.runFor(5 * SECOND);
        script.requireStep("the entry is committed", first.isCommitted());

        Retry retry = submitRetry(first, A);
        script.runFor(5 * SECOND);

        assertThat(retry.outcomes).singleElement().isInstanceOf(WriteOutcome.Applied.class);
    }

    @Test
    void forwardedRetryOfAFailedSlowWriteGetsItsResult() {
        script.enterRaftPhase(A);
        limitLinksFrom(E);
        WriteAttempt first = script.getCluster().submitWrite(E, createFailingLargeWrite(), true);
        script.runFor(5 * SECOND);
        assertThat(first.getOutcome()).isEqualTo(new WriteOutcome.Refused(Refusal.OUTCOME_UNKNOWN));

        assertRetryGetsTheFirstResult(first, E);
    }

    @Test
    @ExpectedToFail(value = "A follower keeps no refusal that could change", withExceptions = AssertionError.class)
    void forwardedRetryOfASlowWriteWithAUsedIdGetsItsError() {
        script.enterRaftPhase(A);
        WriteRequest request = createLargeWrite();
        WriteRequest other = new WriteRequest(
                request.namespace(), request.requestId(), List.of(new Operation.Forget(Requests.toBytes("absent"), 1)));
        script.getCluster().submitWrite(A, other, true);
        script.runFor(SECOND);
        limitLinksFrom(E);
        script.getCluster().submitWrite(E, request, true);
        script.runFor(5 * SECOND);

        WriteAttempt retry = script.getCluster().submitWrite(E, request, true);
        script.runFor(5 * SECOND);

        assertThat(retry.getOutcome()).isInstanceOf(WriteOutcome.Applied.class);
    }

    @Test
    void slowLegacyEntriesDelayARaftElectionOnlyForABoundedTime() {
        script.enterShadowPhase(A, A);
        limitLinksFrom(A);
        script.allowElections();
        getNode(A).callReplica(replica -> replica.getState().clearLeader(RAFT, "no follower is told"));

        for (int count = 0; count < 2; count++) {
            script.getCluster().submitWrite(A, createLargeWrite(), false);
        }
        script.runFor(5 * SECOND);

        assertThat(IntStream.of(B, C, D, E)).anyMatch(nodeId -> getNode(nodeId).isLeader(RAFT));
    }

    @Test
    void leaseCandidateFetchesAtTheSpeedOfTheLink() {
        script.enterLegacyPhase(A);
        script.runOnly(A, B, C);
        commitLargeWrites(A);
        limitLinksFrom(C);
        script.runOnly(C, D, E).runFor(2 * SECOND);

        script.startElection(E, LEGACY);
        script.runFor(8 * SECOND);

        assertThat(getNode(E).isLeader(LEGACY)).isTrue();
    }

    @Test
    void handoffFetchesAtTheSpeedOfTheLinkIfNoOtherNodeCanLead() {
        prepareLaggingRaftLeader();
        IntStream.of(A, C, D, E).forEach(nodeId -> {
            getNode(nodeId).callReplica(replica -> replica.setAcceptsClients(false));
            script.getNetwork().limitLinkRate(nodeId, B, BYTES_PER_SECOND);
        });

        script.getCluster().submitMigration(B, MigrationStep.HANDOFF);
        script.runFor(8 * SECOND);

        assertThat(getState(B).getFence()).isNotNull();
    }

    @Test
    void raftLeaderWithASlowFetchYieldsToItsSource() {
        prepareLaggingRaftLeader();
        IntStream.of(A, C, D, E).forEach(nodeId -> script.getNetwork().limitLinkRate(nodeId, B, BYTES_PER_SECOND));
        assertHandoffEndsUnderAnotherLeader();
    }

    @Test
    void raftLeaderThatReceivesNoEntriesYields() {
        prepareLaggingRaftLeader();
        holdMessages(MessageFilter.ofType(Message.FetchReply.class).to(B));
        assertHandoffEndsUnderAnotherLeader();
    }

    @Test
    void leaseCandidateThatReceivesNoEntriesBlocksNoElection() {
        script.enterLegacyPhase(A);
        holdMessages(MessageFilter.ofType(
                        Message.Append.class, append -> append.entries().entryCount() > 0)
                .to(B));
        holdMessages(MessageFilter.ofType(Message.FetchReply.class).to(B));
        script.commitWrite(A);
        script.allowElections();

        getNode(A).crashProcess(CrashKind.PROCESS);
        script.runFor(4 * SECOND);

        assertThat(IntStream.of(C, D, E))
                .anyMatch(nodeId -> getNode(nodeId).getView().acceptsWrites());
    }

    private Retry submitRetry(WriteAttempt first, int nodeId) {
        long deadlineNanos = getNode(nodeId).getClock().getMonotonicNanos() + SECOND;
        Retry retry = new Retry(first, first.isForwardable(), deadlineNanos, new ArrayList<>());
        getNode(nodeId).callReplica(replica -> replica.submitWrite(retry));
        return retry;
    }

    private void assertRetryGetsTheFirstResult(WriteAttempt first, int nodeId) {
        Retry retry = submitRetry(first, nodeId);
        script.runFor(SECOND / 2);

        assertThat(retry.outcomes)
                .singleElement()
                .isInstanceOfSatisfying(
                        WriteOutcome.Applied.class,
                        result -> assertThat(result.index())
                                .isEqualTo(
                                        first.getCommittedEntries().getFirst().index()));
    }

    private void assertSlowEntryKeepsTheEpoch() {
        long epoch = getNode(A).getView().epoch();
        limitLinksFrom(A);
        script.allowElections();

        WriteAttempt write = script.getCluster().submitWrite(A, createLargeWrite(), false);
        script.runFor(6 * SECOND);

        assertThat(write.isCommitted()).isTrue();
        assertThat(getNode(A).getView().acceptsWrites()).isTrue();
        assertThat(getNode(A).getView().epoch()).isEqualTo(epoch);
    }

    /** Raft's leader B lacks two large entries, and knows no lease holder. */
    private void prepareLaggingRaftLeader() {
        script.enterShadowPhase(A, B);
        holdMessages(selectAppends(LEGACY).to(B));
        commitLargeWrites(A);
        script.runFor(SECOND);
    }

    private void assertHandoffEndsUnderAnotherLeader() {
        script.getCluster().submitMigration(B, MigrationStep.HANDOFF);
        script.runFor(2 * SECOND);

        assertThat(IntStream.of(A, C, D, E))
                .anyMatch(nodeId -> getNode(nodeId).isLeader(RAFT)
                        && getNode(nodeId).getView().acceptsWrites());
    }

    private void commitLargeWrites(int leaderId) {
        for (int count = 0; count < 2; count++) {
            WriteAttempt write = script.getCluster().submitWrite(leaderId, createLargeWrite(), false);
            assertThat(script.waitForAnswer(write).isAcknowledged()).isTrue();
        }
    }

    private boolean hasOtherLeaderThanA() {
        return IntStream.of(B, C, D, E)
                .anyMatch(nodeId -> getNode(nodeId).getView().acceptsWrites());
    }

    private void limitLinksFrom(int senderId) {
        IntStream.rangeClosed(A, E)
                .forEach(nodeId -> script.getNetwork().limitLinkRate(senderId, nodeId, BYTES_PER_SECOND));
    }

    private WriteRequest createFailingLargeWrite() {
        return Requests.createWrite(
                Script.NAMESPACE,
                script.getCluster().generateRequestId(),
                createLargeWrite().operations().getFirst(),
                new Operation.Forget(Requests.toBytes("absent"), 1));
    }

    private WriteRequest createLargeWrite() {
        return createWriteOfSize(LARGE_TEXT_BYTES);
    }

    private WriteRequest createWriteOfSize(int textBytes) {
        return Requests.createWrite(
                Script.NAMESPACE,
                script.getCluster().generateRequestId(),
                Requests.createRemember("large", "x".repeat(textBytes), Operation.NO_TTL));
    }
}
