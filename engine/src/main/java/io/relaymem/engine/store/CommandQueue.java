package io.relaymem.engine.store;

import io.relaymem.engine.format.Command;
import io.relaymem.engine.offheap.Prefetcher;
import java.nio.ByteBuffer;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;
import org.agrona.concurrent.UnsafeBuffer;
import org.jspecify.annotations.Nullable;

/**
 * Decodes commands ahead of their application, and loads the memory that they will access. A write has a chain of about
 * six dependent cache misses; running each {@link WritePrefetch.Stage} for all queued commands overlaps their chains.
 * Only the writer thread uses the queue.
 */
public final class CommandQueue {
    /** The lines of one stage of this many commands fit the {@link Prefetcher}, and those of all stages the L2 cache. */
    public static final int CAPACITY = 16;

    private static final WritePrefetch.Stage[] STAGES = WritePrefetch.Stage.values();

    private record QueuedCommand(
            ByteBuffer buffer, int offset, @Nullable Command command) {}

    private final EngineState state;
    private final Queue<QueuedCommand> commands = new ArrayDeque<>();
    private final List<WritePrefetch> pendingPrefetches = new ArrayList<>();
    private final Prefetcher prefetcher = new Prefetcher();

    CommandQueue(EngineState state) {
        this.state = state;
    }

    /** Queues a command, unless the queue is full. Its bytes must not change until it is taken. */
    public void addCommand(ByteBuffer buffer, int offset, int length) {
        if (commands.size() == CAPACITY) {
            return;
        }
        Command command = decodeCommand(buffer, offset, length);
        commands.add(new QueuedCommand(buffer, offset, command));
        if (command != null && !command.mutations().isEmpty() && !command.isForgetAll()) {
            pendingPrefetches.add(new WritePrefetch(state, command));
        }
    }

    /** Returns the decoded command, or null if it is malformed. If it is not the next one, the queue is discarded. */
    @SuppressWarnings("ReferenceEquality") // A command is identified by its location, not by the buffer's content.
    public @Nullable Command takeCommand(ByteBuffer buffer, int offset, int length) {
        if (!pendingPrefetches.isEmpty()) {
            runPrefetches();
        }
        QueuedCommand next = commands.poll();
        if (next != null && next.buffer == buffer && next.offset == offset) {
            return next.command;
        }
        commands.clear();
        return decodeCommand(buffer, offset, length);
    }

    private @Nullable Command decodeCommand(ByteBuffer buffer, int offset, int length) {
        return Command.decode(new UnsafeBuffer(buffer, offset, length), state.getDimension());
    }

    private void runPrefetches() {
        for (WritePrefetch.Stage stage : STAGES) {
            for (int i = 0; i < pendingPrefetches.size(); i++) {
                pendingPrefetches.get(i).runStage(stage, prefetcher);
            }
            prefetcher.loadLines();
        }
        pendingPrefetches.clear();
    }
}
