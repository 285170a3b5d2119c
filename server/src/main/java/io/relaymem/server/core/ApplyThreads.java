package io.relaymem.server.core;

import io.relaymem.engine.MemoryEngine;
import java.util.List;
import java.util.concurrent.Executor;

/**
 * Where a node applies entries.
 *
 * @param executors one for each thread; without any, the replica's thread applies, which saves the wake-ups
 * @param stepBytes the budget of one task of an executor, see {@link MemoryEngine#runApplyStep}
 * @param maxInlineBytes the pending size up to which the replica's thread applies for one time slice before it wakes them
 */
public record ApplyThreads(List<? extends Executor> executors, int stepBytes, int maxInlineBytes) {
    /** About 1 ms of work. Handing off less costs more CPU than it saves (journal/parallel-apply.md). */
    private static final int DEFAULT_MAX_INLINE_BYTES = 192 << 10;

    public static final ApplyThreads NONE = of(List.of());

    public static ApplyThreads of(List<? extends Executor> executors) {
        return new ApplyThreads(executors, MemoryEngine.STEP_BYTES, DEFAULT_MAX_INLINE_BYTES);
    }
}
