package io.relaymem.server.core;

import io.relaymem.engine.MemoryEngine;
import java.util.List;
import java.util.concurrent.Executor;

/**
 * Where a node applies entries.
 *
 * @param executors one for each thread; without any, the replica's thread applies, which saves the wake-ups
 * @param stepBytes the budget of one task of an executor, see {@link MemoryEngine#runApplyStep}
 */
public record ApplyThreads(List<? extends Executor> executors, int stepBytes) {
    public static final ApplyThreads NONE = new ApplyThreads(List.of(), MemoryEngine.STEP_BYTES);
}
