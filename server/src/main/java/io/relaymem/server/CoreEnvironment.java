package io.relaymem.server;

import io.relaymem.api.cluster.SnapshotLimits;
import io.relaymem.config.NodeConfig;
import io.relaymem.config.NodeSettings;
import io.relaymem.consensus.config.LogLimits;
import io.relaymem.consensus.config.ReplicaConfig;
import io.relaymem.consensus.config.Timeouts;
import io.relaymem.consensus.port.ReplicaListener;
import io.relaymem.consensus.port.Transport;
import io.relaymem.engine.EngineOptions;
import io.relaymem.server.clock.SystemClock;
import io.relaymem.server.config.NodeGenerations;
import io.relaymem.server.config.StorageConfigs;
import io.relaymem.server.core.ApplyThreads;
import io.relaymem.server.core.NodeCore;
import io.relaymem.server.core.NodeCoreConfig;
import io.relaymem.server.core.NodePorts;
import io.relaymem.server.core.StateMachineHook;
import io.relaymem.server.loop.BufferPreallocator;
import io.relaymem.server.loop.IoLoop;
import io.relaymem.server.loop.TimeSlice;
import io.relaymem.server.loop.WorkerPool;
import io.relaymem.server.status.EventCounters;
import io.relaymem.storage.StorageException;
import io.relaymem.storage.StorageExecutors;
import io.relaymem.storage.StorageListener;
import io.relaymem.storage.file.LocalDisk;
import java.security.SecureRandom;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.function.LongConsumer;
import java.util.random.RandomGenerator;
import java.util.stream.IntStream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The clock, disk, threads and listeners that a {@link NodeCore} has in a real process. */
final class CoreEnvironment implements ReplicaListener, StorageListener {
    private static final Logger LOGGER = LoggerFactory.getLogger(CoreEnvironment.class);

    private final EventCounters events;
    private final Consumer<Throwable> fatalErrorHandler;
    private final WorkerPool walThread;
    private final WorkerPool housekeepingThread;
    private final WorkerPool snapshotThread;
    private final WorkerPool allocationThread;
    private final BufferPreallocator logBuffers;
    private final List<WorkerPool> applyThreads;
    private final ScheduledExecutorService witnessTimer = Executors.newSingleThreadScheduledExecutor(
            Thread.ofPlatform().name("witness").daemon().factory());
    private volatile String loadProgress = "opening the data directory";

    CoreEnvironment(int applyThreadCount, EventCounters events, Consumer<Throwable> fatalErrorHandler) {
        this.events = events;
        this.fatalErrorHandler = fatalErrorHandler;
        applyThreads = IntStream.range(0, applyThreadCount)
                .mapToObj(_ -> new WorkerPool("apply", 1, fatalErrorHandler))
                .toList();
        applyThreads.forEach(thread -> thread.execute(TimeSlice.EVENT_LOOP::applyToCurrentThread));
        walThread = new WorkerPool("wal", 1, fatalErrorHandler);
        walThread.execute(TimeSlice.COMMIT::applyToCurrentThread);
        housekeepingThread = new WorkerPool("housekeeping", 1, fatalErrorHandler);
        snapshotThread = new WorkerPool("snapshot", 1, fatalErrorHandler);
        allocationThread = new WorkerPool("allocation", 1, fatalErrorHandler);
        logBuffers = new BufferPreallocator(LogLimits.DEFAULT.chunkBytes(), allocationThread);
    }

    NodeCore openCore(NodeConfig config, IoLoop replicaLoop, Transport transport, LongConsumer progressListener) {
        StorageExecutors executors = new StorageExecutors(replicaLoop, walThread, housekeepingThread, snapshotThread);
        // The incarnation comes from this generator, so its seed must not depend on the clock.
        RandomGenerator random = new SplittableRandom(new SecureRandom().nextLong());
        SystemClock clock = new SystemClock(StorageConfigs.fromNodeConfig(config));
        NodeCore core = NodeCore.open(
                createCoreConfig(config),
                new NodePorts(
                        clock,
                        random,
                        transport,
                        new LocalDisk(),
                        logBuffers,
                        executors,
                        ApplyThreads.of(applyThreads, progressListener),
                        this,
                        this,
                        new StateMachineHook() {}));
        LOGGER.info(
                "The disk is {}: {}",
                core.getDiagnosis().detectedStatus(),
                core.getDiagnosis().detail());
        var _ = witnessTimer.scheduleWithFixedDelay(core::restoreWitness, 1, 1, TimeUnit.SECONDS);
        var _ = witnessTimer.scheduleWithFixedDelay(clock.getAnchorStore()::restoreFile, 1, 1, TimeUnit.SECONDS);
        return core;
    }

    String getLoadProgress() {
        return loadProgress;
    }

    /** Returns whether all threads stopped in time. */
    boolean stop() {
        witnessTimer.shutdown();
        return applyThreads.stream().allMatch(WorkerPool::stop)
                && walThread.stop()
                && snapshotThread.stop()
                && housekeepingThread.stop()
                && allocationThread.stop();
    }

    /** Requires that {@link #stop} has succeeded, and that the core is closed. */
    void freeLogBuffers() {
        logBuffers.close();
    }

    @Override
    public void onEvent(Event event, String detail) {
        events.countEvent(event);
        switch (event) {
            case DISK_SUPERSEDED, HISTORY_CONFLICT, ORIGIN_CONFLICT, DIVERGED, QUARANTINE_STARTED ->
                LOGGER.warn("{} {}", event, detail);
            default -> LOGGER.info("{} {}", event, detail);
        }
    }

    @Override
    public void onFatalError(StorageException error) {
        fatalErrorHandler.accept(error);
    }

    @Override
    public void onLoadProgress(String step, long doneBytes, long totalBytes) {
        loadProgress = "loading the " + step + ": " + doneBytes + " of " + totalBytes + " bytes";
    }

    @Override
    public void onWalSynced(int byteCount, long durationNanos) {
        events.countSync(durationNanos);
    }

    private static NodeCoreConfig createCoreConfig(NodeConfig config) {
        NodeSettings settings = config.settings();
        LogLimits limits = LogLimits.DEFAULT.withSnapshots(SnapshotLimits.DEFAULT.withSchedule(
                settings.snapshotMinBytes(), settings.snapshotIntervalMs(), settings.compactionIntervalMs()));
        return new NodeCoreConfig(
                new ReplicaConfig(
                        config.nodeId(),
                        config.countInitialNodes(),
                        Timeouts.createDefault(settings.leaseMs()),
                        limits),
                NodeGenerations.collectGenerations(config.nodes()),
                StorageConfigs.fromNodeConfig(config),
                EngineOptions.of(settings.dimension(), settings.maxMemoryBytes())
                        .withVectorType(NodeSettings.parseVectorType(settings.vectorType()))
                        .withStaggeredRewrites(config.nodeId(), config.nodes().size()));
    }
}
