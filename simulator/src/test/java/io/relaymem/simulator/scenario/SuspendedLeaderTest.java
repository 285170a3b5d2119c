package io.relaymem.simulator.scenario;

import static io.relaymem.simulator.event.EventQueue.MILLISECOND;
import static io.relaymem.simulator.event.EventQueue.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import io.relaymem.api.MemoryTimes;
import io.relaymem.api.Operation;
import io.relaymem.api.RequestIds;
import io.relaymem.consensus.log.Layer;
import io.relaymem.consensus.message.Message;
import io.relaymem.simulator.cluster.CrashKind;
import io.relaymem.simulator.cluster.WriteAttempt;
import io.relaymem.simulator.model.Requests;
import io.relaymem.simulator.network.Interceptor;
import io.relaymem.simulator.network.MessageFilter;
import io.relaymem.simulator.script.Script;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The leader's machine stops with both of its clocks, and no other node is elected meanwhile. */
class SuspendedLeaderTest extends ClockScenario {
    private static final long SUSPENSION_MS = 15_000;

    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void ttlStartsNoEarlierThanItsRequest(boolean hasAbsentNodes) {
        script.enterRaftPhase(A);
        if (hasAbsentNodes) {
            crashNodes(CrashKind.PROCESS, D, E);
        }
        rememberMemory("earlier", LONG_TTL_MS);
        Interceptor reports = suspendLeader();

        WriteAttempt write = script.getCluster()
                .submitWrite(
                        A,
                        Requests.createWrite(
                                Script.NAMESPACE,
                                script.getCluster().generateRequestId(),
                                Requests.createRemember("permanent", "text", Operation.NO_TTL),
                                Requests.createRemember("short", "text", 10_000)),
                        false);
        exchangeMessages();
        if (hasAbsentNodes) {
            // B and C alone cannot prove that A was suspended.
            setWallClockOffsets(0, A);
        }
        reports.stopIntercepting();

        assertThat(script.waitForAnswer(write).isAcknowledged()).isTrue();
        script.runFor(9 * SECOND);
        assertThat(findExpiryMs("short")).isPresent();
    }

    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void writeWithoutATtlFindsAnExpiredMemoryAbsent(boolean isTtlApplied) {
        script.enterRaftPhase(A);
        script.runFor(SECOND);
        Interceptor appends = holdMessages(selectAppends(Layer.RAFT));
        if (isTtlApplied) {
            appends.stopIntercepting();
        }
        WriteAttempt first = submitRemember(A, "m", 3_000);
        script.runFor(50 * MILLISECOND);
        assertThat(first.isAcknowledged()).isEqualTo(isTtlApplied);
        Interceptor reports = suspendLeaderNow(SUSPENSION_MS);

        WriteAttempt write = submitRemember(A, "m", Operation.NO_TTL);
        exchangeMessages();
        appends.releasePackets();

        assertTimestampIsCurrent(write, reports);
    }

    @Test
    void givenExpiryTimeIsComparedWithAConfirmedTime() {
        script.enterRaftPhase(A);
        Interceptor reports = suspendLeader();

        // The condition fails, because the simulator's model does not store given times.
        long absentVersion = 1;
        MemoryTimes times = new MemoryTimes(MemoryTimes.NOT_GIVEN, MemoryTimes.NOT_GIVEN, getTrueTimeMs() - 2_000);
        Operation remember = new Operation.Remember(
                Requests.toBytes("m"),
                Requests.toBytes("text"),
                List.of(),
                null,
                null,
                Operation.NO_TTL,
                absentVersion,
                times);
        WriteAttempt write = script.getCluster()
                .submitWrite(
                        A,
                        Requests.createWrite(
                                Script.NAMESPACE, script.getCluster().generateRequestId(), remember),
                        false);

        assertTimestampIsCurrent(write, reports);
    }

    @Test
    void newRequestIdIsNotRefusedAfterALongSuspension() {
        script.enterRaftPhase(A);
        script.runFor(SECOND);
        Interceptor reports = suspendLeaderNow(400_000);

        WriteAttempt write = submitRemember(A, "m", Operation.NO_TTL);

        assertTimestampIsCurrent(write, reports);
        assertThat(findExpiryMs("m")).isPresent();
    }

    @Test
    void writeWithoutATtlWaitsOnlyBehindOneWithATtl() {
        script.enterRaftPhase(A);
        Interceptor replies = holdMessages(MessageFilter.ofType(Message.TimeReply.class));
        script.commitWrite(A);

        WriteAttempt first = submitRemember(A, "m", LONG_TTL_MS);
        WriteAttempt second = submitRemember(A, "m", Operation.NO_TTL);
        exchangeMessages();
        assertThat(second.isFinished()).isFalse();
        replies.stopIntercepting();

        assertThat(script.waitForAnswer(second).getCommittedEntries().getFirst().index())
                .isGreaterThan(first.getCommittedEntries().getFirst().index());
    }

    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void writeWithoutATtlWaitsForNewReportsIfOnlyTheUptimeStopped(boolean receivesOldReports) {
        script.enterRaftPhase(A);
        script.runFor(SECOND);
        MessageFilter reportsToLeader =
                MessageFilter.ofType(Message.PeerReport.class).to(A);
        getNode(A).freezeProcess();
        Interceptor oldReports = holdMessages(reportsToLeader);
        script.runFor(300 * MILLISECOND);
        oldReports.stopIntercepting();
        Interceptor laterReports = holdMessages(reportsToLeader);
        script.runFor(SUSPENSION_MS * MILLISECOND);
        getNode(A).resumeProcess();
        if (receivesOldReports) {
            deliverHeldMessages(oldReports, A);
        }

        long requestTimeMs = getTrueTimeMs();
        WriteAttempt write = submitRemember(A, "m", Operation.NO_TTL);
        exchangeMessages();
        laterReports.releasePackets();

        assertThat(script.waitForAnswer(write).getCommittedEntries().getFirst().timestampMs())
                .isGreaterThanOrEqualTo(requestTimeMs - 50);
    }

    @Test
    void otherNamespacePassesAWriteThatAwaitsTheTime() {
        script.enterRaftPhase(A);
        Interceptor replies = holdMessages(MessageFilter.ofType(Message.TimeReply.class));
        WriteAttempt waiting = submitRemember(A, "m", LONG_TTL_MS);

        WriteAttempt other = script.getCluster().submitWrite(A, script.createWrite("other"), false);
        exchangeMessages();

        assertThat(waiting.isFinished()).isFalse();
        assertThat(other.isAcknowledged()).isTrue();
        replies.stopIntercepting();
    }

    @Test
    void writeStaysBehindOneOfItsNamespaceWhoseIdIsAhead() {
        script.enterRaftPhase(A);
        Interceptor replies = holdMessages(MessageFilter.ofType(Message.TimeReply.class));
        String earlyId = RequestIds.generateId(
                getTrueTimeMs() + 100_000, script.getCluster().getRandom());
        script.getCluster()
                .submitWrite(
                        A,
                        Requests.createWrite(
                                Script.NAMESPACE, earlyId, Requests.createRemember("m", "text", Operation.NO_TTL)),
                        false);

        WriteAttempt second = script.submitWrite(A);
        exchangeMessages();

        assertThat(second.isFinished()).isFalse();
        replies.stopIntercepting();
    }

    /** Returns the interceptor of the reports from which the leader would learn the time. */
    private Interceptor suspendLeader() {
        script.runFor(SECOND);
        return suspendLeaderNow(SUSPENSION_MS);
    }

    private void assertTimestampIsCurrent(WriteAttempt write, Interceptor reports) {
        long requestTimeMs = getTrueTimeMs();
        exchangeMessages();
        reports.stopIntercepting();

        assertThat(script.waitForAnswer(write).getCommittedEntries().getFirst().timestampMs())
                .isGreaterThanOrEqualTo(requestTimeMs - 500);
    }

    private Interceptor suspendLeaderNow(long durationMs) {
        Interceptor reports =
                holdMessages(MessageFilter.ofType(Message.PeerReport.class).to(A));
        getNode(A).freezeProcess();
        script.runFor(durationMs * MILLISECOND);
        setWallClockOffsets(-durationMs, A);
        getNode(A).resumeProcess();
        return reports;
    }
}
