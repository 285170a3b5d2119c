package io.relaymem.simulator.disk;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.relaymem.api.Operation;
import io.relaymem.api.WriteRequest;
import io.relaymem.api.cluster.DiskStatus;
import io.relaymem.api.cluster.SnapshotLimits;
import io.relaymem.consensus.config.Generations;
import io.relaymem.consensus.config.LogLimits;
import io.relaymem.consensus.config.ReplicaConfig;
import io.relaymem.consensus.config.Timeouts;
import io.relaymem.consensus.port.Clock;
import io.relaymem.consensus.port.ClockAnchorStore;
import io.relaymem.consensus.request.WriteOutcome;
import io.relaymem.consensus.request.WriteSubmission;
import io.relaymem.engine.EngineOptions;
import io.relaymem.engine.WriteCodec;
import io.relaymem.server.core.ApplyThreads;
import io.relaymem.server.core.NodeCore;
import io.relaymem.server.core.NodeCoreConfig;
import io.relaymem.server.core.NodePorts;
import io.relaymem.server.core.StateMachineHook;
import io.relaymem.simulator.event.EventQueue;
import io.relaymem.storage.ClockAnchorFile;
import io.relaymem.storage.DataDirectory;
import io.relaymem.storage.NodeStorage;
import io.relaymem.storage.StorageException;
import io.relaymem.storage.StorageExecutors;
import io.relaymem.storage.StorageListener;
import io.relaymem.storage.file.OpenMode;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** A one-node cluster with the real replica, storage and engine restarts from its snapshot and WAL. */
class NodeCoreRestartTest implements Clock {
    private static final int MEMORY_COUNT = 300;
    private static final long STEP_NANOS = 1_000_000;

    private final StorageFixture fixture = new StorageFixture(1);
    private final Deque<Runnable> tasks = new ArrayDeque<>();
    private long nowNanos;

    @BeforeEach
    void writeMemories() throws IOException {
        try (NodeCore core = openCore(4)) {
            commitWrites(core, MEMORY_COUNT, /* hasVector= */ false);
        }
        fixture.disk.losePowerKeepingWitness();
        assertThat(fixture.directory.listNumbers(DataDirectory.Series.WAL_SEGMENT))
                .doesNotContain(1L);
    }

    @Test
    void acknowledgedWritesSurvive() {
        assertRestartRecoversAllMemories();
    }

    @Test
    void missingSnapshotPartLeavesAnEmptyStaleNode() throws IOException {
        DataDirectory.Series parts = DataDirectory.Series.SNAPSHOT_PART;
        fixture.directory.deleteFile(
                parts.getFileName(fixture.directory.listNumbers(parts).getLast()));

        try (NodeCore core = openCore(4)) {
            assertThat(core.getDiagnosis().detail()).contains("is missing");
            assertThat(core.getReplica().getState().getHardState().legacyStatus())
                    .isEqualTo(DiskStatus.STALE);
            assertThat(core.getEngine().getStatistics().memoryCount()).isZero();
        }
    }

    @Test
    void changedDimensionStopsTheNodeAndKeepsItsData() {
        assertThatThrownBy(() -> openCore(8))
                .isInstanceOf(StorageException.class)
                .hasMessageContaining("dimension 4");

        assertRestartRecoversAllMemories();
    }

    @Test
    void changedDimensionStopsANodeOfAnEarlierReleaseThatHasNoSnapshot() throws IOException {
        fixture.disk.wipe();
        fixture.disk.removeWitness();
        NodeStorage.format(fixture.disk, StorageProcess.CONFIG);
        try (NodeCore core = openCore(4)) {
            commitWrites(core, 1, /* hasVector= */ true);
        }
        removeClusterParameters();

        assertThatThrownBy(() -> openCore(8)).hasMessageContaining("its vectors have dimension 4, not 8");

        try (NodeCore core = openCore(4)) {
            runUntil(core, () -> core.getEngine().getStatistics().memoryCount() == 1);
        }
    }

    @Test
    void emptyWalOfAnEarlierReleaseBesideASnapshotPartIsStale() throws IOException {
        fixture.disk.wipe();
        fixture.disk.removeWitness();
        NodeStorage.format(fixture.disk, StorageProcess.CONFIG);
        removeClusterParameters();
        fixture.directory
                .openFile(DataDirectory.Series.SNAPSHOT_PART.getFileName(1), OpenMode.READ_WRITE)
                .close();

        try (NodeCore core = openCore(4)) {
            assertThat(core.getDiagnosis().detectedStatus()).isEqualTo(DiskStatus.STALE);
        }
    }

    @Test
    void formattingCanBeRepeatedAfterACrashAtEveryOperation() throws IOException {
        for (int operationCount = 0; ; operationCount++) {
            fixture.disk.wipe();
            fixture.disk.removeWitness();
            fixture.disk.crashAfterOperations(operationCount);
            try {
                NodeStorage.format(fixture.disk, StorageProcess.CONFIG);
                return;
            } catch (SimulatedCrash crash) {
                fixture.disk.crashProcess();
            }
            if (!fixture.directory.listDataFiles().contains(DataDirectory.WAL_MANIFEST)) {
                NodeStorage.format(fixture.disk, StorageProcess.CONFIG);
            }

            try (NodeCore core = openCore(4)) {
                assertThat(core.getDiagnosis().detectedStatus()).isEqualTo(DiskStatus.CURRENT);
            }
        }
    }

    @Test
    void commandOfALaterVersionHaltsTheNodeAtEveryStart() {
        try (NodeCore core = openCore(4)) {
            runUntil(core, () -> core.getReplica().getView().acceptsWrites());
            byte[] command = encodeRemember(MEMORY_COUNT, /* hasVector= */ false);
            command[0]++;

            assertThatThrownBy(() -> commitCommand(core, MEMORY_COUNT, command))
                    .hasMessageContaining("has format version " + command[0]);
        }
        try (NodeCore core = openCore(4)) {
            assertThatThrownBy(() -> commitWrites(core, 1, /* hasVector= */ false))
                    .hasMessageContaining("has format version");
        }
    }

    @Override
    public long getMonotonicNanos() {
        return nowNanos;
    }

    @Override
    public long getUptimeMs() {
        return Math.floorDiv(getMonotonicNanos(), EventQueue.MILLISECOND);
    }

    @Override
    public ClockAnchorStore getAnchorStore() {
        return ClockAnchorFile.open(new SimulatedDisk(1), StorageProcess.CONFIG, getUptimeMs());
    }

    @Override
    public long getWallClockMs() {
        return TimeUnit.NANOSECONDS.toMillis(nowNanos);
    }

    /** Gives the WAL manifest the form of the earlier releases. */
    private void removeClusterParameters() throws IOException {
        ByteBuffer manifest = fixture.directory.readManifest(DataDirectory.WAL_MANIFEST, payload -> payload);
        fixture.directory.stageManifest(
                DataDirectory.WAL_MANIFEST,
                manifest.limit(manifest.limit() - SimulatedDisk.PARAMETERS.getEncodedSize()));
        fixture.directory.commitManifest(DataDirectory.WAL_MANIFEST);
    }

    private void commitWrites(NodeCore core, int writeCount, boolean hasVector) {
        runUntil(core, () -> core.getReplica().getView().acceptsWrites());
        for (int id = 0; id < writeCount; id++) {
            commitCommand(core, id, encodeRemember(id, hasVector));
        }
    }

    private void commitCommand(NodeCore core, int id, byte[] command) {
        List<WriteOutcome> outcomes = new ArrayList<>();
        core.getReplica()
                .submitWrite(new RememberSubmission(id, () -> command, nowNanos + 2000 * STEP_NANOS, outcomes::add));
        runUntil(core, () -> !outcomes.isEmpty());
    }

    private static byte[] encodeRemember(int id, boolean hasVector) {
        byte[] name = ("name-" + id).getBytes(StandardCharsets.UTF_8);
        float[] vector = hasVector ? new float[] {1, 2, 3, 4} : null;
        Operation remember =
                new Operation.Remember(name, name, List.of(), vector, null, Operation.NO_TTL, Operation.ANY_VERSION);
        return WriteCodec.encode(new WriteRequest(name, name, List.of(remember)));
    }

    private void assertRestartRecoversAllMemories() {
        try (NodeCore core = openCore(4)) {
            runUntil(core, () -> core.getReplica().getView().acceptsWrites());

            assertThat(core.getDiagnosis().detectedStatus()).isEqualTo(DiskStatus.CURRENT);
            assertThat(core.getEngine().getStatistics().memoryCount()).isEqualTo(MEMORY_COUNT);
        }
    }

    private NodeCore openCore(int dimension) {
        ReplicaConfig replica = new ReplicaConfig(
                1,
                1,
                Timeouts.createDefault(1000),
                LogLimits.DEFAULT.withSnapshots(SnapshotLimits.DEFAULT.withSchedule(4096, 0, 0)));
        NodeCoreConfig config = new NodeCoreConfig(
                replica, Generations.INITIAL, StorageProcess.CONFIG, EngineOptions.of(dimension, 1 << 20));
        StorageExecutors executors = new StorageExecutors(tasks::add, tasks::add, tasks::add, tasks::add);
        StorageListener listener = error -> {
            throw error;
        };
        return NodeCore.open(
                config,
                new NodePorts(
                        this,
                        fixture.random,
                        (nodeId, envelope) -> {},
                        fixture.disk,
                        ByteBuffer::allocate,
                        executors,
                        ApplyThreads.NONE,
                        (event, detail) -> {},
                        listener,
                        new StateMachineHook() {}));
    }

    private void runUntil(NodeCore core, BooleanSupplier condition) {
        for (int stepCount = 0; !condition.getAsBoolean(); stepCount++) {
            assertThat(stepCount).isLessThan(10_000);
            nowNanos += STEP_NANOS;
            core.getReplica().poll();
            while (!tasks.isEmpty()) {
                tasks.removeFirst().run();
            }
        }
    }

    private record RememberSubmission(
            int id, Supplier<byte[]> command, long deadlineNanos, Consumer<WriteOutcome> callback)
            implements WriteSubmission {
        @Override
        public long getNamespaceHash() {
            return id;
        }

        @Override
        public byte[] getCommand() {
            return command.get();
        }

        @Override
        public boolean isForwardable() {
            return false;
        }

        @Override
        public long getDeadlineNanos() {
            return deadlineNanos;
        }

        @Override
        public void complete(WriteOutcome outcome) {
            callback.accept(outcome);
        }
    }
}
