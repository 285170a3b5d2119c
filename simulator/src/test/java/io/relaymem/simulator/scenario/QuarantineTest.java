package io.relaymem.simulator.scenario;

import static io.relaymem.simulator.event.EventQueue.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import io.relaymem.api.RecallRequest;
import io.relaymem.api.cluster.SnapshotLimits;
import io.relaymem.consensus.Replica;
import io.relaymem.consensus.log.Entry;
import io.relaymem.consensus.log.EntryLog;
import io.relaymem.consensus.log.Layer;
import io.relaymem.consensus.message.Message;
import io.relaymem.consensus.request.Refusal;
import io.relaymem.consensus.request.WriteOutcome;
import io.relaymem.simulator.cluster.ClusterSettings;
import io.relaymem.simulator.cluster.CrashKind;
import io.relaymem.simulator.cluster.RecallAttempt;
import io.relaymem.simulator.cluster.WriteAttempt;
import io.relaymem.simulator.model.Requests;
import io.relaymem.simulator.network.Interceptor;
import io.relaymem.simulator.network.MessageFilter;
import io.relaymem.simulator.script.LivenessCheck;
import io.relaymem.simulator.script.Script;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

/** A majority contradicts the digest of node E, whose state must then reach no peer and no client. */
class QuarantineTest extends Scenario {
    @BeforeEach
    void injectDifference() {
        useSettings(ClusterSettings.DEFAULT.withSnapshotLimits(new SnapshotLimits(1000, 1000, 1000, 1 << 20, 0)));
        getNode(E).setDigestDiverged(true);
    }

    @AfterEach
    void resolveDifferences() {
        script.getCluster().getNodes().forEach(node -> node.setDigestDiverged(false));
        new LivenessCheck(script)
                .endFaults()
                .requireEqualDigests(script.getCluster().getNodes());
    }

    @Test
    void differingLeaderResignsBothLayersAndIsNotElectedAgain() {
        script.enterShadowPhase(E, E);

        checkDigests();

        for (Layer layer : Layer.values()) {
            assertThat(getNode(E).isLeader(layer)).isFalse();
            long epoch = getState(E).getEpoch(layer);
            script.startElection(E, layer);
            exchangeMessages();
            assertThat(getState(E).getEpoch(layer)).isEqualTo(epoch);
        }
        script.commitWrite(getNode(A).getView().leader());
    }

    @Test
    void differingNodeServesNothingAfterAllNodesRestart() {
        script.enterRaftPhase(A);
        checkDigests();
        commitWrites(A, 40);
        holdMessages(MessageFilter.ofType(Message.ControlRequest.class));

        script.getCluster().getNodes().forEach(node -> node.restartProcess(CrashKind.PROCESS));
        script.electLeader(A, Layer.RAFT);
        script.runFor(SECOND);

        assertNothingIsServed();
    }

    @Test
    void waitingRecallIsRefused() {
        script.enterRaftPhase(A);
        RecallAttempt recall = script.getCluster()
                .submitRecall(
                        E,
                        Requests.createList(
                                Script.NAMESPACE, getState(E).getApplied().getClientIndex() + 2));

        checkDigests();
        commitWrites(A, 2);

        assertThat(script.waitForAnswer(recall).isServed()).isFalse();
    }

    @Test
    void writeThatIsAppliedAfterTheVerdictGetsNoResult() {
        script.enterRaftPhase(E);
        Interceptor reports = holdVerdictsOfE();
        checkDigests();
        Interceptor replies =
                holdMessages(MessageFilter.ofType(Message.AppendReply.class).to(E));
        WriteAttempt write = script.submitWrite(E);
        exchangeMessages();

        deliverHeldMessages(reports, E);
        replies.stopIntercepting();

        assertThat(script.waitForAnswer(write).getOutcome())
                .isEqualTo(new WriteOutcome.Refused(Refusal.OUTCOME_UNKNOWN));
    }

    @Test
    void downloadFromTheDifferingNodeEnds() {
        // A differing leader would be quarantined during the writes.
        getNode(E).setDigestDiverged(false);
        script.enterRaftPhase(E);
        commitWrites(E, 60);
        Interceptor requests =
                holdMessages(MessageFilter.ofType(Message.ChunkRequest.class).to(E));
        restartWithEmptyDisk(B);
        script.runUntil("node B downloads from node E", requests::hasPackets);
        getNode(E).setDigestDiverged(true);
        script.getCluster().submitMigration(A, null);
        exchangeMessages();
        Interceptor chunks =
                holdMessages(MessageFilter.ofType(Message.ChunkReply.class).from(E));

        deliverHeldMessages(requests, E);
        waitUntilCurrent(B, Layer.RAFT);

        assertThat(chunks.getPackets()).isEmpty();
    }

    @Test
    void laggingCandidateFetchesFromAnIntactNode() {
        getNode(E).setDigestDiverged(false);
        getNode(A).setDigestDiverged(true);
        script.enterShadowPhase(C, C);
        script.waitForAnswer(script.getCluster().submitMigration(C, null));
        script.runOnly(A, C, D, E);
        commitWrites(C, 100);
        getNode(C).crashProcess(CrashKind.PROCESS);
        script.runOnly(A, B, D, E).runFor(2 * SECOND);
        Interceptor lateGrants =
                holdMessages(MessageFilter.ofType(Message.RoundReply.class).from(E));

        script.startElection(B, Layer.LEGACY);
        exchangeMessages();
        deliverHeldMessages(lateGrants, B);

        script.runFor(5 * SECOND);
        assertThat(getNode(B).isLeader(Layer.LEGACY)).isTrue();
    }

    @Test
    void laggingLeaseCandidatesWaitForAnIntactLog() {
        assertCandidatesWaitForAnIntactLog(Layer.LEGACY);
    }

    @Test
    void laggingRaftCandidatesWaitForAnIntactLog() {
        assertCandidatesWaitForAnIntactLog(Layer.RAFT);
    }

    @Test
    void candidatePrefersTheIntactOneOfTwoEqualLogs() {
        useEntriesWithoutChecksums();
        getNode(E).setDigestDiverged(false);
        getNode(A).setDigestDiverged(true);
        commitWriteAndStopIntactCopies(Layer.LEGACY, A);
        corruptLastEntry(A, Layer.LEGACY);
        getNode(D).startProcess();

        script.runOnly(A, B, D).electLeader(B, Layer.LEGACY);

        script.commitWrite(B);
    }

    @Test
    void uncommittedEntryOfTheDifferingNodeDelaysNoElection() {
        script.enterLegacyPhase(C);
        checkDigests();
        script.runOnly(C, E).submitWrite(C);
        exchangeMessages();

        script.runOnly(A, B, D, E).electLeader(A, Layer.LEGACY);

        script.commitWrite(A);
    }

    @Test
    void onlyCopyOfAnEntryIsFetchedOnceAllNodesHaveReplied() {
        commitWriteAndStopIntactCopies(Layer.LEGACY, E);
        restartWithEmptyDisk(C);
        restartWithEmptyDisk(D);

        script.runAll().electLeader(A, Layer.LEGACY);

        script.commitWrite(A);
    }

    @Test
    void nodeThatMissedTheReportsIsNotified() {
        script.enterRaftPhase(A);
        holdMessages(MessageFilter.ofType(Message.DigestReport.class).to(E));

        checkDigests();

        assertNothingIsServed();
    }

    @Test
    void differingNodeStillCountsInQuorums() {
        script.enterRaftPhase(C);
        checkDigests();

        script.runOnly(A, B, E).electLeader(A, Layer.RAFT);

        script.commitWrite(A);
        assertThat(script.waitForAnswer(script.submitRecall(B)).isServed()).isTrue();
    }

    @Test
    void checkWithoutAMajorityDigestStartsAndEndsNoQuarantine() {
        script.enterRaftPhase(A);
        checkDigests();
        getNode(A).setDigestDiverged(true);
        getNode(B).setDigestDiverged(true);

        checkDigests();

        script.commitWrite(A);
        assertThat(script.waitForAnswer(script.submitRecall(B)).isServed()).isTrue();
        assertNothingIsServed();
    }

    @Test
    void restartThatRepairsTheStateEndsTheQuarantineDespiteLostReports() {
        script.enterRaftPhase(A);
        checkDigests();
        Interceptor reports = holdVerdictsOfE();

        getNode(E).setDigestDiverged(false);
        getNode(E).restartProcess(CrashKind.PROCESS);
        script.runUntil(
                "node E runs a check",
                () -> reports.getPackets().stream()
                        .anyMatch(packet -> packet.message() instanceof Message.DigestReport));
        script.replicateLogs();
        reports.stopIntercepting();

        script.runUntil("node E serves", () -> getNode(E).getView().servesRecalls());
    }

    @Test
    void onlyCopyOfCommittedWritesIsUsedOnlyOnTheOperatorsCommand() {
        leaveTheOnlyCopyOnE();

        script.runFor(10 * SECOND);
        assertThat(script.getCluster().getNodes()).noneMatch(node -> node.isLeader(Layer.RAFT));
        getNode(E).callReplica(Replica::declareCurrent);

        waitUntilCurrent(A, Layer.RAFT);
    }

    @Test
    @ExpectedToFail(value = "The check that ends a quarantine needs a leader", withExceptions = AssertionError.class)
    void repairedOnlyCopyIsUsedWithoutAnOperator() {
        leaveTheOnlyCopyOnE();

        getNode(E).setDigestDiverged(false);
        getNode(E).restartProcess(CrashKind.PROCESS);
        script.runFor(10 * SECOND);
        boolean hasLeader = script.getCluster().getNodes().stream().anyMatch(node -> node.isLeader(Layer.RAFT));

        getNode(E).callReplica(Replica::declareCurrent);
        waitUntilCurrent(A, Layer.RAFT);
        assertThat(hasLeader).isTrue();
    }

    @Test
    @ExpectedToFail(value = "A round fetches all entries from one node", withExceptions = AssertionError.class)
    void entriesThatAnIntactNodeHoldsAreNotFetchedFromTheLongerQuarantinedLog() {
        enterPhaseOf(Layer.LEGACY);
        script.waitForAnswer(script.getCluster().submitMigration(C, null));
        script.replicateLogs();
        long commonIndex = getState(A).getLog(Layer.LEGACY).getLastIndex();
        script.runOnly(C, D, E);
        commitWrites(C, 1);
        script.runOnly(C, E).submitWrite(C);
        exchangeMessages();
        restartWithEmptyDisk(B);
        restartWithEmptyDisk(C);
        List<Long> fetchedAfterIndexes = new ArrayList<>();
        holdMessages(packet -> {
            if (packet.receiver() == E && packet.message() instanceof Message.Fetch fetch) {
                fetchedAfterIndexes.add(fetch.previousIndex());
            }
            return false;
        });

        script.runAll().electLeader(A, Layer.LEGACY);

        assertThat(fetchedAfterIndexes).noneMatch(index -> index <= commonIndex);
    }

    /** At cluster version 2, a checksum would reveal the damage before the rule under test matters. */
    private void useEntriesWithoutChecksums() {
        useSettings(script.getCluster().getSettings().withInitialVersion(1));
        getNode(E).setDigestDiverged(true);
    }

    private void assertCandidatesWaitForAnIntactLog(Layer layer) {
        useEntriesWithoutChecksums();
        commitWriteAndStopIntactCopies(layer, E);
        corruptLastEntry(E, layer);

        script.runAll().allowElections();
        script.runFor(10 * SECOND);
        assertThat(script.getCluster().getNodes()).noneMatch(node -> node.isLeader(layer));

        getNode(D).startProcess();
        script.runUntil("node A serves", () -> getNode(A).getView().servesRecalls());
        assertThat(script.waitForAnswer(script.submitRecall(A)).isServed()).isTrue();
    }

    private void enterPhaseOf(Layer layer) {
        if (layer == Layer.LEGACY) {
            script.enterLegacyPhase(C);
        } else {
            script.enterRaftPhase(C);
        }
    }

    /** Commits a write on the leader C, on D and on {@code quarantinedId}, and stops C and D. */
    private void commitWriteAndStopIntactCopies(Layer layer, int quarantinedId) {
        enterPhaseOf(layer);
        script.waitForAnswer(script.getCluster().submitMigration(C, null));
        script.replicateLogs();
        script.runOnly(C, D, quarantinedId);
        commitWrites(C, 1);
        getNode(C).crashProcess(CrashKind.PROCESS);
        getNode(D).crashProcess(CrashKind.PROCESS);
    }

    private ByteBuffer copyLastPayload(int nodeId, Layer layer) {
        EntryLog log = getState(nodeId).getLog(layer);
        Entry entry = log.getEntry(log.getLastIndex());
        byte[] payload = new byte[entry.getPayloadLength()];
        entry.buffer().get(entry.getPayloadOffset(), payload);
        return ByteBuffer.wrap(payload);
    }

    /** Flips a bit of the first write's text, "w1", in the last entry in the node's memory. The WAL keeps the correct bytes. */
    private void corruptLastEntry(int nodeId, Layer layer) {
        EntryLog log = getState(nodeId).getLog(layer);
        Entry entry = log.getEntry(log.getLastIndex());
        String payload = new String(copyLastPayload(nodeId, layer).array(), StandardCharsets.ISO_8859_1);
        script.requireStep("the last entry is the first write", payload.contains("w1"));
        int offset = entry.getPayloadOffset() + payload.lastIndexOf("w1");
        entry.buffer().put(offset, (byte) (entry.buffer().get(offset) ^ 1));
    }

    private void leaveTheOnlyCopyOnE() {
        script.enterRaftPhase(A);
        checkDigests();
        script.runOnly(A, B, E);
        commitWrites(A, 100);
        restartWithEmptyDisk(A);
        restartWithEmptyDisk(B);
        script.runAll().allowElections();
    }

    private Interceptor holdVerdictsOfE() {
        return holdMessages(packet -> packet.receiver() == E
                && (packet.message() instanceof Message.DigestReport
                        || packet.message() instanceof Message.DigestConflict));
    }

    private void checkDigests() {
        script.waitForAnswer(script.getCluster().submitMigration(A, null));
        script.replicateLogs();
    }

    private void assertNothingIsServed() {
        assertThat(getNode(E).getView().servesRecalls()).isFalse();
        assertThat(getNode(E).getReplica().getReportView()).isNull();
        for (long minIndex : new long[] {RecallRequest.LINEARIZABLE, 0}) {
            RecallAttempt recall = script.getCluster().submitRecall(E, Requests.createList(Script.NAMESPACE, minIndex));
            assertThat(script.waitForAnswer(recall).isServed()).isFalse();
        }
    }
}
