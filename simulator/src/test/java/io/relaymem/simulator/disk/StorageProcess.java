package io.relaymem.simulator.disk;

import io.relaymem.api.cluster.DiskStatus;
import io.relaymem.consensus.log.EntryBatch;
import io.relaymem.consensus.log.Layer;
import io.relaymem.consensus.log.Position;
import io.relaymem.consensus.port.HardState;
import io.relaymem.consensus.port.SnapshotDescriptor;
import io.relaymem.consensus.port.SnapshotMetadata;
import io.relaymem.consensus.port.WalRecordSink;
import io.relaymem.storage.NodeStorage;
import io.relaymem.storage.RecoveryTarget;
import io.relaymem.storage.StorageConfig;
import io.relaymem.storage.StorageContext;
import io.relaymem.storage.StorageException;
import io.relaymem.storage.StorageExecutors;
import io.relaymem.storage.file.Disk;
import java.nio.ByteBuffer;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.TreeMap;
import java.util.concurrent.Executor;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.random.RandomGenerator;

/** One run of a node's storage, whose executors the test steps in a seeded order. */
final class StorageProcess implements RecoveryTarget, AutoCloseable {
    static final StorageConfig CONFIG = SimulatedDisk.createConfig(1, SimulatedDisk.TINY_LIMITS);

    final PartListContent content = new PartListContent();
    final List<StorageException> fatalErrors = new ArrayList<>();

    /** The replayed records by index. */
    final TreeMap<Long, ByteBuffer> entries = new TreeMap<>();

    final NodeStorage storage;
    HardState hardState = HardState.INITIAL;
    SnapshotDescriptor snapshot;
    long durableSyncId;
    Runnable beforeTask = () -> {};

    private final List<Deque<Runnable>> queues = new ArrayList<>();
    private final RandomGenerator random;
    private long lastSyncId;

    StorageProcess(Disk disk, RandomGenerator random) {
        this(disk, CONFIG, random);
    }

    StorageProcess(Disk disk, StorageConfig config, RandomGenerator random) {
        this.random = random;
        StorageExecutors executors = new StorageExecutors(addExecutor(), addExecutor(), addExecutor(), addExecutor());
        storage = NodeStorage.open(
                new StorageContext(config, disk, executors, fatalErrors::add), this, content, random.nextLong());
        storage.getWal().startFlushing(syncId -> durableSyncId = syncId);
    }

    DiskStatus getStatus() {
        return hardState.legacyStatus();
    }

    long getSnapshotIndex() {
        return snapshot == null ? 0 : snapshot.metadata().getClientIndex();
    }

    long getLastIndex() {
        return Math.max(getSnapshotIndex(), entries.isEmpty() ? 0 : entries.lastKey());
    }

    /** Runs one task of a random executor. Returns false if all are idle. */
    boolean runTask() {
        List<Deque<Runnable>> busy =
                queues.stream().filter(queue -> !queue.isEmpty()).toList();
        if (!busy.isEmpty()) {
            beforeTask.run();
            busy.get(random.nextInt(busy.size())).removeFirst().run();
        }
        return !busy.isEmpty();
    }

    void runUntilIdle() {
        runUntil(() -> queues.stream().allMatch(Deque::isEmpty));
    }

    void syncWal() {
        storage.getWal().requestSync(++lastSyncId);
        runUntil(() -> durableSyncId == lastSyncId);
    }

    /** Starts an operation and returns the value that its callback receives. */
    <T> T awaitResult(Consumer<Consumer<T>> operation) {
        List<T> results = new ArrayList<>();
        operation.accept(results::add);
        runUntil(() -> !results.isEmpty());
        return results.getFirst();
    }

    SnapshotDescriptor createSnapshot(long index) {
        SnapshotMetadata metadata =
                new SnapshotMetadata(new Position(Layer.LEGACY, 1, index), index, true, null, false);
        return awaitResult(callback -> storage.getSnapshots().createSnapshot(metadata, /* full= */ false, callback));
    }

    @Override
    public WalRecordSink getRecordSink() {
        return new WalRecordSink() {
            @Override
            public void appendHardState(HardState replayed) {
                hardState = replayed;
            }

            @Override
            public void appendEntries(Position previous, long commitIndex, EntryBatch batch) {
                entries.put(
                        previous.index() + 1,
                        ByteBuffer.allocate(batch.getByteCount())
                                .put(batch.bytes())
                                .flip());
            }
        };
    }

    @Override
    public boolean attachSnapshot(SnapshotDescriptor latest) {
        snapshot = latest;
        return entries.isEmpty() || entries.firstKey() <= getSnapshotIndex() + 1;
    }

    @Override
    public void discardState() {
        entries.clear();
        content.clear();
        hardState = HardState.INITIAL;
    }

    @Override
    public HardState lowerStatus(DiskStatus detected) {
        hardState = hardState
                .withStatus(Layer.LEGACY, DiskStatus.min(getStatus(), detected))
                .withStatus(Layer.RAFT, DiskStatus.min(hardState.raftStatus(), detected));
        return hardState;
    }

    @Override
    public void close() {
        storage.close();
    }

    /** Throws the fatal error if storage stops before {@code condition} holds. */
    private void runUntil(BooleanSupplier condition) {
        while (!condition.getAsBoolean()) {
            if (!runTask()) {
                throw fatalErrors.isEmpty()
                        ? new IllegalStateException("storage is idle before completion")
                        : fatalErrors.getFirst();
            }
        }
    }

    private Executor addExecutor() {
        Deque<Runnable> queue = new ArrayDeque<>();
        queues.add(queue);
        return queue::add;
    }
}
