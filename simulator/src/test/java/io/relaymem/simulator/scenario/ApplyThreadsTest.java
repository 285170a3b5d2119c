package io.relaymem.simulator.scenario;

import static io.relaymem.api.RecallRequest.LINEARIZABLE;
import static io.relaymem.simulator.event.EventQueue.SECOND;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.relaymem.api.HashSlots;
import io.relaymem.api.Operation;
import io.relaymem.api.filter.Filter;
import io.relaymem.consensus.request.MigrationOutcome;
import io.relaymem.consensus.request.Refusal;
import io.relaymem.consensus.request.WriteOutcome;
import io.relaymem.engine.EngineOptions;
import io.relaymem.engine.MemoryEngine;
import io.relaymem.engine.WriteStatus;
import io.relaymem.simulator.cluster.ClusterSettings;
import io.relaymem.simulator.cluster.CrashKind;
import io.relaymem.simulator.cluster.MigrationAttempt;
import io.relaymem.simulator.cluster.RecallAttempt;
import io.relaymem.simulator.cluster.WriteAttempt;
import io.relaymem.simulator.event.SeededRandom;
import io.relaymem.simulator.model.Requests;
import io.relaymem.simulator.script.LivenessCheck;
import io.relaymem.simulator.script.Script;
import java.util.List;
import java.util.function.BooleanSupplier;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The partitions apply entries later than the replica submits them, and in any order. No client can tell. */
class ApplyThreadsTest extends Scenario {
    @Test
    void recallWaitsOnlyForTheWritesOfItsSlot() {
        startWithApplyThreads(ClusterSettings.DEFAULT);
        getNode(B).setApplyingStalled(true);
        commitWrites(A, 1);

        RecallAttempt recall = script.submitRecall(B);
        RecallAttempt otherRecall = script.getCluster().submitRecall(B, Requests.createList("other", LINEARIZABLE));
        exchangeMessages();

        assertThat(otherRecall.isServed()).isTrue();
        requireAnswerOnlyAfterApplying(recall);
    }

    @Test
    void lagIncludesTheEntriesThatAreBeingApplied() {
        startWithApplyThreads(ClusterSettings.DEFAULT);
        getNode(B).setApplyingStalled(true);
        commitWrites(A, 3);
        script.runFor(SECOND);

        assertThat(getNode(B).getReplica().getProgress().lagEntries()).isEqualTo(3);
        assertThat(getNode(A).getReplica().getProgress().peers().getFirst().lagEntries())
                .isEqualTo(3);
        getNode(B).setApplyingStalled(false);
    }

    @Test
    void recallWaitsForTheExpiryOfItsSlot() {
        startWithApplyThreads(ClusterSettings.DEFAULT);
        script.waitForAnswer(submitWrite("expiring", Requests.createRemember("m", "text", 500)));
        script.runFor(SECOND / 4);
        getNode(B).setApplyingStalled(true);
        script.runFor(SECOND);

        requireAnswerOnlyAfterApplying(script.submitRecall(B));
    }

    @Test
    void recallWaitsForAnExpiryThatIsNotYetOverdue() {
        startWithApplyThreads(ClusterSettings.DEFAULT);
        script.waitForAnswer(submitWrite("expiring", Requests.createRemember("m", "text", 500)));
        script.runFor(SECOND / 4);
        getNode(B).setApplyingStalled(true);
        script.runFor(SECOND / 2);

        requireAnswerOnlyAfterApplying(script.submitRecall(B));
    }

    @Test
    void recallWaitsUntilItsPartitionReachesMinIndex() {
        startWithApplyThreads(ClusterSettings.DEFAULT);
        getNode(B).setApplyingStalled(true);
        submitWritesToManySlots();
        long minIndex = getState(B).getApplied().getClientIndex();

        requireAnswerOnlyAfterApplying(script.getCluster().submitRecall(B, Requests.createList("other", minIndex)));
    }

    @Test
    void namespaceListingWaitsForAllPartitions() {
        startWithApplyThreads(ClusterSettings.DEFAULT);
        getNode(B).setApplyingStalled(true);
        commitWrites(A, 1);

        requireAnswerOnlyAfterApplying(
                script.getCluster().submitRecall(B, Requests.createNamespaceListing(LINEARIZABLE)));
    }

    @Test
    void slowApplyingCausesNoElectionAndEndsWritesAtTheirDeadline() {
        startWithApplyThreads(ClusterSettings.DEFAULT);
        script.allowElections();
        long epoch = getNode(A).getView().epoch();
        getNode(A).setApplyingStalled(true);

        WriteAttempt write = script.submitWrite(A);
        script.runFor(3 * SECOND);

        assertThat(write.getOutcome()).isEqualTo(new WriteOutcome.Refused(Refusal.OUTCOME_UNKNOWN));
        assertThat(getNode(B).getView().epoch()).isEqualTo(epoch);
        getNode(A).setApplyingStalled(false);
    }

    @Test
    void maxMemoryRefusesTheSameWritesOnAllNodes() {
        startWithApplyThreads(ClusterSettings.DEFAULT.withEngine(EngineOptions.of(ClusterSettings.DIMENSION, 1_000)));

        assertThat(submitWritesToManySlots())
                .map(write -> WriteStatus.fromCode(((WriteOutcome.Applied) write.getOutcome()).status()))
                .containsOnly(WriteStatus.OK, WriteStatus.MEMORY_FULL);
    }

    @Test
    void digestCheckWaitsForAllPartitions() {
        startWithApplyThreads(ClusterSettings.DEFAULT);
        getNode(B).setApplyingStalled(true);
        commitWrites(A, 1);
        MigrationAttempt check = script.getCluster().submitMigration(A, null);
        script.runFor(SECOND / 10);
        getNode(B).setApplyingStalled(false);

        assertThat(((MigrationOutcome.Checked) script.waitForAnswer(check).getOutcome()).nodes())
                .allMatch(node -> node.comparison() == MigrationOutcome.Comparison.EQUAL);
    }

    @Test
    void snapshotWaitsForAllPartitions() {
        startWithApplyThreads(FREQUENT_SNAPSHOTS);
        getNode(B).setApplyingStalled(true);
        submitWritesToManySlots();
        script.runFor(2 * SECOND);
        assertThat(getNode(B).getReplica().getProgress().snapshotIndex())
                .isLessThanOrEqualTo(getNode(B).getEngine().getAppliedIndex());

        getNode(B).setApplyingStalled(false);
        script.runFor(SECOND);

        assertThat(getNode(B).getReplica().getProgress().snapshotIndex())
                .isEqualTo(getNode(A).getEngine().getAppliedIndex());
    }

    @Test
    void downloadedSnapshotIsLoadedOnlyAfterThePendingEntries() {
        startWithApplyThreads(FREQUENT_SNAPSHOTS);
        getNode(E).setApplyingStalled(true);
        commitWrites(A, 1);
        long submittedIndex = getState(E).getApplied().getClientIndex();
        script.runOnly(A, B, C, D);
        commitWrites(A, 60);
        script.runFor(SECOND);
        script.runAll().runFor(2 * SECOND);
        script.requireStep(
                "E downloads a snapshot",
                getNode(E).getReplica().getProgress().downloadTotalBytes() > 0
                        || getState(E).getApplied().getClientIndex() > submittedIndex);

        // Loading restarts the log, whose buffers the pending entries still need.
        assertThat(getState(E).getApplied().getClientIndex()).isEqualTo(submittedIndex);
        getNode(E).setApplyingStalled(false);
    }

    @Test
    void longForgetByFilterIsAtomicAndPrecedesLaterWritesOfItsSlot() {
        startWithApplyThreads(ClusterSettings.DEFAULT);
        Operation[] batch = IntStream.range(0, 400)
                .mapToObj(number -> new Operation.Remember(
                        Requests.toBytes("m" + number),
                        Requests.toBytes("text"),
                        List.of(Requests.toBytes(number == 0 ? "kept" : "old")),
                        null,
                        null,
                        Operation.NO_TTL,
                        Operation.ANY_VERSION))
                .toArray(Operation[]::new);
        script.waitForAnswer(submitWrite("batch", batch));
        script.runFor(SECOND / 10);
        MemoryEngine engine = getNode(B).getEngine();
        long previousIndex = engine.getAppliedIndex();
        getNode(B).setApplyingStalled(true);
        Operation forget = new Operation.ForgetMatching(Filter.ALL.withAllTags(List.of(Requests.toBytes("old"))));
        submitWrite("forget", forget);
        submitWrite("later", new Operation.Forget(Requests.toBytes("m99"), /* ifVersion= */ 0));
        submitWrite("forget", forget);
        script.runFor(SECOND / 2);

        getNode(B).setApplyingStalled(false);
        script.runUntil("B has deleted a part", () -> engine.getStatistics().memoryCount() < 400);

        assertThat(engine.getAppliedIndex(HashSlots.computeSlot(Requests.toBytes(Script.NAMESPACE))))
                .isEqualTo(previousIndex);
        assertThatThrownBy(() ->
                        RecallAttempt.executeRecall(getNode(B), Requests.createList(Script.NAMESPACE, LINEARIZABLE)))
                .hasMessageContaining("forget by filter");
    }

    @Test
    void namespaceListingOmitsWhatOnlySomePartitionsHaveApplied() {
        startWithApplyThreads(ClusterSettings.DEFAULT);
        getNode(B).setApplyingStalled(true);
        submitWritesToManySlots();
        MemoryEngine engine = getNode(B).getEngine();
        long namespaceCount = engine.getStatistics().namespaceCount();
        RecallAttempt.Served expected = RecallAttempt.executeRecall(getNode(B), Requests.createNamespaceListing(0));

        getNode(B).setApplyingStalled(false);
        script.runUntil("a partition is ahead", () -> engine.getStatistics().namespaceCount() > namespaceCount);

        assertThat(RecallAttempt.executeRecall(getNode(B), Requests.createNamespaceListing(0)))
                .isEqualTo(expected);
    }

    private WriteAttempt submitWrite(String requestId, Operation... operations) {
        return script.getCluster().submitWrite(A, Requests.createWrite(Script.NAMESPACE, requestId, operations), false);
    }

    @ParameterizedTest
    @ValueSource(ints = {A, E})
    void differingNodeIsQuarantinedAlthoughNoTwoEnginesAreIdleAtOneIndex(int nodeId) {
        startWithApplyThreads(ClusterSettings.DEFAULT);
        applyInTurnsUnderLoad(SECOND, () -> false);
        getNode(nodeId).setDigestDiverged(true);

        applyInTurnsUnderLoad(SECOND, () -> getState(nodeId).isQuarantined());

        boolean isQuarantined = getState(nodeId).isQuarantined();
        getNode(nodeId).setDigestDiverged(false);
        script.getCluster().getNodes().forEach(node -> node.setApplyingStalled(false));
        new LivenessCheck(script)
                .endFaults()
                .requireEqualDigests(script.getCluster().getNodes());
        assertThat(isQuarantined).isTrue();
    }

    /** Lets one node at a time apply, with a write between the turns. */
    private void applyInTurnsUnderLoad(long durationNanos, BooleanSupplier endCondition) {
        long turnNanos = SECOND / 200;
        for (int turn = 0; turn < durationNanos / turnNanos && !endCondition.getAsBoolean(); turn++) {
            script.getCluster().getNodes().forEach(node -> node.setApplyingStalled(true));
            script.submitWrite(A);
            script.runFor(turnNanos / 2);
            getNode(1 + turn % 5).setApplyingStalled(false);
            script.runFor(turnNanos / 2);
        }
    }

    private void startWithApplyThreads(ClusterSettings settings) {
        useSettings(settings);
        script.getCluster().enableApplyThreads(new SeededRandom(1));
        script.getCluster().getNodes().forEach(node -> node.restartProcess(CrashKind.PROCESS));
        script.enterRaftPhase(A);
        script.replicateLogs();
    }

    private List<WriteAttempt> submitWritesToManySlots() {
        List<WriteAttempt> writes = IntStream.range(0, 40)
                .mapToObj(number -> script.getCluster().submitWrite(A, script.createWrite("n" + number), false))
                .toList();
        script.runFor(SECOND);
        return writes;
    }

    private void requireAnswerOnlyAfterApplying(RecallAttempt recall) {
        exchangeMessages();
        assertThat(recall.isFinished()).isFalse();
        recall.getNode().setApplyingStalled(false);
        assertThat(script.waitForAnswer(recall).isServed()).isTrue();
    }
}
