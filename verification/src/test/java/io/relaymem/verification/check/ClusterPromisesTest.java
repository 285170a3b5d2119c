package io.relaymem.verification.check;

import static io.relaymem.verification.check.HistoryBuilder.FOLLOWER_VIEW;
import static io.relaymem.verification.check.HistoryBuilder.LEADER_VIEW;
import static io.relaymem.verification.check.HistoryBuilder.createRemember;
import static io.relaymem.verification.check.HistoryBuilder.createWrite;
import static org.assertj.core.api.Assertions.assertThat;

import io.relaymem.verification.history.ActionResult;
import io.relaymem.verification.history.Attempt;
import io.relaymem.verification.history.EventKind;
import io.relaymem.verification.history.FailureCode;
import io.relaymem.verification.history.Protocol;
import io.relaymem.verification.history.Reply;
import io.relaymem.verification.history.ViewSample;
import io.relaymem.verification.history.WriteCall;
import java.util.EnumSet;
import java.util.List;
import java.util.Set;
import org.junit.jupiter.api.Test;

/** Histories that violate the promises about status, partitions, the fence and response times. */
class ClusterPromisesTest extends CheckerTestBase {
    private static final WriteCall WRITE = createWrite("first", createRemember("a", 1));
    private static final Reply NO_QUORUM = new Reply.Failed(FailureCode.NO_QUORUM);

    @Test
    void probingClientGetsNoResultFromAnIsolatedMinority() {
        history.addEvent(EventKind.ISOLATE);
        history.useNode(Attempt.ANY_NODE);
        history.useProtocol(Protocol.CLIENT_PROBES);
        long start = history.getTime();
        history.addGet("a", 1);
        history.addResult(new ActionResult.ClientPartition(start, history.getTime(), 0, List.of(1, 2, 3)));
        history.addResult(new ActionResult.ClientPartition(start, history.getTime(), 1, List.of(1)));
        history.addResult(new ActionResult.ClientPartition(history.getTime(), Long.MAX_VALUE, 0, List.of(1)));
        assertViolationCount(Promise.CLIENT_PARTITIONS, 0);

        history.addGet("a", 1);
        assertViolationCount(Promise.CLIENT_PARTITIONS, 1);
    }

    @Test
    void emptyHistoryPassesNoPromise() {
        CheckReport report = checkHistory();
        assertThat(report.promises())
                .extracting(PromiseResult::verdict)
                .hasSameSizeAs(EnumSet.range(Promise.P1_DURABILITY, Promise.EQUAL_DIGESTS))
                .containsOnly(Verdict.NO_EVIDENCE);
        assertThat(report.hasPassed(Set.of())).isFalse();
        assertThat(report.formatText()).contains("NO EVIDENCE");
    }

    @Test
    void detectsLeaderThatDropsAWrite() {
        history.addStatus(2, LEADER_VIEW);
        history.addAttempt(WRITE, NO_QUORUM);
        assertViolationCount(Promise.P5_WRITE_ACCEPTANCE, 0);
        history.addAttempt(WRITE, new Reply.Missing("connection reset"));
        assertViolationCount(Promise.P5_WRITE_ACCEPTANCE, 1);
    }

    @Test
    void detectsReplacedLeaderThatStillAcceptsWrites() {
        history.addAttempt(WRITE, new Reply.Acknowledged(2, 10, 1));
        history.advanceMs(1900);
        history.addStatus(2, LEADER_VIEW);
        assertViolationCount(Promise.P5_WRITE_ACCEPTANCE, 0);
        history.advanceMs(200);
        history.addStatus(2, LEADER_VIEW);
        assertViolationCount(Promise.P5_WRITE_ACCEPTANCE, 1);
    }

    @Test
    void detectsAnswersOfAnIsolatedNode() {
        history.addEvent(EventKind.ISOLATE);
        history.addAttempt(WRITE, NO_QUORUM);
        history.addEvent(EventKind.HEAL);
        history.addWrite(10, createRemember("a", 1));
        assertViolationCount(Promise.P6_MINORITY, 0);
        history.addEvent(EventKind.ISOLATE);
        history.addWrite(11, createRemember("a", 2));
        history.addGet("b", 11);
        history.advanceMs(2000);
        history.addStatus(2, LEADER_VIEW);
        assertViolationCount(Promise.P6_MINORITY, 3);
    }

    @Test
    void detectsWritesOnTheWrongSideOfTheFenceAndASecondFence() {
        ViewSample.View raftView = new ViewSample.View("raft", "raft", 2, 1, true, true);
        history.addSample(false, 4, raftView, new ViewSample.Fence(2, 10));
        history.addWrite(10, createRemember("a", 1));
        history.addAttempt(WRITE, new Reply.Acknowledged(2, 12, 1));
        assertViolationCount(Promise.P7_FENCE, 0);
        history.addWrite(11, createRemember("a", 2));
        history.addAttempt(createWrite("second", createRemember("a", 3)), new Reply.Acknowledged(2, 9, 1));
        history.addSample(false, 6, raftView, new ViewSample.Fence(2, 11));
        assertViolationCount(Promise.P7_FENCE, 3);
    }

    @Test
    void detectsHealthThatDiffersFromStatusWithinOneProcess() {
        history.addStatus(2, LEADER_VIEW);
        history.addEvent(EventKind.KILL);
        history.addEvent(EventKind.START);
        history.addSample(true, 2, FOLLOWER_VIEW, null);
        assertViolationCount(Promise.P8_ONE_VIEW, 0);
        history.addStatus(2, LEADER_VIEW);
        assertViolationCount(Promise.P8_ONE_VIEW, 1);
    }

    @Test
    void detectsWritePathThatFollowsAnotherLeaderThanStatus() {
        history.useProtocol(Protocol.RESP_ORDERED);
        history.addStatus(2, FOLLOWER_VIEW);
        history.addAttempt(WRITE, new Reply.Redirected(2));
        history.addStatus(2, FOLLOWER_VIEW);
        assertViolationCount(Promise.P8_ONE_VIEW, 0);
        history.addAttempt(WRITE, new Reply.Redirected(3));
        history.addWrite(10, createRemember("a", 1));
        history.addStatus(2, FOLLOWER_VIEW);
        assertViolationCount(Promise.P8_ONE_VIEW, 2);
    }

    @Test
    void detectsLateAndMalformedRepliesButExemptsPausesAndRecorderStalls() {
        history.useLatencyMs(2100);
        history.addEvent(EventKind.PAUSE);
        history.addAttempt(WRITE, NO_QUORUM);
        history.addEvent(EventKind.RESUME);
        history.addStall(200);
        history.addAttempt(WRITE, NO_QUORUM);
        assertViolationCount(Promise.ANSWER_BOUND, 0);
        history.addStall(50);
        history.addAttempt(WRITE, NO_QUORUM);
        history.useLatencyMs(1);
        history.addAttempt(WRITE, new Reply.Malformed("HTTP 500"));
        assertViolationCount(Promise.ANSWER_BOUND, 2);
    }

    @Test
    void onlyAFleetRedirectsToAnotherCluster() {
        history.addAttempt(WRITE, new Reply.Redirected(Reply.Redirected.OTHER_CLUSTER));
        assertViolationCount(Promise.ANSWER_BOUND, 1);
        history.addResult(new ActionResult.FleetStart(7));
        assertViolationCount(Promise.FLEET_CHANGES, 0);
        history.addAttempt(WRITE, new Reply.Malformed("HTTP 500"));
        assertViolationCount(Promise.FLEET_CHANGES, 1);
    }

    @Test
    void fleetOrdersOnlyTheIndexesOfOneNamespace() {
        history.addResult(new ActionResult.FleetStart(7));
        history.addAttempt(new WriteCall("other", "r", WRITE.mutations()), new Reply.Acknowledged(1, 900, 1));
        history.addWrite(20, HistoryBuilder.createRemember("a", 1));
        assertViolationCount(Promise.REAL_TIME_ORDER, 0);
        history.useNode(8);
        history.addWrite(10, HistoryBuilder.createRemember("a", 2));
        assertViolationCount(Promise.REAL_TIME_ORDER, 1);
    }

    @Test
    void requiresEqualDigestsFromEveryNode() {
        history.addDigests(4, false);
        assertThat(checkHistory().getResult(Promise.EQUAL_DIGESTS).verdict()).isEqualTo(Verdict.NO_EVIDENCE);
        history.addDigests(5, false);
        assertThat(checkHistory().getResult(Promise.EQUAL_DIGESTS).verdict()).isEqualTo(Verdict.PASSED);
        history.addDigests(4, true);
        assertViolationCount(Promise.EQUAL_DIGESTS, 1);
        assertThat(checkHistory().hasPassed(EnumSet.allOf(Promise.class))).isFalse();
    }
}
