package io.relaymem.engine.snapshot;

import io.relaymem.engine.format.Buffers;
import io.relaymem.engine.store.EngineState;
import java.nio.ByteBuffer;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;
import java.util.stream.IntStream;

/** Distributes the frames over threads, each of which is the writer of some of the state's partitions. */
final class ParallelMemoryLoader implements MemoryLoader {
    /** Each batch can cost the distributing thread a system call to wake the worker's. */
    private static final int BATCH_BYTES = 256 << 10;

    /** Enough for several typical namespaces, so that a run of them in one worker does not idle the others. */
    private static final int MAX_PENDING_BATCHES = 12;

    private final List<Worker> workers;
    private Worker current;

    ParallelMemoryLoader(EngineState target, int workerCount) {
        this.workers = IntStream.range(0, workerCount)
                .mapToObj(index ->
                        new Worker(new PrefetchingMemoryLoader(target, partition -> partition % workerCount == index)))
                .toList();
        this.current = workers.getFirst();
    }

    @Override
    public void loadFrame(FrameType type, ByteBuffer payload) {
        if (type == FrameType.NAMESPACE) {
            int partition = EngineState.computePartition(Buffers.readArray(payload.duplicate(), payload.remaining()));
            current = workers.get(partition % workers.size());
        }
        if (type == FrameType.NAMESPACE || type == FrameType.RECORD || type == FrameType.EXPIRY) {
            current.addFrame(type, payload);
        } else {

            workers.forEach(worker -> worker.addFrame(type, payload));
        }
    }

    @Override
    public void finishLoading() {
        workers.forEach(Worker::submitBatch);
        for (Worker worker : workers) {
            worker.tasks.waitForTasks(0);
            worker.tasks.close();
            worker.loader.finishLoading();
        }
    }

    @Override
    public void cancelLoading() {
        for (Worker worker : workers) {
            worker.tasks.close();
        }
    }

    /** One thread, and the frames that await it. */
    private static final class Worker {

        private final MemoryLoader loader;
        private final TaskSequence tasks = new TaskSequence();

        /** Reused in rotation. The last is being filled, and the others may be pending. */
        private final Deque<FrameQueue> batches = new ArrayDeque<>(List.of(new FrameQueue()));

        Worker(MemoryLoader loader) {
            this.loader = loader;
        }

        void addFrame(FrameType type, ByteBuffer payload) {
            if (batches.getLast().getByteCount() + FrameType.HEADER_BYTES + payload.remaining() > BATCH_BYTES) {
                submitBatch();
            }
            batches.getLast().addFrame(type, payload);
        }

        void submitBatch() {
            FrameQueue batch = batches.getLast();
            tasks.submitTask(() -> {
                batch.drainFrames(loader::loadFrame);
                loader.releaseFrames();
            });
            tasks.waitForTasks(MAX_PENDING_BATCHES);
            batches.addLast(batches.size() > MAX_PENDING_BATCHES ? batches.removeFirst() : new FrameQueue(BATCH_BYTES));
        }
    }
}
