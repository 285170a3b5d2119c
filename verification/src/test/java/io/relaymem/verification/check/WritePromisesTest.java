package io.relaymem.verification.check;

import static io.relaymem.verification.check.HistoryBuilder.NAMESPACE;
import static io.relaymem.verification.check.HistoryBuilder.createMemory;
import static io.relaymem.verification.check.HistoryBuilder.createRemember;
import static io.relaymem.verification.check.HistoryBuilder.createWrite;

import io.relaymem.verification.history.Contents;
import io.relaymem.verification.history.FailureCode;
import io.relaymem.verification.history.Mutation;
import io.relaymem.verification.history.ObservedMemory;
import io.relaymem.verification.history.Protocol;
import io.relaymem.verification.history.RecallCall;
import io.relaymem.verification.history.Reply;
import io.relaymem.verification.history.WriteCall;
import java.util.Arrays;
import java.util.List;
import org.junit.jupiter.api.Test;

/** Histories that violate the promises about writes. */
class WritePromisesTest extends CheckerTestBase {
    private static final WriteCall WRITE = createWrite("first", createRemember("a", 1));
    private static final Reply ACKNOWLEDGED = new Reply.Acknowledged(1, 10, 1);

    @Test
    void detectsWriteMissingFromReadBack() {
        history.addAttempt(WRITE, ACKNOWLEDGED);
        assertViolationCount(Promise.P1_DURABILITY, 1);
        ObservedMemory memory = new ObservedMemory(
                "a", 10, createMemory("a", 10, 1).contentHash(), Arrays.hashCode(Contents.createVector(1)), null, null);
        history.addAttempt(RecallCall.createReadBack(NAMESPACE), new Reply.Recalled(11, null, List.of(memory)));
        assertViolationCount(Promise.P1_DURABILITY, 0);
        history.addAttempt(RecallCall.createReadBack(NAMESPACE), new Reply.Recalled(11, null, List.of()));
        history.addAttempt(RecallCall.createReadBack(NAMESPACE), new Reply.Recalled(9, null, List.of()));
        assertViolationCount(Promise.P1_DURABILITY, 2);
    }

    @Test
    void detectsSharedIndexAcrossNamespacesAndInterleavedEpochs() {
        history.addAttempt(WRITE, ACKNOWLEDGED);
        history.addAttempt(createWrite("second", createRemember("a", 2)), new Reply.Acknowledged(2, 12, 1));
        history.addAttempt(WRITE, ACKNOWLEDGED);
        assertViolationCount(Promise.P2_SINGLE_AUTHORITY, 0);
        history.addAttempt(new WriteCall("other", "first", WRITE.mutations()), ACKNOWLEDGED);
        history.addWrite(13, createRemember("a", 3));
        assertViolationCount(Promise.P2_SINGLE_AUTHORITY, 2);
    }

    @Test
    void detectsTwoLeadersInOneEpoch() {
        history.useProtocol(Protocol.RESP_UNORDERED);
        history.addWrite(10, createRemember("a", 1));
        assertViolationCount(Promise.P2_SINGLE_AUTHORITY, 0);
        history.useNode(2);
        history.addWrite(11, createRemember("a", 2));
        assertViolationCount(Promise.P2_SINGLE_AUTHORITY, 1);
    }

    @Test
    void detectsRepeatWithAnotherResultAndAcceptedConflict() {
        WriteCall conflict = createWrite("first", createRemember("b", 2));
        history.addAttempt(WRITE, ACKNOWLEDGED);
        history.addAttempt(WRITE, ACKNOWLEDGED);
        history.addAttempt(conflict, new Reply.Failed(FailureCode.REQUEST_ID_CONFLICT));
        assertViolationCount(Promise.P3_EXACTLY_ONCE, 0);
        history.addAttempt(WRITE, new Reply.Acknowledged(1, 12, 1));
        history.addAttempt(conflict, ACKNOWLEDGED);
        assertViolationCount(Promise.P3_EXACTLY_ONCE, 2);
    }

    @Test
    void allowsExpiredRequestIdOnlyAfterTenMinutes() {
        history.addAttempt(WRITE, ACKNOWLEDGED);
        history.advanceMs(599_000);
        history.addAttempt(WRITE, new Reply.Failed(FailureCode.REQUEST_ID_EXPIRED));
        history.advanceMs(1000);
        history.addAttempt(WRITE, new Reply.Failed(FailureCode.REQUEST_ID_EXPIRED));
        assertViolationCount(Promise.P3_EXACTLY_ONCE, 1);
    }

    @Test
    void detectsWrongCountIgnoredConditionAndUpdateOfAbsentMemory() {
        history.addWrite(10, createRemember("a", 1), createRemember("b", 2));
        history.addWrite(11, Mutation.createForget("a", 10L));
        assertViolationCount(Promise.WRITE_RESULTS, 0);
        history.addWrite(12, Mutation.createForget("a", null));
        history.addWrite(13, Mutation.createForget("b", 9L));
        history.addWrite(14, new Mutation(Mutation.Kind.UPDATE, "c", 3, 0, 0, 0, 0, null));
        assertViolationCount(Promise.WRITE_RESULTS, 3);
    }

    @Test
    void acceptsFailedConditionOnlyIfAConcurrentStateJustifiesIt() {
        Mutation update = new Mutation(Mutation.Kind.UPDATE, "a", 2, 0, 0, 0, 0, 10L);
        history.addAttempt(WRITE, ACKNOWLEDGED);
        history.overlapPrevious();
        history.addAttempt(createWrite("concurrent", update), new Reply.Failed(FailureCode.NOT_FOUND));
        assertViolationCount(Promise.FAILED_CONDITIONS, 0);
        history.addAttempt(createWrite("second", update), new Reply.Failed(FailureCode.NOT_FOUND));
        history.addAttempt(createWrite("third", update), new Reply.Failed(FailureCode.VERSION_MISMATCH));
        history.addWrite(20, Mutation.createForget("a", null));
        assertViolationCount(Promise.FAILED_CONDITIONS, 2);
    }

    @Test
    void detectsIndexBelowAnEarlierAcknowledgement() {
        history.addWrite(10, createRemember("a", 1));
        history.overlapPrevious();
        history.addWrite(9, createRemember("a", 2));
        assertViolationCount(Promise.REAL_TIME_ORDER, 0);
        history.addWrite(8, createRemember("a", 3));
        assertViolationCount(Promise.REAL_TIME_ORDER, 1);
    }

    @Test
    void detectsRefusedWriteInARecall() {
        history.addAttempt(WRITE, new Reply.Redirected(2));
        history.addGet("a", 10);
        assertViolationCount(Promise.REFUSED_WRITES, 0);
        history.addGet("a", 11, createMemory("a", 11, 1));
        assertViolationCount(Promise.REFUSED_WRITES, 1);
    }

    @Test
    void allowsOnlyAnUnknownOutcomeToCommitBeforeItsRetry() {
        WriteCall refused = createWrite("refused", createRemember("b", 2));
        history.addAttempt(WRITE, new Reply.Failed(FailureCode.OUTCOME_UNKNOWN));
        history.addAttempt(refused, new Reply.Failed(FailureCode.NO_QUORUM));
        history.addWrite(20, createRemember("c", 3));
        assertViolationCount(Promise.UNKNOWN_OUTCOMES, 1);
        history.addAttempt(WRITE, ACKNOWLEDGED);
        assertViolationCount(Promise.UNKNOWN_OUTCOMES, 0);
        assertViolationCount(Promise.REFUSED_WRITES, 0);
        history.addAttempt(refused, new Reply.Acknowledged(1, 11, 1));
        assertViolationCount(Promise.REFUSED_WRITES, 1);
    }

    @Test
    void detectsOvertakingOnlyOnOrderedConnections() {
        addOvertakingCommands(Protocol.RESP_UNORDERED, 10);
        assertViolationCount(Promise.PIPELINE_ORDER, 0);
        addOvertakingCommands(Protocol.RESP_ORDERED, 20);
        assertViolationCount(Promise.PIPELINE_ORDER, 2);
    }

    private void addOvertakingCommands(Protocol protocol, long index) {
        history.useProtocol(protocol);
        history.addWrite(index, createRemember("a", 1));
        history.overlapPrevious();
        history.addWrite(index - 1, createRemember("b", 2));
        history.overlapPrevious();
        history.addGet("c", index - 1);
    }
}
