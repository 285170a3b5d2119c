package io.relaymem.engine.snapshot;

import io.relaymem.api.HashSlots;
import io.relaymem.engine.format.Buffers;
import io.relaymem.engine.store.EngineState;
import java.nio.ByteBuffer;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;
import java.util.stream.Stream;

/**
 * Distributes the namespaces over partitions by their hash slots. Each partition builds its own state, with its
 * own allocators, so the threads share nothing. At the end the target takes over that memory without copying it.
 */
final class ParallelMemoryLoader implements MemoryLoader {
    /** Each batch can cost the distributing thread a system call to wake the partition's. */
    private static final int BATCH_BYTES = 256 << 10;

    /** Enough for several typical namespaces, so that a run of them in one partition does not idle the others. */
    private static final int MAX_PENDING_BATCHES = 12;

    private final EngineState target;
    private final List<Partition> partitions;
    private Partition current;

    ParallelMemoryLoader(EngineState target, int partitionCount) {
        this.target = target;
        this.partitions = Stream.generate(() -> new Partition(target.createEmptyCopy()))
                .limit(partitionCount)
                .toList();
        this.current = partitions.getFirst();
    }

    @Override
    public void loadFrame(FrameType type, ByteBuffer payload) {
        if (type == FrameType.NAMESPACE) {
            int slot = HashSlots.computeSlot(Buffers.readArray(payload.duplicate(), payload.remaining()));
            current = partitions.get(slot % partitions.size());
        }
        if (type == FrameType.NAMESPACE || type == FrameType.RECORD || type == FrameType.EXPIRY) {
            current.addFrame(type, payload);
        } else {
            // A deletion has no effect in the partitions that lack its namespace.
            partitions.forEach(partition -> partition.addFrame(type, payload));
        }
    }

    @Override
    public void finishLoading() {
        partitions.forEach(Partition::submitBatch);
        for (Partition partition : partitions) {
            partition.tasks.waitForTasks(0);
            partition.tasks.close();
            partition.loader.finishLoading();
            target.adoptMemories(partition.state);
        }
    }

    @Override
    public void cancelLoading() {
        for (Partition partition : partitions) {
            partition.tasks.close();
            partition.state.close();
        }
    }

    /** One share of the namespaces, and the frames that await loading into it. */
    private static final class Partition {
        private final EngineState state;
        private final MemoryLoader loader;
        private final TaskSequence tasks = new TaskSequence();

        /** Reused in rotation. The last is being filled, and the others may be pending. */
        private final Deque<FrameQueue> batches = new ArrayDeque<>(List.of(new FrameQueue()));

        Partition(EngineState state) {
            this.state = state;
            this.loader = new SerialMemoryLoader(state);
        }

        void addFrame(FrameType type, ByteBuffer payload) {
            if (batches.getLast().getByteCount() + FrameType.HEADER_BYTES + payload.remaining() > BATCH_BYTES) {
                submitBatch();
            }
            batches.getLast().addFrame(type, payload);
        }

        void submitBatch() {
            FrameQueue batch = batches.getLast();
            tasks.submitTask(() -> batch.drainFrames(loader::loadFrame));
            tasks.waitForTasks(MAX_PENDING_BATCHES);
            batches.addLast(batches.size() > MAX_PENDING_BATCHES ? batches.removeFirst() : new FrameQueue(BATCH_BYTES));
        }
    }
}
