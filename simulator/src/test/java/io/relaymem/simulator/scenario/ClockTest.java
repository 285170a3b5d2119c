package io.relaymem.simulator.scenario;

import static io.relaymem.simulator.event.EventQueue.MILLISECOND;
import static io.relaymem.simulator.event.EventQueue.SECOND;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;

import io.relaymem.consensus.Replica;
import io.relaymem.consensus.log.EntryType;
import io.relaymem.consensus.log.Layer;
import io.relaymem.consensus.message.Message;
import io.relaymem.simulator.cluster.CrashKind;
import io.relaymem.simulator.cluster.RecallAttempt;
import io.relaymem.simulator.cluster.WriteAttempt;
import io.relaymem.simulator.network.Interceptor;
import io.relaymem.simulator.network.MessageFilter;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** Steps of the wall clocks and faulty monotonic clocks. The client's clock is always correct. */
class ClockTest extends ClockScenario {
    @ParameterizedTest
    @ValueSource(longs = {DAY_MS, -DAY_MS})
    void shortStepOfAMajorityChangesNoExpiryTime(long stepMs) {
        script.enterRaftPhase(A);
        long expiresAtMs = rememberMemory("long", LONG_TTL_MS);

        stepClocks(stepMs, A, B, C);
        assertThat(getWallOffsetMs()).isEqualTo(stepMs);
        assertTtlLastsAsAsked();
        stepClocks(3, A, B, C);

        assertThat(findExpiryMs("long")).contains(expiresAtMs);
    }

    @ParameterizedTest
    @ValueSource(longs = {DAY_MS, -DAY_MS})
    void stepWhileAllProcessesAreDownEndsOnlyTheTtlsOfTheDowntime(long stepMs) {
        script.enterLegacyPhase(A);
        script.runFor(SECOND);
        rememberMemory("long", LONG_TTL_MS);
        rememberMemory("short", 50_000);

        restartAfterDowntime(CrashKind.PROCESS, stepMs, ALL_NODES);

        assertThat(findExpiryMs("long")).isPresent();
        assertThat(findExpiryMs("short")).isEmpty();
    }

    @Test
    void oneSurvivingAnchorOutweighsTheWallClocks() {
        script.enterRaftPhase(A);
        script.runFor(SECOND);
        rememberMemory("long", LONG_TTL_MS);
        getNode(E).crashProcess(CrashKind.PROCESS);
        getNode(D).crashProcess(CrashKind.REBOOT);
        for (int nodeId : new int[] {A, B, C}) {
            getNode(nodeId).restartProcess(CrashKind.REBOOT);
        }
        stepClocks(DAY_MS, ALL_NODES);
        script.runFor(10 * SECOND);

        getNode(D).startProcess();
        getNode(E).startProcess();
        waitForLeader();

        assertThat(findExpiryMs("long")).isPresent();
    }

    @Test
    void ttlEndsWhileAllMachinesAreOffAfterAnEarlierCorrection() {
        stepClocks(-DAY_MS, ALL_NODES);
        script.enterRaftPhase(A);
        stepClocks(0, ALL_NODES);
        long expiresAtMs = rememberMemory("long", LONG_TTL_MS);
        rememberMemory("short", 50_000);

        restartAfterDowntime(CrashKind.REBOOT, 0, ALL_NODES);

        assertThat(findExpiryMs("long")).contains(expiresAtMs);
        assertThat(findExpiryMs("short")).isEmpty();
    }

    @ParameterizedTest
    @CsvSource({"80000, false", "80000, true"})
    void downtimeCountsAfterARecentBackwardCorrection(long errorMs, boolean isRestore) {
        stepClocks(errorMs, ALL_NODES);
        script.enterRaftPhase(A);
        stepClocks(0, ALL_NODES);
        long expiresAtMs = rememberMemory("long", LONG_TTL_MS);
        rememberMemory("short", 50_000);

        if (isRestore) {
            restoreBackupAfter(60_000);
            waitForLeader();
        } else {
            restartAfterDowntime(CrashKind.REBOOT, 0, ALL_NODES);
        }

        assertThat(findExpiryMs("short")).isEmpty();
        assertThat(findExpiryMs("long")).contains(expiresAtMs);
    }

    @Test
    @ExpectedToFail(value = "the clocks read the same as after a reverted step", withExceptions = AssertionError.class)
    void downtimeAboveARecentBackwardCorrectionCountsInFull() {
        downtimeCountsAfterARecentBackwardCorrection(40_000, false);
    }

    @Test
    @ExpectedToFail(value = "the clocks read the same as after a reverted step", withExceptions = AssertionError.class)
    void downtimeAboveARecentBackwardCorrectionCountsInFullAtARestore() {
        downtimeCountsAfterARecentBackwardCorrection(40_000, true);
    }

    @ParameterizedTest
    @ValueSource(longs = {DAY_MS, -DAY_MS, -3_600_000, -20_000})
    void rebootThatRevertsARecentStepCountsOnlyTheDowntime(long stepMs) {
        script.enterRaftPhase(A);
        long expiresAtMs = rememberMemory("long", LONG_TTL_MS);
        rememberMemory("short", 50_000);
        stepClocks(stepMs, ALL_NODES);

        restartAfterDowntime(CrashKind.REBOOT, 0, ALL_NODES);

        assertThat(findExpiryMs("long")).contains(expiresAtMs);
        assertThat(findExpiryMs("short")).isEmpty();
    }

    @ParameterizedTest
    @ValueSource(longs = {DAY_MS, -DAY_MS})
    void clusterCreatedWithWrongClocksFollowsTheirCorrection(long errorMs) {
        stepClocks(errorMs, ALL_NODES);
        script.enterLegacyPhase(A);

        stepClocks(0, ALL_NODES);

        assertNewWritesAreCorrect();
    }

    @ParameterizedTest
    @ValueSource(longs = {DAY_MS, -DAY_MS})
    void clusterRebootedWithWrongClocksFollowsTheirCorrection(long errorMs) {
        useSettings(FREQUENT_SNAPSHOTS);
        script.enterRaftPhase(A);
        restartAfterDowntime(CrashKind.REBOOT, errorMs, ALL_NODES);

        stepClocks(0, ALL_NODES);
        assertNewWritesAreCorrect();
        commitWrites(getLeader().getId(), 30);
        restartAfterDowntime(CrashKind.REBOOT, 0, ALL_NODES);

        assertNewWritesAreCorrect();
    }

    @Test
    void recallWaitsForANewWallOffset() {
        script.enterRaftPhase(A);
        long expiresAtMs = rememberMemory("long", LONG_TTL_MS);
        script.replicateLogs();
        Interceptor appends = holdMessages(selectAppends(Layer.RAFT).to(C));
        stepClocks(DAY_MS, ALL_NODES);
        // Without the leader's reply, C cannot learn that the entry is committed.
        holdMessages(MessageFilter.ofType(Message.BarrierReply.class).from(A));
        getNode(C).setDiskStalled(true);
        script.getNetwork()
                .deliverPacket(appends.getPackets().stream()
                        .filter(packet ->
                                ((Message.Append) packet.message()).entries().entryCount() > 0)
                        .findFirst()
                        .orElseThrow());

        RecallAttempt recall = script.submitRecall(C);
        exchangeMessages();
        getNode(C).setDiskStalled(false);
        appends.releasePackets();

        assertThat(findExpiryMs(recall, "long")).contains(expiresAtMs + DAY_MS);
    }

    @Test
    void reportsOfStoppedNodesAgeOut() {
        script.enterRaftPhase(A);
        stepClocks(DAY_MS, D, E);
        getNode(D).crashProcess(CrashKind.PROCESS);
        getNode(E).crashProcess(CrashKind.PROCESS);
        script.runFor(2 * SECOND);

        stepClocks(DAY_MS, C);

        assertNewWritesAreCorrect();
    }

    @ParameterizedTest
    @ValueSource(longs = {150, 400})
    void writeTimeDoesNotLagBehindDelayedReports(long minDelayMs) {
        script.enterRaftPhase(A);
        script.runFor(SECOND);
        Interceptor reports =
                holdMessages(MessageFilter.ofType(Message.PeerReport.class).to(A));
        script.runFor(300 * MILLISECOND);
        reports.stopIntercepting();
        holdMessages(MessageFilter.ofType(Message.PeerReport.class).to(A));
        script.runFor(minDelayMs * MILLISECOND);
        deliverHeldMessages(reports, A);

        long requestTimeMs = getTrueTimeMs();
        assertThat(rememberMemory("long", LONG_TTL_MS))
                .isBetween(requestTimeMs + LONG_TTL_MS, getTrueTimeMs() + LONG_TTL_MS);
    }

    @ParameterizedTest
    @CsvSource({"25, 0", "300, 0", "25, 86400000", "300, 86400000"})
    void leadersMonotonicClockRateDoesNotChangeATtl(int ratePercent, long wallClockErrorMs) {
        script.enterRaftPhase(A);
        getNode(A).getClock().setWallClockOffsetMs(wallClockErrorMs);
        script.runFor(SECOND);
        getNode(A).getClock().setRatePercent(ratePercent);
        rememberMemory("minute", 60_000);

        script.runFor(59 * SECOND);
        assertThat(findExpiryMs("minute")).isPresent();
        script.runFor(2 * SECOND);
        assertThat(findExpiryMs("minute")).isEmpty();
        assertThat(script.getCluster().getHistory()).noneMatch(entry -> entry.type() == EntryType.WALL_OFFSET);
    }

    @ParameterizedTest
    @CsvSource({"0, 0", "-86400000, 0", "-86400000, 86400000"})
    void reportsThatEchoTheTimeBeforeAJumpDoNotConfirmIt(long wallClockErrorMs, long peerWallClockErrorMs) {
        script.enterLegacyPhase(A);
        setWallClockOffsets(peerWallClockErrorMs, D, E);
        getNode(B).getClock().setWallClockOffsetMs(wallClockErrorMs);
        script.runFor(SECOND);
        rememberMemory("minute", 60_000);
        holdMessages(MessageFilter.ofType(Message.PeerReport.class).from(B));
        getNode(B).pauseProcess();
        advanceMonotonicClock(B);
        getNode(B).resumeProcess();
        script.runFor(SECOND);

        getNode(A).crashProcess(CrashKind.PROCESS);
        script.electLeader(B, Layer.LEGACY);
        script.runFor(SECOND);

        assertThat(getNode(C).getEngine().getStatistics().memoryCount()).isEqualTo(1);
    }

    @Test
    void oneSlowClockOfTheTwoRemainingNodesDoesNotExtendATtl() {
        useThreeNodes();
        script.enterRaftPhase(A);
        script.runFor(SECOND);
        rememberMemory("minute", 60_000);
        getNode(C).crashProcess(CrashKind.PROCESS);
        getNode(B).getClock().setRatePercent(90);

        script.runFor(59 * SECOND);
        assertThat(findExpiryMs("minute")).isPresent();
        script.runFor(2 * SECOND);
        assertThat(findExpiryMs("minute")).isEmpty();
    }

    @ParameterizedTest
    @ValueSource(longs = {0, -DAY_MS})
    void rebootedNodesWaitForAQuorumBeforeTheyAdoptAnAnchor(long rebootedWallClockErrorMs) {
        script.enterRaftPhase(A);
        script.runFor(SECOND);
        rememberMemory("minute", 60_000);
        script.getNetwork().isolateNodes(C, D, E);
        getNode(D).crashProcess(CrashKind.REBOOT);
        getNode(E).crashProcess(CrashKind.REBOOT);
        setWallClockOffsets(rebootedWallClockErrorMs, D, E);
        advanceMonotonicClock(C);
        script.getCluster().startNodes();
        script.runFor(3 * SECOND);

        script.getNetwork().unblockLinks();
        waitForLeader();

        assertThat(findExpiryMs("minute")).isPresent();
    }

    @Test
    void rebootedNodesDoNotConfirmTheWrongTimeOfANewLeader() {
        script.enterRaftPhase(A);
        script.runFor(SECOND);
        rememberMemory("minute", 60_000);
        script.replicateLogs();
        script.getNetwork().isolateNodes(C, D, E);
        getNode(D).crashProcess(CrashKind.REBOOT);
        getNode(E).crashProcess(CrashKind.REBOOT);
        advanceMonotonicClock(C);
        script.getCluster().startNodes();
        script.runFor(3 * SECOND);

        Interceptor reports =
                holdMessages(MessageFilter.ofType(Message.PeerReport.class).from(A, B));
        script.getNetwork().unblockLinks();
        script.electLeader(C, Layer.RAFT);
        script.replicateLogs();
        reports.stopIntercepting();
        waitForLeader();

        assertThat(findExpiryMs("minute")).isPresent();
    }

    @ParameterizedTest
    @ValueSource(longs = {0, -DAY_MS})
    void rebootedNodesDoNotAdoptTheFirstAnchorThatArrives(long rebootedWallClockErrorMs) {
        script.enterRaftPhase(A);
        script.runFor(SECOND);
        rememberMemory("minute", 60_000);
        script.getNetwork().isolateNodes(A);
        script.getNetwork().isolateNodes(B);
        advanceMonotonicClock(B);
        setWallClockOffsets(rebootedWallClockErrorMs, C, D, E);
        for (int nodeId : new int[] {C, D, E}) {
            getNode(nodeId).restartProcess(CrashKind.REBOOT);
        }
        script.runFor(6 * SECOND);
        script.getNetwork().unblockLinks();
        script.getNetwork().isolateNodes(A);
        script.runFor(700 * MILLISECOND);

        script.getNetwork().unblockLinks();
        waitForLeader();

        assertThat(findExpiryMs("minute")).isPresent();
    }

    @Test
    void anchorBehindTheHistoryDoesNotStopTime() {
        script.enterRaftPhase(A);
        script.runFor(SECOND);
        getNode(E).crashProcess(CrashKind.PROCESS);
        crashNodes(CrashKind.REBOOT, A, B, C, D);
        stepClocks(DAY_MS, A, B, C, D);
        script.runFor(60 * SECOND);
        for (int nodeId : new int[] {A, B, C, D}) {
            getNode(nodeId).startProcess();
            getNode(nodeId).callReplica(Replica::declareCurrent);
        }
        waitForLeader();
        rememberMemory("long", LONG_TTL_MS);

        for (int nodeId : new int[] {A, B, C, D}) {
            getNode(nodeId).restartProcess(CrashKind.REBOOT);
        }
        restartAfterDowntime(CrashKind.PROCESS, 0, ALL_NODES);

        assertNewWritesAreCorrect();
    }

    @Test
    void largeDelayBoundOfOneNodeDoesNotHideTheLeadersDrift() {
        useThreeNodes();
        script.enterRaftPhase(A);
        script.runFor(SECOND);
        // A's uptime gains 400 ms. C echoes the earlier uptime, so its delay bound grows by as much.
        holdMessages(MessageFilter.ofType(Message.PeerReport.class).to(C));
        getNode(A).getClock().setRatePercent(200);
        script.runFor(400 * MILLISECOND);
        getNode(A).getClock().setRatePercent(100);
        script.runFor(2 * SECOND);

        assertNewWritesAreCorrect();
    }

    @ParameterizedTest
    @CsvSource({"700, false", "700, true", "15000, false", "15000, true"})
    void resumedLeaderWaitsForNewReportsBeforeItStampsAWrite(long freezeMs, boolean receivesOldReports) {
        script.enterRaftPhase(A);
        script.runFor(SECOND);
        MessageFilter reportsToLeader =
                MessageFilter.ofType(Message.PeerReport.class).to(A);
        getNode(A).freezeProcess();
        Interceptor oldReports = holdMessages(reportsToLeader);
        script.runFor(300 * MILLISECOND);
        oldReports.stopIntercepting();
        Interceptor laterReports = holdMessages(reportsToLeader);
        script.runFor((freezeMs - 300) * MILLISECOND);
        getNode(A).resumeProcess();
        if (receivesOldReports) {
            deliverHeldMessages(oldReports, A);
        }

        long requestTimeMs = getTrueTimeMs();
        WriteAttempt write = submitRemember(A, "long", LONG_TTL_MS);
        exchangeMessages();
        laterReports.releasePackets();
        script.waitForAnswer(write);
        script.runFor(SECOND);

        assertThat(findExpiryMs("long").orElseThrow()).isCloseTo(requestTimeMs + LONG_TTL_MS, within(50L));
    }

    @Test
    void stepOfTheLeadersWallClockDelaysWritesByOneRoundTrip() {
        script.enterRaftPhase(A);
        script.runFor(SECOND);

        for (int stepCount = 1; stepCount <= 3; stepCount++) {
            getNode(A).getClock().setWallClockOffsetMs(stepCount * DAY_MS);
            long requestTimeMs = getTrueTimeMs();
            assertThat(rememberMemory("long", LONG_TTL_MS)).isCloseTo(requestTimeMs + LONG_TTL_MS, within(20L));
        }
    }

    @ParameterizedTest
    @ValueSource(longs = {0, -DAY_MS})
    void leadersOwnWallClockDoesNotConfirmItsWrongTime(long rebootedWallClockErrorMs) {
        Interceptor reports = holdReportsOfTheCorrectAnchor();
        advanceMonotonicClock(C);
        getNode(C).getClock().setWallClockOffsetMs(99_900);
        setWallClockOffsets(rebootedWallClockErrorMs, B);
        rebootAndCatchUp(B);

        script.electLeader(C, Layer.RAFT);

        assertMemorySurvivesDelayOf(reports);
    }

    @ParameterizedTest
    @ValueSource(longs = {0, -DAY_MS})
    void rebootedLeaderDoesNotAdoptTheFirstAnchorThatArrives(long rebootedWallClockErrorMs) {
        Interceptor reports = holdReportsOfTheCorrectAnchor();
        advanceMonotonicClock(C);
        setWallClockOffsets(rebootedWallClockErrorMs, B);
        rebootAndCatchUp(B);

        script.electLeader(B, Layer.RAFT);

        assertMemorySurvivesDelayOf(reports);
    }

    @ParameterizedTest
    @ValueSource(longs = {0, -DAY_MS})
    void waitForFurtherAnchorsRestartsAfterAPause(long rebootedWallClockErrorMs) {
        Interceptor reports = holdReportsOfTheCorrectAnchor();
        advanceMonotonicClock(C);
        setWallClockOffsets(rebootedWallClockErrorMs, B);
        rebootAndCatchUp(B);

        getNode(B).pauseProcess();
        script.getNetwork().isolateNodes(B);
        script.runFor(3 * SECOND);
        getNode(B).resumeProcess();
        exchangeMessages();
        script.getNetwork().unblockLinks();

        assertMemorySurvivesDelayOf(reports);
    }

    /** Starts three nodes that store the memory "minute". The returned interceptor holds the reports of their leader A. */
    private Interceptor holdReportsOfTheCorrectAnchor() {
        useThreeNodes();
        script.enterRaftPhase(A);
        script.runFor(SECOND);
        rememberMemory("minute", 60_000);
        script.replicateLogs();
        return holdMessages(MessageFilter.ofType(Message.PeerReport.class).from(A));
    }

    private void rebootAndCatchUp(int nodeId) {
        getNode(nodeId).restartProcess(CrashKind.REBOOT);
        waitUntilCurrent(nodeId, Layer.RAFT);
        exchangeMessages();
    }

    private void assertMemorySurvivesDelayOf(Interceptor reports) {
        script.runFor(300 * MILLISECOND);
        reports.stopIntercepting();
        waitForLeader();
        assertThat(findExpiryMs("minute")).isPresent();
    }
}
