package io.relaymem.simulator.scenario;

import static io.relaymem.simulator.event.EventQueue.MILLISECOND;
import static io.relaymem.simulator.event.EventQueue.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import io.relaymem.api.RecallRequest;
import io.relaymem.consensus.log.EntryType;
import io.relaymem.consensus.log.Layer;
import io.relaymem.consensus.message.Message;
import io.relaymem.simulator.cluster.CrashKind;
import io.relaymem.simulator.cluster.ProbingClient;
import io.relaymem.simulator.cluster.WriteAttempt;
import io.relaymem.simulator.model.Requests;
import io.relaymem.simulator.network.Interceptor;
import io.relaymem.simulator.network.MessageFilter;
import io.relaymem.simulator.script.Script;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** Wrong clocks on a minority of all nodes, while other nodes are silent or have lost their anchors. */
class MinorityClocksTest extends ClockScenario {
    @ParameterizedTest
    @CsvSource({"1, 86400000", "1, -86400000", "4, 86400000", "4, -86400000"})
    void twoWrongWallClocksBesideTwoSilentNodesKeepTheOffset(int leaderId, long errorMs) {
        script.enterRaftPhase(leaderId);
        stepClocks(errorMs, D, E);
        crashNodes(CrashKind.PROCESS, B, C);
        script.runFor(3 * SECOND);

        assertNewWritesAreCorrect();
        getNode(B).startProcess();
        script.runFor(3 * SECOND);

        assertThat(script.getCluster().getHistory()).noneMatch(entry -> entry.type() == EntryType.WALL_OFFSET);
    }

    @ParameterizedTest
    @ValueSource(longs = {450, 20_000})
    void threeCorrectWallClocksSetTheOffsetAlthoughTheirAnchorsDisagree(long freezeMs) {
        script.enterRaftPhase(A);
        script.runFor(SECOND);
        getNode(E).crashProcess(CrashKind.PROCESS);
        // Only C hears D, so C keeps its anchor against the two that stop during the freeze.
        script.getNetwork().blockLink(D, A);
        script.getNetwork().blockLink(D, B);
        getNode(A).freezeProcess();
        getNode(B).freezeProcess();
        script.runFor(freezeMs * MILLISECOND);
        getNode(A).resumeProcess();
        getNode(B).resumeProcess();
        script.runFor(3 * SECOND);

        assertNewWritesAreCorrect();
    }

    @Test
    void offsetMovesOnlyAsFarAsEachNodeOfAMajoritySupports() {
        script.enterRaftPhase(A);
        crashNodes(CrashKind.PROCESS, B, C);
        script.runFor(3 * SECOND);

        stepClocks(DAY_MS, D, E);
        stepClocks(5_000, A);

        assertThat(getWallOffsetMs()).isEqualTo(5_000);
    }

    @ParameterizedTest
    @ValueSource(ints = {A, D})
    void twoWallClocksThatAreAheadDoNotSetTheTimeOfARestore(int leaderId) {
        script.enterRaftPhase(A);
        long expiresAtMs = rememberMemory("long", LONG_TTL_MS);
        restoreBackupAfter(60_000);
        crashNodes(CrashKind.PROCESS, B, C);
        stepClocks(DAY_MS, D, E);

        script.electLeader(leaderId, Layer.RAFT);
        waitForLeader();

        assertThat(findExpiryMs("long")).contains(expiresAtMs);
        assertNewWritesAreCorrect();
    }

    @Test
    void wallClocksThatAreBehindDoNotShortenTheDowntimeBeforeAllNodesHaveReported() {
        script.enterRaftPhase(A);
        rememberMemory("short", 50_000);
        restoreBackupAfter(60_000);
        Interceptor reports =
                holdMessages(MessageFilter.ofType(Message.PeerReport.class).from(B, C));
        stepClocks(-DAY_MS, D, E);

        script.electLeader(A, Layer.RAFT);
        script.runFor(300 * MILLISECOND);
        reports.stopIntercepting();
        waitForLeader();

        assertThat(findExpiryMs("short")).isEmpty();
    }

    @ParameterizedTest
    @CsvSource({"1, 0", "1, 99900", "4, 0", "4, 99900"})
    void twoFastUptimesBesideTwoSilentNodesEndNoTtl(int leaderId, long wallClockErrorMs) {
        script.enterRaftPhase(A);
        rememberMemory("minute", 60_000);
        script.runFor(SECOND);
        crashNodes(CrashKind.PROCESS, ALL_NODES);
        advanceMonotonicClock(D);
        advanceMonotonicClock(E);
        stepClocks(wallClockErrorMs, D, E);
        for (int nodeId : new int[] {A, D, E}) {
            getNode(nodeId).startProcess();
        }
        script.runFor(SECOND);

        script.electLeader(leaderId, Layer.RAFT);
        if (wallClockErrorMs != 0) {
            // A suspension of A would give the same readings, so only further nodes can decide.
            script.runFor(3 * SECOND);
            assertThat(findLeader()).isEmpty();
            script.getCluster().startNodes();
        }
        waitForLeader();

        assertThat(findExpiryMs("minute")).isPresent();
        assertNewWritesAreCorrect();
    }

    @ParameterizedTest
    @CsvSource({"5, 1", "5, 2", "3, 1", "3, 2"})
    void suspendedNodeOfABareMajorityDoesNotMoveTheTimeBack(int nodeCount, int suspendedId) {
        if (nodeCount == 3) {
            useThreeNodes();
        }
        script.enterRaftPhase(A);
        script.runFor(SECOND);
        rememberMemory("short", 30_000);
        crashNodes(CrashKind.PROCESS, nodeCount == 3 ? new int[] {C} : new int[] {D, E});
        getNode(suspendedId).freezeProcess();
        script.runFor(45 * SECOND);
        setWallClockOffsets(-45_000, suspendedId);
        getNode(suspendedId).resumeProcess();
        script.allowElections();
        script.runFor(5 * SECOND);
        assertThat(findLeader()).isEmpty();
        assertThat(getNode(A).getView().quorumProblem()).contains("disagree on the time");
        assertThat(hasProbedResult(suspendedId)).isFalse();
        assertThat(script.waitForAnswer(script.submitRecall(suspendedId)).isServed())
                .isFalse();

        stepClocks(0, suspendedId);
        waitForLeader();
        assertNewWritesAreCorrect();
    }

    @ParameterizedTest
    @CsvSource({"3, 0", "5, 0", "3, -86400000"})
    void suspendedNodeThatMissedEntriesDoesNotMoveTheTimeBack(int nodeCount, long wallClockErrorMs) {
        if (nodeCount == 3) {
            useThreeNodes();
        }
        int[] suspendedIds = nodeCount == 3 ? new int[] {B} : new int[] {B, C};
        script.enterRaftPhase(A);
        script.runFor(SECOND);
        for (int nodeId : suspendedIds) {
            getNode(nodeId).freezeProcess();
        }
        script.runFor(5 * SECOND);
        rememberMemory("short", 10_000);
        script.runFor(SECOND);
        crashNodes(CrashKind.PROCESS, nodeCount == 3 ? new int[] {C} : new int[] {D, E});
        script.runFor(24 * SECOND);
        setWallClockOffsets(wallClockErrorMs - 30_000, suspendedIds);
        for (int nodeId : suspendedIds) {
            getNode(nodeId).resumeProcess();
        }
        script.allowElections();
        script.runFor(5 * SECOND);
        assertThat(findLeader()).isEmpty();
        assertThat(script.waitForAnswer(script.submitRecall(A)).isServed()).isFalse();

        stepClocks(0, suspendedIds);
        waitForLeader();
        assertNewWritesAreCorrect();
    }

    @ParameterizedTest
    @CsvSource({"3, 1, 0", "3, 2, 0", "5, 1, 0", "5, 2, 0", "3, 1, 300", "3, 2, 300", "5, 1, 300", "5, 2, 300"})
    void uptimeJumpThatEqualsAStepOfTheWallClocksEndsNoTtl(int nodeCount, int jumpingId, long reportDelayMs) {
        if (nodeCount == 3) {
            useThreeNodes();
        }
        script.enterRaftPhase(A);
        script.runFor(SECOND);
        rememberMemory("minute", 60_000);
        Interceptor reports = holdMessages(
                MessageFilter.ofType(Message.PeerReport.class).from(nodeCount == 3 ? new int[] {C} : new int[] {D, E}));

        setWallClockOffsets(100_000, nodeCount == 3 ? new int[] {A, B, C} : ALL_NODES);
        getNode(jumpingId).getClock().stepUptime(100_000);
        script.runFor(reportDelayMs * MILLISECOND);
        reports.stopIntercepting();
        script.runFor(3 * SECOND);
        waitForLeader();

        assertThat(findExpiryMs("minute")).isPresent();
    }

    @Test
    @ExpectedToFail(value = "A suspension of A gives the same readings", withExceptions = AssertionError.class)
    void uptimeJumpThatEqualsAStepBesideASilentNodeEndsNoTtl() {
        useThreeNodes();
        script.enterRaftPhase(A);
        rememberMemory("minute", 60_000);
        crashNodes(CrashKind.PROCESS, C);
        script.runFor(3 * SECOND);

        setWallClockOffsets(100_000, A, B);
        getNode(B).getClock().stepUptime(100_000);
        script.runFor(3 * SECOND);
        getNode(C).startProcess();
        waitForLeader();

        assertThat(findExpiryMs("minute")).isPresent();
    }

    @Test
    void uptimeJumpBesideASilentNodeRefusesNoRecall() {
        useThreeNodes();
        script.enterRaftPhase(A);
        script.runFor(SECOND);
        crashNodes(CrashKind.PROCESS, C);

        getNode(B).getClock().stepUptime(700);

        assertThat(script.waitForAnswer(script.submitRecall(A)).isServed()).isTrue();
    }

    @Test
    void uptimeJumpBeyondAnExpiryRefusesNoRecallWhileAllNodesRun() {
        script.enterRaftPhase(A);
        rememberMemory("short", 30_000);
        script.runFor(SECOND);
        // B cannot correct its time without reports.
        holdMessages(MessageFilter.ofType(Message.PeerReport.class).to(B));
        getNode(B).getClock().stepUptime(60_000);
        Interceptor otherReplies =
                holdMessages(MessageFilter.ofType(Message.BarrierReply.class).from(C, D, E));

        var recall = script.submitRecall(A);
        script.runFor(300 * MILLISECOND);
        otherReplies.stopIntercepting();

        assertThat(script.waitForAnswer(recall).isServed()).isTrue();
    }

    @Test
    @ExpectedToFail(value = "A suspension of A gives the same barrier reply", withExceptions = AssertionError.class)
    void uptimeJumpBeyondAnExpiryBesideASilentNodeRefusesNoRecall() {
        useThreeNodes();
        script.enterRaftPhase(A);
        rememberMemory("short", 30_000);
        script.runFor(SECOND);
        crashNodes(CrashKind.PROCESS, C);
        script.runFor(SECOND);
        // B cannot correct its time without reports.
        holdMessages(MessageFilter.ofType(Message.PeerReport.class).to(B));

        getNode(B).getClock().stepUptime(60_000);

        assertThat(script.waitForAnswer(script.submitRecall(A)).isServed()).isTrue();
    }

    @Test
    void returningNodesEndNoTtlThatASuspendedMajorityStarted() {
        script.enterRaftPhase(A);
        script.runFor(SECOND);
        crashNodes(CrashKind.PROCESS, D, E);
        for (int nodeId : new int[] {A, B, C}) {
            getNode(nodeId).freezeProcess();
        }
        script.runFor(45 * SECOND);
        setWallClockOffsets(-45_000, A, B, C);
        for (int nodeId : new int[] {A, B, C}) {
            getNode(nodeId).resumeProcess();
        }
        waitForLeader();
        rememberMemory("short", 30_000);
        stepClocks(0, C);

        script.getCluster().startNodes();
        script.runFor(3 * SECOND);

        assertThat(findExpiryMs("short")).isPresent();
    }

    @ParameterizedTest
    @ValueSource(ints = {A, B})
    void reportsFromBeforeASuspensionDoNotHideAnExpiry(int suspendedId) {
        script.enterRaftPhase(A);
        script.runFor(SECOND);
        rememberMemory("short", 3_000);
        script.runFor(300 * MILLISECOND);
        crashNodes(CrashKind.PROCESS, D, E);
        getNode(suspendedId).freezeProcess();
        script.runFor(8 * SECOND);
        setWallClockOffsets(-8_000, suspendedId);
        getNode(suspendedId).resumeProcess();
        script.runFor(300 * MILLISECOND);

        assertThat(hasProbedResult(suspendedId)).isFalse();
        assertThat(script.waitForAnswer(script.submitRecall(suspendedId)).isServed())
                .isFalse();
    }

    @ParameterizedTest
    @ValueSource(ints = {A, B})
    void recallThatPrecedesAllReportsAfterASuspensionMissesNoExpiry(int suspendedId) {
        suspendBeyondAnExpiry(suspendedId);

        assertThat(script.waitForAnswer(script.submitRecall(suspendedId)).isServed())
                .isFalse();
    }

    @Test
    void probedRecallThatPrecedesAllReportsAfterASuspensionMissesNoExpiry() {
        suspendBeyondAnExpiry(A);
        RecallRequest request = Requests.createList(Script.NAMESPACE, RecallRequest.LINEARIZABLE);
        ProbingClient client = new ProbingClient(script.getCluster(), request);

        client.receiveReply(ProbingClient.readReport(getNode(B), request.namespace()));
        client.receiveReply(client.startExecution(getNode(A), false).pollReply());

        assertThat(client.isConfirmed()).isFalse();
    }

    @Test
    void newReportsOfAResumedNodeDoNotConfirmItsProbedResult() {
        useThreeNodes();
        script.enterRaftPhase(A);
        crashNodes(CrashKind.PROCESS, C);
        script.runFor(SECOND);
        rememberMemory("short", 3_000);
        holdMessages(MessageFilter.ofType(Message.PeerReport.class).to(A));
        getNode(A).freezeProcess();
        script.runFor(8 * SECOND);
        setWallClockOffsets(-8_000, A);
        getNode(A).resumeProcess();
        script.runFor(250 * MILLISECOND);

        assertThat(isProbedResultConfirmed(A, B)).isFalse();
    }

    @Test
    void probedResultsAreConfirmedBesideASilentNode() {
        useThreeNodes();
        script.enterRaftPhase(A);
        rememberMemory("long", LONG_TTL_MS);
        crashNodes(CrashKind.PROCESS, C);

        for (int count = 0; count < 100; count++) {
            script.runFor(17 * MILLISECOND);
            assertThat(isProbedResultConfirmed(B, A)).as("recall %d", count).isTrue();
        }
    }

    private boolean isProbedResultConfirmed(int servingId, int probedId) {
        RecallRequest request = Requests.createList(Script.NAMESPACE, RecallRequest.LINEARIZABLE);
        ProbingClient client = new ProbingClient(script.getCluster(), request);
        client.receiveReply(ProbingClient.readReport(getNode(probedId), request.namespace()));
        client.receiveReply(client.startExecution(getNode(servingId), false).pollReply());
        script.requireStep("both nodes reply", client.getReplies().size() == 2);
        return client.isConfirmed();
    }

    /** A probed recall takes no barrier, so only the node's own time keeps it from returning an expired memory. */
    private boolean hasProbedResult(int nodeId) {
        RecallRequest request = Requests.createList(Script.NAMESPACE, RecallRequest.LINEARIZABLE);
        return new ProbingClient(script.getCluster(), request)
                        .startExecution(getNode(nodeId), false)
                        .pollReply()
                != null;
    }

    /** Leaves {@code suspendedId} just resumed, without any report that it has missed. No other node could commit meanwhile. */
    private void suspendBeyondAnExpiry(int suspendedId) {
        useThreeNodes();
        script.enterRaftPhase(A);
        script.runFor(SECOND);
        rememberMemory("short", 3_000);
        script.runFor(300 * MILLISECOND);
        crashNodes(CrashKind.PROCESS, C);
        holdMessages(MessageFilter.ofType(Message.PeerReport.class).to(suspendedId));
        getNode(suspendedId).freezeProcess();
        script.runFor(8 * SECOND);
        setWallClockOffsets(-8_000, suspendedId);
        getNode(suspendedId).resumeProcess();
    }

    @Test
    void oneFastUptimeDoesNotOutweighTheWallClocksOfTheRebootedNodes() {
        script.enterRaftPhase(A);
        long expiresAtMs = rememberMemory("long", 120_000);
        rememberMemory("short", 50_000);
        script.runFor(SECOND);
        getNode(E).crashProcess(CrashKind.PROCESS);
        crashNodes(CrashKind.REBOOT, A, B, C, D);
        advanceMonotonicClock(E);

        restartAfterDowntime(CrashKind.PROCESS, 0, ALL_NODES);

        assertThat(findExpiryMs("long")).contains(expiresAtMs);
        assertThat(findExpiryMs("short")).isEmpty();
    }

    @Test
    void oneAnchorGivesTheDowntimeIfTheWallClocksPrecedeTheHistory() {
        script.enterRaftPhase(A);
        rememberMemory("short", 50_000);
        script.runFor(SECOND);
        crashNodes(CrashKind.REBOOT, A, B, C, D);

        restartAfterDowntime(CrashKind.PROCESS, -DAY_MS, ALL_NODES);

        assertThat(findExpiryMs("short")).isEmpty();
    }

    @ParameterizedTest
    @ValueSource(longs = {0, DAY_MS})
    void groupWithoutAQuorumKeepsItsAnchorsAgainstARebootedNode(long wallClockErrorMs) {
        script.enterRaftPhase(A);
        rememberMemory("short", 25_000);
        script.runFor(20 * SECOND);
        crashNodes(CrashKind.PROCESS, D, E);
        getNode(C).crashProcess(CrashKind.REBOOT);
        setWallClockOffsets(wallClockErrorMs, A, B);
        stepClocks(-15_000, C);
        getNode(C).startProcess();
        script.runFor(5 * SECOND);

        script.getCluster().startNodes();
        waitForLeader();

        assertThat(findExpiryMs("short")).isEmpty();
    }

    @ParameterizedTest
    @ValueSource(ints = {400, 600})
    void fastLeaderWithoutNewReportsEndsNoTtlASecondEarly(int ratePercent) {
        script.enterRaftPhase(A);
        script.runFor(SECOND);
        long expiresAtMs = rememberMemory("short", 1_500);
        holdMessages(MessageFilter.ofType(Message.PeerReport.class).to(A));
        getNode(A).getClock().setRatePercent(ratePercent);

        while (getTrueTimeMs() < expiresAtMs - 1_000) {
            script.submitWrite(A);
            exchangeMessages();
        }

        assertThat(findExpiryMs(script.submitRecall(B), "short")).isPresent();
    }

    @Test
    void writeWaitsForNewReportsInsteadOfGettingAnOldTimestamp() {
        script.enterRaftPhase(A);
        script.runFor(SECOND);
        Interceptor reports =
                holdMessages(MessageFilter.ofType(Message.PeerReport.class).to(A));
        script.runFor(1_200 * MILLISECOND);

        long requestTimeMs = getTrueTimeMs();
        WriteAttempt write = script.submitWrite(A);
        exchangeMessages();
        reports.stopIntercepting();

        assertThat(script.waitForAnswer(write).getCommittedEntries().getFirst().timestampMs())
                .isGreaterThanOrEqualTo(requestTimeMs);
    }
}
