package io.relaymem.server.core;

import io.relaymem.engine.MemoryEngine;
import java.util.List;
import java.util.concurrent.Executor;

/**
 * Where a node applies entries.
 *
 * @param executors one for each thread; without any, the replica's thread applies, which saves the wake-ups
 * @param stepBytes the budget of one step, see {@link MemoryEngine#runApplyStep}
 * @param stepsPerTask how many steps an executor's task runs before it lets the replica's thread collect their results
 * @param maxInlineBytes the pending size up to which the replica's thread applies for one time slice before it wakes them
 * @param stepListener runs after each step of another thread than the replica's, on that thread
 */
public record ApplyThreads(
        List<? extends Executor> executors,
        int stepBytes,
        int stepsPerTask,
        int maxInlineBytes,
        Runnable stepListener) {
    /**
     * About 50 writes, or 0.15 ms. Handing off less costs more CPU than it saves, and applying more delays the barriers and
     * reports of recalls (journal/apply-in-runs.md).
     */
    private static final int DEFAULT_MAX_INLINE_BYTES = 32 << 10;

    /** About 0.5 ms. Each task wakes the replica's thread, and one that leaves work wakes another apply thread. */
    private static final int DEFAULT_STEPS_PER_TASK = 4;

    public static final ApplyThreads NONE = of(List.of(), () -> {});

    public static ApplyThreads of(List<? extends Executor> executors, Runnable stepListener) {
        return new ApplyThreads(
                executors, MemoryEngine.STEP_BYTES, DEFAULT_STEPS_PER_TASK, DEFAULT_MAX_INLINE_BYTES, stepListener);
    }
}
