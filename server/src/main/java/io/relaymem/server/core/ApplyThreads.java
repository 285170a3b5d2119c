package io.relaymem.server.core;

import io.relaymem.engine.MemoryEngine;
import java.util.List;
import java.util.concurrent.Executor;
import java.util.function.LongConsumer;

/**
 * Where a node applies entries.
 *
 * @param executors one for each thread; without any, the replica's thread applies, which saves the wake-ups
 * @param stepBytes the budget of one step, see {@link MemoryEngine#runApplyStep}
 * @param stepsPerTask how many steps an executor's task runs before it lets the replica's thread collect their results
 * @param maxInlineBytes the pending size up to which the replica's thread applies, in short slices, instead of waking them
 * @param progressListener receives the last submitted index after each step, on the step's thread
 */
public record ApplyThreads(
        List<? extends Executor> executors,
        int stepBytes,
        int stepsPerTask,
        int maxInlineBytes,
        LongConsumer progressListener) {
    /**
     * About 400 writes, which is one batch of a busy leader. Each further runnable thread preempts a client loop, and the loops
     * that wait for a write apply too (journal/applying-beside-recalls.md).
     */
    private static final int DEFAULT_MAX_INLINE_BYTES = 256 << 10;

    /** About 0.5 ms. Each task wakes the replica's thread, and one that leaves work wakes another apply thread. */
    private static final int DEFAULT_STEPS_PER_TASK = 4;

    public static final ApplyThreads NONE = of(List.of(), _ -> {});

    public static ApplyThreads of(List<? extends Executor> executors, LongConsumer progressListener) {
        return new ApplyThreads(
                executors, MemoryEngine.STEP_BYTES, DEFAULT_STEPS_PER_TASK, DEFAULT_MAX_INLINE_BYTES, progressListener);
    }
}
