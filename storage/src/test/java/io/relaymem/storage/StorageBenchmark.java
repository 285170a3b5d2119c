package io.relaymem.storage;

import io.relaymem.api.cluster.DiskStatus;
import io.relaymem.consensus.config.LogLimits;
import io.relaymem.consensus.log.EntryBatch;
import io.relaymem.consensus.log.Layer;
import io.relaymem.consensus.log.Position;
import io.relaymem.consensus.port.HardState;
import io.relaymem.consensus.port.SnapshotDescriptor;
import io.relaymem.consensus.port.SnapshotMetadata;
import io.relaymem.consensus.port.WalRecordSink;
import io.relaymem.consensus.recovery.RecoveredState;
import io.relaymem.storage.file.Disk;
import io.relaymem.storage.file.LocalDisk;
import io.relaymem.storage.snapshot.SnapshotContent;
import java.io.IOException;
import java.lang.management.ManagementFactory;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.HdrHistogram.ConcurrentHistogram;
import org.HdrHistogram.Histogram;

/**
 * Measures the storage of five nodes that share one disk, each appending 30,000 entries of 450 bytes per second. The
 * arguments are a parent directory, the duration in seconds, and the size in MB of the snapshot that the nodes take in
 * turn, one every two seconds. The first third of the run is reported apart, because the nodes still prewrite all their segments then.
 */
public final class StorageBenchmark {
    private static final int NODE_COUNT = 5;
    private static final Duration JVM_WARM_UP = Duration.ofSeconds(1);
    private static final long APPEND_INTERVAL_NANOS = 1_000_000;
    private static final EntryBatch ENTRIES = new EntryBatch(30, ByteBuffer.allocate(30 * 450));
    private static final int SNAPSHOT_TURN_APPEND_COUNT = 2000;

    private final Histogram syncMicros = new ConcurrentHistogram(2);
    private final Histogram durableMicros = new ConcurrentHistogram(2);
    private final Histogram snapshotMillis = new ConcurrentHistogram(2);

    private StorageBenchmark() {}

    public static void main(String[] arguments) throws IOException, InterruptedException {
        Path root = Files.createTempDirectory(Path.of(arguments[0]), "storage-benchmark");
        String clusterId = root.getFileName().toString();
        try {
            Duration duration = Duration.ofSeconds(Long.parseLong(arguments[1]));
            new StorageBenchmark().runNodes(root, clusterId, duration, Long.parseLong(arguments[2]) << 20);
        } finally {
            deleteDirectory(root);
            deleteDirectory(StorageConfig.getDefaultWitnessDirectory(clusterId));
        }
    }

    private void runNodes(Path root, String clusterId, Duration duration, long snapshotBytes)
            throws InterruptedException {
        Path witnessDirectory = StorageConfig.getDefaultWitnessDirectory(clusterId);
        List<Node> nodes = new ArrayList<>();
        for (int id = 1; id <= NODE_COUNT; id++) {
            nodes.add(new Node(
                    new StorageConfig(
                            root.resolve("node-" + id),
                            witnessDirectory,
                            clusterId,
                            id,
                            new ClusterParameters(5, 64, "0-16383"),
                            StorageLimits.DEFAULT),
                    snapshotBytes));
        }
        Thread.sleep(JVM_WARM_UP);
        durableMicros.reset();
        Thread.sleep(duration.dividedBy(3));
        System.out.printf("prewriting durable_us p99=%d | ", durableMicros.getValueAtPercentile(99));
        syncMicros.reset();
        durableMicros.reset();
        long startCpuNanos = nodes.stream().mapToLong(Node::getWalCpuNanos).sum();
        Thread.sleep(duration.multipliedBy(2).dividedBy(3));
        long cpuNanos = nodes.stream().mapToLong(Node::getWalCpuNanos).sum() - startCpuNanos;
        System.out.printf(
                "syncs=%d cpu_us/sync=%d | sync_us %s | durable_us %s | snapshot_ms p50=%d%n",
                syncMicros.getTotalCount(),
                cpuNanos / 1000 / syncMicros.getTotalCount(),
                formatPercentiles(syncMicros),
                formatPercentiles(durableMicros),
                snapshotMillis.getValueAtPercentile(50));
        nodes.forEach(Node::close);
    }

    private static String formatPercentiles(Histogram histogram) {
        return "p50=%d p99=%d p99.9=%d max=%d"
                .formatted(
                        histogram.getValueAtPercentile(50),
                        histogram.getValueAtPercentile(99),
                        histogram.getValueAtPercentile(99.9),
                        histogram.getMaxValue());
    }

    private static void deleteDirectory(Path directory) throws IOException {
        try (Stream<Path> paths = Files.walk(directory)) {
            for (Path path : paths.toList().reversed()) {
                Files.delete(path);
            }
        }
    }

    /** One node's storage and threads. Sync id n covers the n-th append, whose latency counts from its due time. */
    private final class Node implements StorageListener {
        private final ScheduledExecutorService replica = Executors.newSingleThreadScheduledExecutor();
        private final ExecutorService wal = Executors.newSingleThreadExecutor();
        private final ExecutorService housekeeping = Executors.newSingleThreadExecutor();
        private final ExecutorService snapshot = Executors.newSingleThreadExecutor();
        private final NodeStorage storage;
        private final Future<?> appendTimer;
        private final int nodeId;
        private final long startNanos;
        private long appendCount;
        private long durableCount;
        private boolean snapshotRunning;

        Node(StorageConfig config, long snapshotBytes) {
            nodeId = config.nodeId();
            Disk disk = new LocalDisk();
            NodeStorage.format(disk, config);
            StorageContext context =
                    new StorageContext(config, disk, new StorageExecutors(replica, wal, housekeeping, snapshot), this);
            storage = NodeStorage.open(context, new FormattedTarget(), new FixedSizeContent(snapshotBytes), nodeId);
            storage.getWal().startFlushing(this::onDurable);
            startNanos = System.nanoTime();
            appendTimer =
                    replica.scheduleAtFixedRate(this::appendEntries, 0, APPEND_INTERVAL_NANOS, TimeUnit.NANOSECONDS);
        }

        @Override
        public void onFatalError(StorageException error) {
            throw error;
        }

        @Override
        public void onWalSynced(int byteCount, long durationNanos) {
            syncMicros.recordValue(durationNanos / 1000);
        }

        long getWalCpuNanos() {
            return CompletableFuture.supplyAsync(ManagementFactory.getThreadMXBean()::getCurrentThreadCpuTime, wal)
                    .join();
        }

        void close() {
            appendTimer.cancel(false);
            List.of(replica, wal, housekeeping, snapshot).forEach(ExecutorService::close);
            storage.close();
        }

        private void appendEntries() {
            Position previous = new Position(Layer.LEGACY, 1, appendCount * ENTRIES.entryCount());
            storage.getWal().appendEntries(previous, previous.index(), ENTRIES);
            storage.getWal().requestSync(++appendCount);
            long turnOffset = (nodeId - 1L) * SNAPSHOT_TURN_APPEND_COUNT;
            if (appendCount % (NODE_COUNT * SNAPSHOT_TURN_APPEND_COUNT) == turnOffset && !snapshotRunning) {
                createSnapshot(previous);
            }
        }

        private void createSnapshot(Position position) {
            snapshotRunning = true;
            long snapshotStartNanos = System.nanoTime();
            storage.getSnapshots()
                    .createSnapshot(
                            new SnapshotMetadata(position, 0, false, null, false),
                            /* full= */ true,
                            created -> {
                                snapshotRunning = false;
                                snapshotMillis.recordValue((System.nanoTime() - snapshotStartNanos) / 1_000_000);
                                storage.getWal().releasePrefix(storage.getWal().createMark(), position.index(), 0);
                            });
        }

        private void onDurable(long syncId) {
            long elapsedNanos = System.nanoTime() - startNanos;
            for (; durableCount < syncId; durableCount++) {
                durableMicros.recordValue((elapsedNanos - durableCount * APPEND_INTERVAL_NANOS) / 1000);
            }
        }
    }

    /** The recovery target for a directory that was just formatted. */
    private static final class FormattedTarget implements RecoveryTarget {
        @Override
        public WalRecordSink getRecordSink() {
            return new RecoveredState(LogLimits.DEFAULT, ByteBuffer::allocateDirect);
        }

        @Override
        public boolean attachSnapshot(SnapshotDescriptor latest) {
            return true;
        }

        @Override
        public void discardState() {
            throw new IllegalStateException("a formatted directory is damaged");
        }

        @Override
        public HardState lowerStatus(DiskStatus detected) {
            return HardState.INITIAL;
        }
    }

    /** Yields snapshots of equal parts with arbitrary bytes, none of them retained. */
    private static final class FixedSizeContent implements SnapshotContent, SnapshotContent.Capture {
        private static final int PART_COUNT = 8;

        private final long partBytes;
        private long partOffset;

        FixedSizeContent(long snapshotBytes) {
            partBytes = snapshotBytes / PART_COUNT;
        }

        @Override
        public Capture beginCapture(boolean full) {
            return this;
        }

        @Override
        public Restore beginRestore(SnapshotDescriptor snapshot) {
            throw new IllegalStateException("a formatted directory has no snapshot");
        }

        @Override
        public List<Part> getParts() {
            return LongStream.range(0, PART_COUNT)
                    .mapToObj(id -> new Part(id, false))
                    .toList();
        }

        @Override
        public int read(ByteBuffer target) {
            int byteCount = (int) Math.min(target.remaining(), partBytes - partOffset);
            target.position(target.position() + byteCount);
            partOffset = byteCount == 0 ? 0 : partOffset + byteCount;
            return byteCount == 0 ? -1 : byteCount;
        }

        @Override
        public void commit() {}

        @Override
        public void abort() {}
    }
}
