package io.relaymem.server.core;

import io.relaymem.consensus.port.Clock;
import io.relaymem.engine.MemoryEngine;
import io.relaymem.engine.store.EngineState;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.Executor;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.LongConsumer;
import java.util.stream.IntStream;

/** Runs the engine's apply steps on the {@link ApplyThreads}, and frees garbage there while no entry can be applied. */
final class ApplyWorkers {
    /** Under load, something expires in every millisecond, and a wake-up costs more than freeing it. The writes free most. */
    private static final long GARBAGE_INTERVAL_NANOS = 20_000_000;

    /** A batch is one step whatever its size, so a larger command could block an event loop for milliseconds. */
    static final int MAX_CALLER_COMMAND_BYTES = 8 << 10;

    private final MemoryEngine engine;
    private final Clock clock;
    private final int stepBytes;
    private final int stepsPerTask;
    private final LongConsumer progressListener;
    private final Executor replicaExecutor;
    private final List<Worker> workers;
    private final AtomicBoolean isPollRequested = new AtomicBoolean();
    private long nextGarbageNanos;
    private volatile long lastLargeWriteIndex;
    private volatile long submittedIndex;

    ApplyWorkers(MemoryEngine engine, Clock clock, ApplyThreads threads, Executor replicaExecutor) {
        this.engine = engine;
        this.clock = clock;
        this.nextGarbageNanos = clock.getMonotonicNanos();
        this.stepBytes = threads.stepBytes();
        this.stepsPerTask = threads.stepsPerTask();
        this.progressListener = threads.progressListener();
        this.replicaExecutor = replicaExecutor;
        this.workers = IntStream.range(0, threads.executors().size())
                .mapToObj(index -> new Worker(threads.executors().get(index), new SplittableRandom(index)))
                .toList();
    }

    /** Runs on the replica's thread, after it has submitted entries. It wakes no worker for what the active ones soon finish. */
    void startWork() {
        long activeTaskBytes = (long) countActiveWorkers() * stepsPerTask * stepBytes;
        if (engine.getPendingBytes() > activeTaskBytes && engine.countRunnablePartitions() > 0) {
            startIdleWorker();
        } else if (engine.getPendingBytes() == 0
                && engine.hasGarbage()
                && clock.getMonotonicNanos() - nextGarbageNanos >= 0) {
            nextGarbageNanos = clock.getMonotonicNanos() + GARBAGE_INTERVAL_NANOS;
            var _ = workers.getFirst().tryStart();
        }
    }

    /** Runs on the replica's thread, before it submits a command of {@code byteCount}. */
    void recordWrite(long index, int byteCount) {
        if (byteCount > MAX_CALLER_COMMAND_BYTES) {
            lastLargeWriteIndex = index;
        }
    }

    /** Runs one step on the calling thread, which may be any, unless a large write is pending. Returns whether it did. */
    boolean runStepOnCaller(int firstPartition) {
        if (hasLargeWrite() || !runStep(firstPartition)) {
            return false;
        }
        // A thread that found the remaining partitions taken has stopped, and the caller need not return.
        if (engine.countRunnablePartitions() == 0 || areAllIdle()) {
            requestPoll();
        }
        return true;
    }

    boolean hasLargeWrite() {
        return engine.getAppliedIndex() < lastLargeWriteIndex;
    }

    /** Runs on the replica's thread, after it has submitted entries. */
    void publishSubmittedIndex() {
        if (submittedIndex != engine.getSubmittedIndex()) {
            submittedIndex = engine.getSubmittedIndex();
            reportProgress();
        }
    }

    void reportProgress() {
        progressListener.accept(submittedIndex);
    }

    private boolean runStep(int firstPartition) {
        boolean hasApplied = engine.runApplyStep(firstPartition, stepBytes);
        if (hasApplied) {
            reportProgress();
        }
        return hasApplied;
    }

    boolean areAllIdle() {
        return countActiveWorkers() == 0;
    }

    private int countActiveWorkers() {
        int count = 0;
        for (Worker worker : workers) {
            count += worker.isActive.get() ? 1 : 0;
        }
        return count;
    }

    private void startIdleWorker() {
        for (Worker worker : workers) {
            if (worker.tryStart()) {
                return;
            }
        }
    }

    /** The host polls the replica after each task of its executor. */
    private void requestPoll() {
        if (!isPollRequested.getAndSet(true)) {
            replicaExecutor.execute(() -> isPollRequested.set(false));
        }
    }

    private final class Worker implements Runnable {
        private final Executor executor;

        /** Selects where a step starts, so that all partitions get equal turns and workers rarely collide. */
        private final SplittableRandom random;

        private final AtomicBoolean isActive = new AtomicBoolean();

        Worker(Executor executor, SplittableRandom random) {
            this.executor = executor;
            this.random = random;
        }

        boolean tryStart() {
            if (isActive.get() || !isActive.compareAndSet(false, true)) {
                return false;
            }
            executor.execute(this);
            return true;
        }

        @Override
        public void run() {
            if (runSteps()) {
                requestPoll();
            } else if (equals(workers.getFirst()) && engine.freeGarbage()) {
                executor.execute(this);
                return;
            }
            // The check follows the store, so that entries submitted meanwhile find this worker idle or are seen here.
            isActive.set(false);
            int runnableCount = engine.countRunnablePartitions();
            if (runnableCount > 0
                    && tryStart()
                    && runnableCount > 1) { // One task did not suffice, which repays the wake-up of a further worker.
                startIdleWorker();
            }
        }

        /** Returns whether there was work. */
        private boolean runSteps() {
            int firstPartition = random.nextInt(EngineState.PARTITION_COUNT);
            int stepCount = 0;
            while (stepCount < stepsPerTask && runStep(firstPartition)) {
                stepCount++;
            }
            return stepCount > 0;
        }
    }
}
