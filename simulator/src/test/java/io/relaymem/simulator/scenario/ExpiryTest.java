package io.relaymem.simulator.scenario;

import static io.relaymem.api.RecallRequest.LINEARIZABLE;
import static io.relaymem.consensus.log.Layer.RAFT;
import static io.relaymem.simulator.event.EventQueue.MILLISECOND;
import static io.relaymem.simulator.model.Requests.createRemember;
import static io.relaymem.simulator.model.Requests.toBytes;
import static org.assertj.core.api.Assertions.assertThat;

import io.relaymem.api.Operation;
import io.relaymem.api.RecallRequest;
import io.relaymem.api.cluster.DiskStatus;
import io.relaymem.api.filter.Filter;
import io.relaymem.consensus.message.Message;
import io.relaymem.consensus.request.WriteOutcome;
import io.relaymem.engine.EngineOptions;
import io.relaymem.engine.WriteStatus;
import io.relaymem.simulator.cluster.ClusterSettings;
import io.relaymem.simulator.cluster.CrashKind;
import io.relaymem.simulator.cluster.RecallAttempt;
import io.relaymem.simulator.cluster.WriteAttempt;
import io.relaymem.simulator.model.Memory;
import io.relaymem.simulator.model.Requests;
import io.relaymem.simulator.network.Interceptor;
import io.relaymem.simulator.network.MessageFilter;
import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Expired memories are absent whether or not a node has freed them. B and D free none between entries. */
class ExpiryTest extends Scenario {
    private static final String NAMESPACE = "{0}a";
    private static final String NAMESPACE_IN_SAME_SLOT = "{0}b";
    private static final String NAMESPACE_IN_OTHER_SLOT = "{1}a";
    private static final long TTL_MS = 3_000;

    /** The engine accounts for the expiry of a namespace differently at these two sizes. */
    private static final int FEW = 40;

    private static final int MANY = 200;

    @ParameterizedTest
    @ValueSource(ints = {FEW, MANY})
    void storedExpiredMemoriesAreAbsent(int memoryCount) {
        script.enterRaftPhase(A);
        commitWrite(NAMESPACE, createRemember("kept", "text", Operation.NO_TTL));
        commitWrite(NAMESPACE, createBatch(memoryCount, TTL_MS));
        commitWrite(NAMESPACE_IN_SAME_SLOT, createBatch(memoryCount, TTL_MS));
        waitForExpiry();

        assertThat(recallIds(new RecallRequest.Get(toBytes(NAMESPACE), toBytes("m0"), LINEARIZABLE, true)))
                .isEmpty();
        assertThat(recallIds(Requests.createList(NAMESPACE, LINEARIZABLE))).containsExactly("kept");
        assertThat(recallIds(new RecallRequest.Search(
                        toBytes(NAMESPACE), createVector(), 5, List.of(), -1, LINEARIZABLE, true)))
                .isEmpty();
        assertThat(recallOnB(Requests.createNamespaceListing(LINEARIZABLE)).namespaces())
                .contains(NAMESPACE)
                .doesNotContain(NAMESPACE_IN_SAME_SLOT);
        assertThat(commitWrite(NAMESPACE, new Operation.ForgetAll()).count()).isEqualTo(1);
    }

    @ParameterizedTest
    @ValueSource(ints = {FEW, MANY})
    void writeExpiresOnlyItsOwnNamespace(int memoryCount) {
        script.enterRaftPhase(A);
        commitWrite(NAMESPACE_IN_OTHER_SLOT, createRemember("first", "text", TTL_MS));
        commitWrite(NAMESPACE, createRemember("kept", "text", Operation.NO_TTL));
        commitWrite(NAMESPACE, createBatch(memoryCount, TTL_MS + 100));
        commitWrite(NAMESPACE_IN_SAME_SLOT, createBatch(memoryCount, TTL_MS + 100));
        script.runFor((TTL_MS - 100) * MILLISECOND);
        // The leader appends no second expiry entry while the first is uncommitted.
        Interceptor replies = holdMessages(MessageFilter.ofType(Message.AppendReply.class));
        script.runFor(300 * MILLISECOND);
        WriteAttempt update = submitWrite(NAMESPACE, createTtlUpdate());
        exchangeMessages();
        holdMessages(selectAppends(RAFT));
        replies.releasePackets();

        assertThat(waitForResult(update).status()).isEqualTo(WriteStatus.NOT_FOUND.getCode());
        exchangeMessages();
        assertThat(getNode(A).getEngine().getStatistics().memoryCount()).isEqualTo(1 + memoryCount);
        var served = (RecallAttempt.Served)
                waitForRecall(A, Requests.createList(NAMESPACE, 0)).getOutcome();
        assertThat(served.memories()).map(Memory::id).containsExactly("kept");
    }

    @Test
    void namespaceExpiresOnceAFilterHasForgottenItsPermanentMemory() {
        script.enterRaftPhase(A);
        List<byte[]> tags = List.of(toBytes("permanent"));
        commitWrite(
                NAMESPACE,
                new Operation.Remember(
                        toBytes("tagged"), toBytes("text"), tags, null, null, Operation.NO_TTL, Operation.ANY_VERSION));
        commitWrite(NAMESPACE, createBatch(FEW, TTL_MS));
        commitWrite(NAMESPACE, new Operation.ForgetMatching(Filter.ALL.withAllTags(tags)));
        waitForExpiry();

        assertThat(recallOnB(Requests.createNamespaceListing(LINEARIZABLE)).namespaces())
                .doesNotContain(NAMESPACE);
    }

    @Test
    void listingOmitsExpiredNamespacesAmongOthers() {
        script.enterRaftPhase(A);
        for (int number = 0; number < MANY; number++) {
            submitWrite(number + "-expiring", createRemember("m0", "text", TTL_MS));
            commitWrite(number + "-permanent", createRemember("m0", "text", Operation.NO_TTL));
        }
        waitForExpiry();

        assertThat(recallOnB(Requests.createNamespaceListing(LINEARIZABLE)).namespaces())
                .hasSize(MANY)
                .allMatch(name -> name.endsWith("-permanent"));
    }

    @Test
    void firstWritesAfterDowntimeFindFreeSpaceAndReviveNothing() {
        useSettings(ClusterSettings.DEFAULT.withEngine(EngineOptions.of(ClusterSettings.DIMENSION, 60_000)));
        script.enterRaftPhase(A);
        IntStream.range(0, 300)
                .mapToObj(number -> submitWrite("u" + number, createRemember("m0", "x".repeat(140), TTL_MS)))
                .toList()
                .forEach(write -> assertThat(waitForResult(write).status()).isEqualTo(WriteStatus.OK.getCode()));
        script.replicateLogs();
        script.getCluster().getNodes().forEach(node -> node.restartProcess(CrashKind.PROCESS));
        script.runFor(2 * TTL_MS * MILLISECOND);

        WriteAttempt large = submitWrite(NAMESPACE, createRemember("large", "x".repeat(55_000), Operation.NO_TTL));
        WriteAttempt update = submitWrite("u299", createTtlUpdate());
        script.electLeader(A, RAFT);

        assertThat(waitForResult(large).status()).isEqualTo(WriteStatus.OK.getCode());
        assertThat(waitForResult(update).status()).isEqualTo(WriteStatus.NOT_FOUND.getCode());
    }

    @Test
    void undecidedExpiryDelaysOnlyTheRecallsOfItsSlots() {
        script.enterRaftPhase(A);
        commitWrite(NAMESPACE, createRemember("m0", "text", 500));
        script.replicateLogs();
        script.runOnly(A, B, E)
                .runUntil(
                        "the leader applies the expiry",
                        () -> getNode(A).getEngine().getNextExpiryMs() == Long.MAX_VALUE);
        holdMessages(selectAppends(RAFT).to(E));
        script.runOnly(B, C, D, E);

        assertThat(waitForRecall(E, Requests.createList(NAMESPACE_IN_OTHER_SLOT, LINEARIZABLE))
                        .isServed())
                .isTrue();
        assertThat(waitForRecall(E, Requests.createList(NAMESPACE, LINEARIZABLE))
                        .isServed())
                .isFalse();
    }

    @ParameterizedTest(name = "{0} permanent bytes")
    @ValueSource(ints = {1, 60_000})
    void snapshotRevivesNothing(int permanentBytes) {
        // A snapshot is a delta only if the live memories outweigh the others.
        prepareSnapshots(permanentBytes);
        commitWrite(NAMESPACE, createBatch(MANY, Operation.NO_TTL));
        commitWrites(A, 10);
        getNode(B).setSnapshotsStalled(true);
        commitWrites(A, 20);
        commitWrite(NAMESPACE, createBatch(MANY, 1));
        waitForExpiry();
        getNode(B).setSnapshotsStalled(false);

        restartBFromItsSnapshot();
    }

    @Test
    void snapshotKeepsWhatExpiresWhileItIsWritten() {
        prepareSnapshots(60_000);
        commitWrite(NAMESPACE, createRemember("m0", "text", 4 * TTL_MS));
        script.runFor(TTL_MS * MILLISECOND);
        getNode(B).setSnapshotsStalled(true);
        commitWrite(NAMESPACE_IN_OTHER_SLOT, createRemember("trigger", "x".repeat(2_000), Operation.NO_TTL));
        script.runFor(3 * TTL_MS * MILLISECOND);
        waitForExpiry();
        getNode(B).setSnapshotsStalled(false);

        restartBFromItsSnapshot();
    }

    private void prepareSnapshots(int permanentBytes) {
        useSettings(FREQUENT_SNAPSHOTS);
        script.enterRaftPhase(A);
        commitWrite(NAMESPACE, createRemember("kept", "x".repeat(permanentBytes), Operation.NO_TTL));
    }

    private void restartBFromItsSnapshot() {
        script.runFor(TTL_MS * MILLISECOND);
        getNode(B).restartProcess(CrashKind.PROCESS);

        assertThat(getNode(B).getLowestStatus()).isEqualTo(DiskStatus.CURRENT);
        script.replicateLogs();
        assertThat(recallIds(Requests.createList(NAMESPACE, LINEARIZABLE))).containsExactly("kept");
    }

    private void waitForExpiry() {
        script.replicateLogs();
        script.runUntil("B applies the expiry", () -> getNode(B).getEngine().getNextExpiryMs() == Long.MAX_VALUE);
        script.requireStep("B stores expired memories", getNode(B).getEngine().hasGarbage());
    }

    private WriteAttempt submitWrite(String namespace, Operation... operations) {
        String requestId = script.getCluster().generateRequestId();
        return script.getCluster().submitWrite(A, Requests.createWrite(namespace, requestId, operations), false);
    }

    private WriteOutcome.Applied commitWrite(String namespace, Operation... operations) {
        return waitForResult(submitWrite(namespace, operations));
    }

    private WriteOutcome.Applied waitForResult(WriteAttempt write) {
        return (WriteOutcome.Applied) script.waitForAnswer(write).getOutcome();
    }

    private RecallAttempt waitForRecall(int nodeId, RecallRequest request) {
        return script.waitForAnswer(script.getCluster().submitRecall(nodeId, request));
    }

    private RecallAttempt.Served recallOnB(RecallRequest request) {
        return (RecallAttempt.Served) waitForRecall(B, request).getOutcome();
    }

    private List<String> recallIds(RecallRequest request) {
        return recallOnB(request).memories().stream().map(Memory::id).toList();
    }

    private static Operation createTtlUpdate() {
        return new Operation.Update(toBytes("m0"), null, null, null, null, 1_000_000, Operation.ANY_VERSION);
    }

    private static Operation[] createBatch(int memoryCount, long ttlMs) {
        return IntStream.range(0, memoryCount)
                .mapToObj(number -> new Operation.Remember(
                        toBytes("m" + number),
                        toBytes("text"),
                        List.of(),
                        createVector(),
                        null,
                        ttlMs,
                        Operation.ANY_VERSION))
                .toArray(Operation[]::new);
    }

    private static float[] createVector() {
        float[] vector = new float[ClusterSettings.DIMENSION];
        Arrays.fill(vector, 1);
        return vector;
    }
}
