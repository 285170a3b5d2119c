package io.relaymem.simulator.scenario;

import static io.relaymem.api.RecallRequest.LINEARIZABLE;
import static io.relaymem.simulator.event.EventQueue.MILLISECOND;
import static io.relaymem.simulator.event.EventQueue.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import io.relaymem.api.Operation;
import io.relaymem.api.RecallRequest;
import io.relaymem.api.filter.Filter;
import io.relaymem.consensus.log.Layer;
import io.relaymem.consensus.message.Message;
import io.relaymem.engine.EngineOptions;
import io.relaymem.engine.store.EngineState;
import io.relaymem.simulator.cluster.ClusterSettings;
import io.relaymem.simulator.cluster.CrashKind;
import io.relaymem.simulator.cluster.ProbingClient;
import io.relaymem.simulator.cluster.RecallAttempt;
import io.relaymem.simulator.cluster.SimulatedNode;
import io.relaymem.simulator.cluster.WriteAttempt;
import io.relaymem.simulator.event.SeededRandom;
import io.relaymem.simulator.model.Requests;
import io.relaymem.simulator.network.Interceptor;
import io.relaymem.simulator.network.MessageFilter;
import io.relaymem.simulator.script.Script;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

/** However late an expiry is proposed or applied, no linearizable recall returns a memory 1 s after its time. */
class OverdueExpiryTest extends ClockScenario {
    private static final String LARGE_NAMESPACE = findNamespaceInSamePartition();

    @Test
    void withoutALeaderOnlyNamespacesWithAnOverdueMemoryWait() {
        script.enterRaftPhase(A);
        String namespaceInSameSlot = "{" + Script.NAMESPACE + "}b";
        script.waitForAnswer(submitWrite(namespaceInSameSlot, Requests.createRemember("long", "text", LONG_TTL_MS)));
        rememberMemory("short", 1_000);
        script.replicateLogs();
        getNode(A).crashProcess(CrashKind.PROCESS);
        script.runFor(1_820 * MILLISECOND);

        RecallAttempt recall = script.submitRecall(B);

        assertThat(isServed(Requests.createList(namespaceInSameSlot, LINEARIZABLE)))
                .isTrue();
        assertThat(isServed(Requests.createList(Script.NAMESPACE, 0))).isTrue();
        RecallRequest prefixListing = new RecallRequest.ListNamespaces(Requests.toBytes("{"), 10, null, LINEARIZABLE);
        assertThat(RecallAttempt.executeRecall(getNode(B), prefixListing).namespaces())
                .containsExactly(namespaceInSameSlot);
        assertThat(isServed(Requests.createNamespaceListing(LINEARIZABLE))).isFalse();
        assertThat(recall.isFinished()).isFalse();
        script.electLeader(C, Layer.RAFT);
        assertThat(findExpiryMs(recall, "short")).isEmpty();
    }

    @ParameterizedTest
    @ValueSource(ints = {2, 200})
    void probedRecallIsRefusedOnlyForAMemoryWhoseExpiryIsNotApplied(int expiredCount) {
        script.enterRaftPhase(A);
        rememberMemory("short", 3_000);
        script.waitForAnswer(submitWrite(Script.NAMESPACE, createBatch(expiredCount, 100)));
        script.runFor(2 * SECOND);
        getNode(A).crashProcess(CrashKind.PROCESS);
        assertThat(hasProbedResult()).isTrue();

        script.runFor(2 * SECOND);

        assertThat(hasProbedResult()).isFalse();
    }

    @ParameterizedTest
    @CsvSource({"true, 0", "true, -86400000", "false, 0"})
    void firstRecallsAfterDowntimeReturnNoExpiredMemory(boolean isRestore, long wallClockErrorMs) {
        script.enterRaftPhase(A);
        rememberMemory("short", 10_000);
        if (isRestore) {
            restoreBackupAfter(60_000);
        } else {
            crashNodes(CrashKind.PROCESS, ALL_NODES);
            script.runFor(60 * SECOND);
            script.getCluster().startNodes();
        }
        // The leader commits its first entry, but needs these reports to propose an expiry.
        Interceptor reports =
                holdMessages(MessageFilter.ofType(Message.PeerReport.class).to(A));
        stepClocks(wallClockErrorMs, B);

        script.electLeader(A, Layer.RAFT);
        exchangeMessages();
        RecallAttempt recall = script.submitRecall(B);
        exchangeMessages();
        reports.stopIntercepting();

        assertThat(findExpiryMs(recall, "short")).isEmpty();
    }

    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void entryThatWaitsForALongForgetDelaysNoExpiryOfAnotherSlot(boolean isExpiry) {
        storeLargeNamespace(ClusterSettings.DEFAULT);
        if (isExpiry) {
            script.waitForAnswer(submitWrite(LARGE_NAMESPACE, Requests.createRemember("first", "text", 300)));
        }
        startLongForget();
        if (!isExpiry) {
            submitWrite(LARGE_NAMESPACE, new Operation.ForgetAll());
        }
        applySlowly(1_000);

        RecallAttempt recall = script.submitRecall(A);
        applySlowly(20);

        assertThat(recall.isServed()).isTrue();
        assertThat(findExpiryMs(recall, "short")).isEmpty();
        finishLongForget();
    }

    @ParameterizedTest
    @EnumSource
    void recallWaitsWhileALongForgetStopsAllApplying(Blocker blocker) {
        RecallAttempt recall = submitOverdueRecall(blocker);

        finishLongForget();

        assertThat(findExpiryMs(recall, "short")).isEmpty();
    }

    @AfterEach
    void resumeApplying() {
        script.getCluster().getNodes().forEach(node -> node.setApplyingStalled(false));
    }

    /** Why all partitions wait for the forget. */
    enum Blocker {
        DIGEST_CHECK,
        LEADER_START,
        WALL_OFFSET,
        MAX_MEMORY
    }

    private RecallAttempt submitOverdueRecall(Blocker blocker) {
        storeLargeNamespace(ClusterSettings.DEFAULT);
        if (blocker == Blocker.MAX_MEMORY) {
            long usedBytes = getNode(A).getEngine().getStatistics().logicalBytes();
            storeLargeNamespace(
                    ClusterSettings.DEFAULT.withEngine(EngineOptions.of(ClusterSettings.DIMENSION, usedBytes + 100)));
        }
        startLongForget();
        switch (blocker) {
            case DIGEST_CHECK -> script.getCluster().submitMigration(A, null);
            case LEADER_START -> script.electLeader(B, Layer.RAFT);
            case WALL_OFFSET -> setWallClockOffsets(DAY_MS, ALL_NODES);
            case MAX_MEMORY -> {}
        }
        applySlowly(1_500);
        RecallAttempt recall = script.submitRecall(A);
        applySlowly(20);
        return recall;
    }

    private void storeLargeNamespace(ClusterSettings settings) {
        useSettings(settings);
        script.getCluster().enableApplyThreads(new SeededRandom(1));
        script.getCluster().getNodes().forEach(node -> node.restartProcess(CrashKind.PROCESS));
        script.enterRaftPhase(A);
        submitWrite(LARGE_NAMESPACE, Requests.createRemember("kept", "text", Operation.NO_TTL));
        script.waitForAnswer(submitWrite(LARGE_NAMESPACE, createBatch(900, Operation.NO_TTL)));
        script.replicateLogs();
    }

    /** Also stores the memory "short", which is due after 500 ms. */
    private void startLongForget() {
        rememberMemory("short", 500);
        script.getCluster().getNodes().forEach(node -> node.setApplyingStalled(true));
        submitWrite(
                LARGE_NAMESPACE,
                new Operation.ForgetMatching(Filter.ALL.withAllTags(List.of(Requests.toBytes("old")))));
        applySlowly(50);
    }

    /** Replaces the stalled apply threads by one small step in each 5 ms, so that the forget takes seconds. */
    private void applySlowly(long durationMs) {
        for (long elapsedMs = 0; elapsedMs < durationMs; elapsedMs += 5) {
            for (SimulatedNode node : script.getCluster().getNodes()) {
                node.callReplica(_ -> node.getEngine().runApplyStep(0, 256));
            }
            script.runFor(5 * MILLISECOND);
        }
    }

    private void finishLongForget() {
        script.requireStep(
                "the forget is unfinished",
                getNode(A).getEngine().getStatistics().memoryCount() > 10);
        resumeApplying();
    }

    private boolean hasProbedResult() {
        ProbingClient client =
                new ProbingClient(script.getCluster(), Requests.createList(Script.NAMESPACE, LINEARIZABLE));
        return client.startExecution(getNode(B), false).pollReply() != null;
    }

    private boolean isServed(RecallRequest request) {
        return script.waitForAnswer(script.getCluster().submitRecall(B, request))
                .isServed();
    }

    private WriteAttempt submitWrite(String namespace, Operation... operations) {
        String requestId = script.getCluster().generateRequestId();
        return script.getCluster().submitWrite(A, Requests.createWrite(namespace, requestId, operations), false);
    }

    private static Operation[] createBatch(int memoryCount, long ttlMs) {
        List<byte[]> tags = List.of(Requests.toBytes("old"));
        return IntStream.range(0, memoryCount)
                .mapToObj(number -> new Operation.Remember(
                        Requests.toBytes("m" + number),
                        Requests.toBytes("text"),
                        tags,
                        null,
                        null,
                        ttlMs,
                        Operation.ANY_VERSION))
                .toArray(Operation[]::new);
    }

    private static String findNamespaceInSamePartition() {
        int partition = EngineState.computePartition(Requests.toBytes(Script.NAMESPACE));
        return IntStream.iterate(0, number -> number + 1)
                .mapToObj(number -> "large" + number)
                .filter(name -> EngineState.computePartition(Requests.toBytes(name)) == partition)
                .findFirst()
                .orElseThrow();
    }
}
