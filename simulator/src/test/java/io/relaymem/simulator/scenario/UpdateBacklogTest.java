package io.relaymem.simulator.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import io.relaymem.api.Operation;
import io.relaymem.consensus.log.Layer;
import io.relaymem.engine.EngineOptions;
import io.relaymem.simulator.cluster.ClusterSettings;
import io.relaymem.simulator.cluster.CrashKind;
import io.relaymem.simulator.cluster.WriteAttempt;
import io.relaymem.simulator.event.SeededRandom;
import io.relaymem.simulator.model.Requests;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** The leader applies nothing for a while, as when each update rewrites a large memory. */
class UpdateBacklogTest extends Scenario {
    /** With its id and 32 fixed bytes, the memory has 64 KiB, so that 16,384 updates rewrite exactly 1 GiB. */
    private static final int LARGE_TEXT_BYTES = 65_536 - 1 - 32;

    private final List<WriteAttempt> writes = new ArrayList<>();
    private long initialIndex;

    @BeforeEach
    void startCluster() {
        useSettings(ClusterSettings.DEFAULT.withEngine(EngineOptions.of(ClusterSettings.DIMENSION, 4 << 20)));
        script.getCluster().enableApplyThreads(new SeededRandom(1));
        script.getCluster().getNodes().forEach(node -> node.restartProcess(CrashKind.PROCESS));
        script.enterRaftPhase(A);
        submitWrite("small", Requests.createRemember("m", "x", Operation.NO_TTL));
        submitWrite("{large}small", Requests.createRemember("m", "x", Operation.NO_TTL));
    }

    /** Gives each of {@code namespaces} a large memory first. */
    private void stallApplying(Stream<String> namespaces) {
        namespaces.forEach(name -> {
            submitWrite("{large}" + name, Requests.createRemember("m", "x".repeat(LARGE_TEXT_BYTES), Operation.NO_TTL));
            waitForIndex(writes.getLast());
        });
        writes.forEach(this::waitForIndex);
        writes.clear();
        script.replicateLogs();
        initialIndex = getState(A).getLog(Layer.RAFT).getLastIndex();
        getNode(A).setApplyingStalled(true);
    }

    @AfterEach
    void resumeApplying() {
        getNode(A).setApplyingStalled(false);
    }

    @Test
    void busyNamespaceWaitsInOrderWhileOthersOvertakeIt() {
        stallApplying(Stream.of("busy", "other"));
        for (int count = 0; count < 5; count++) {
            submitUpdates("{large}busy", 1_000);
        }
        submitWrite("{large}busy", new Operation.ForgetAll());
        List<WriteAttempt> busyWrites = List.copyOf(writes);
        submitUpdates("{large}other", 1_000);

        assertThat(countAppendedWrites()).isEqualTo(3);
        resumeApplying();
        assertThat(busyWrites.stream().map(this::waitForIndex).toList()).isSorted();
    }

    @Test
    void batchesOfManyNamespacesWaitButASmallOneDoesNot() {
        stallApplying(Stream.concat(
                IntStream.range(0, 20).mapToObj(count -> "busy" + count),
                Stream.of("aboveTotal", "last", "other", "aboveReserve")));
        for (int count = 0; count < 20; count++) {
            submitUpdates("{large}busy" + count, 1_000);
        }
        submitUpdates("{large}aboveTotal", 385);
        assertThat(countAppendedWrites()).isEqualTo(16);
        submitUpdates("{large}last", 384);
        assertThat(countAppendedWrites()).isEqualTo(17);

        submitUpdates("{large}other", 16);
        submitUpdates("{large}aboveReserve", 17);

        assertThat(countAppendedWrites()).isEqualTo(18);
        resumeApplying();
        writes.forEach(this::waitForIndex);
    }

    @Test
    void batchesOnSmallMemoriesDoNotWait() {
        stallApplying(Stream.of(""));
        for (int count = 0; count < 20; count++) {
            submitUpdates("small", 1_000);
        }

        assertThat(countAppendedWrites()).isEqualTo(20);
    }

    @Test
    void batchesOnSmallMemoriesBesideALargeOneDoNotWait() {
        stallApplying(Stream.of(""));
        for (int count = 0; count < 3; count++) {
            submitUpdates("{large}small", 1_000);
        }

        assertThat(countAppendedWrites()).isEqualTo(3);
    }

    private long countAppendedWrites() {
        exchangeMessages();
        return getState(A).getLog(Layer.RAFT).getLastIndex() - initialIndex;
    }

    private long waitForIndex(WriteAttempt write) {
        return script.waitForAnswer(write).getCommittedEntries().getFirst().index();
    }

    private void submitUpdates(String namespace, int count) {
        Operation update = new Operation.Update(
                Requests.toBytes("m"),
                Requests.toBytes("t"),
                null,
                null,
                null,
                Operation.NO_TTL,
                Operation.ANY_VERSION);
        submitWrite(namespace, Collections.nCopies(count, update).toArray(Operation[]::new));
    }

    private void submitWrite(String namespace, Operation... operations) {
        String requestId = script.getCluster().generateRequestId();
        writes.add(script.getCluster().submitWrite(A, Requests.createWrite(namespace, requestId, operations), false));
    }
}
