package io.relaymem.verification.check;

import static io.relaymem.verification.check.HistoryBuilder.LEADER_VIEW;
import static io.relaymem.verification.check.HistoryBuilder.NAMESPACE;
import static io.relaymem.verification.check.HistoryBuilder.createMemory;
import static io.relaymem.verification.check.HistoryBuilder.createRemember;
import static io.relaymem.verification.check.HistoryBuilder.createWrite;

import io.relaymem.verification.history.ActionResult;
import io.relaymem.verification.history.Attempt;
import io.relaymem.verification.history.EventKind;
import io.relaymem.verification.history.FailureCode;
import io.relaymem.verification.history.ObservedMemory;
import io.relaymem.verification.history.Protocol;
import io.relaymem.verification.history.Query;
import io.relaymem.verification.history.RecallCall;
import io.relaymem.verification.history.Reply;
import io.relaymem.verification.history.WriteCall;
import java.util.List;
import org.junit.jupiter.api.Test;

/** Histories that violate the promises about an operator's actions and the background load. */
class MaintenancePromisesTest extends CheckerTestBase {
    @Test
    void detectsTransferThatLeavesAnotherLeaderUnlessAFaultOverlaps() {
        history.addStatus(2, LEADER_VIEW);
        history.addWrite(10, createRemember("a", 1));
        addTransferToNode2(2, 2);
        history.addEvent(EventKind.PAUSE);
        addTransferToNode2(3, 3);
        history.addEvent(EventKind.RESUME);
        assertViolationCount(Promise.LEADER_TRANSFERS, 0);

        addTransferToNode2(3, 3);
        addTransferToNode2(2, 1);
        addTransferToNode2(2, 0);
        assertViolationCount(Promise.LEADER_TRANSFERS, 3);
    }

    @Test
    void detectsStopThatExecutesAnUnansweredWriteOrHangs() {
        WriteCall unread = createWrite("unread", createRemember("a", 1));
        WriteCall executed = createWrite("executed", createRemember("b", 1));
        long start = history.getTime();
        history.addAttempt(unread, new Reply.Missing("end of stream"));
        history.addAttempt(executed, new Reply.Missing("end of stream"));
        history.addResult(new ActionResult.Stop(start, history.getTime(), 1));
        history.addWrite(11, createRemember("c", 1));
        history.addAttempt(unread, new Reply.Acknowledged(1, 12, 1));
        assertViolationCount(Promise.GRACEFUL_STOPS, 0);

        history.addAttempt(executed, new Reply.Acknowledged(1, 10, 1));
        history.addResult(new ActionResult.Stop(start, start + 10_000_000, 2));
        assertViolationCount(Promise.GRACEFUL_STOPS, 2);
    }

    @Test
    void detectsReplacedMachineThatServesOrKeepsRunning() {
        long start = history.getTime();
        history.addAttempt(createWrite("first", createRemember("a", 1)), new Reply.Failed(FailureCode.NO_QUORUM));
        history.addResult(new ActionResult.ReplacedMachineStart(start, history.getTime(), 1, true));
        history.addGet("a", 9);
        assertViolationCount(Promise.MACHINE_REPLACEMENTS, 0);

        start = history.getTime();
        history.addGet("a", 9);
        history.addWrite(10, createRemember("a", 1));
        history.addResult(new ActionResult.ReplacedMachineStart(start, history.getTime(), 1, false));
        assertViolationCount(Promise.MACHINE_REPLACEMENTS, 3);
    }

    @Test
    void detectsForgottenTextAfterACompaction() {
        history.addResult(new ActionResult.Compaction(1, 2, 1, List.of()));
        assertViolationCount(Promise.COMPACTIONS, 0);

        history.addResult(new ActionResult.Compaction(3, 4, 1, List.of("segment")));
        assertViolationCount(Promise.COMPACTIONS, 1);
    }

    @Test
    void detectsStaleBackupAndRestoredStateOfAnotherIndex() {
        history.addWrite(10, createRemember("a", 1));
        history.addResult(new ActionResult.Backup(history.getTime(), history.getTime(), 1, 10));
        history.addWrite(11, createRemember("a", 2));
        addGetAfterRestoreOfIndex10(createMemory("a", 10, 1));
        assertViolationCount(Promise.BACKUPS, 0);

        addGetAfterRestoreOfIndex10(createMemory("a", 11, 2));
        addGetAfterRestoreOfIndex10();
        history.addResult(new ActionResult.Backup(history.getTime(), history.getTime(), 1, 10));
        assertViolationCount(Promise.BACKUPS, 3);

        addGetAfterRestoreOfIndex10(11, createMemory("a", 10, 1));
        assertViolationCount(Promise.BACKUPS, 4);
    }

    @Test
    void reportsWrongAnswersOfTheBackgroundLoad() {
        history.addResult(new ActionResult.BackgroundLoad(100, 10, 10, 0, List.of()));
        assertViolationCount(Promise.BACKGROUND_ANSWERS, 0);

        history.addResult(new ActionResult.BackgroundLoad(100, 10, 10, 1, List.of("stale")));
        assertViolationCount(Promise.BACKGROUND_ANSWERS, 1);
    }

    private void addTransferToNode2(int leader, long epoch) {
        history.addResult(new ActionResult.Transfer(history.getTime(), history.getTime(), 2, leader, epoch));
    }

    private void addGetAfterRestoreOfIndex10(ObservedMemory... memories) {
        addGetAfterRestoreOfIndex10(1_000, memories);
    }

    private void addGetAfterRestoreOfIndex10(long replyIndex, ObservedMemory... memories) {
        RecallCall get = new RecallCall(NAMESPACE, new Query.ById("a"), 0, false);
        history.addResult(new ActionResult.RestoredRecall(
                10,
                new Attempt(
                        1, Protocol.HTTP, 0, 0, 0, 0, get, new Reply.Recalled(replyIndex, null, List.of(memories)))));
    }
}
