package io.relaymem.consensus.numbering;

import java.util.random.RandomGenerator;

/**
 * Chooses where a restored cluster's numbering continues. The lost history is unknown, and includes any earlier restore,
 * so the wall clock orders them: each millisecond since 2020 is a tick that reserves one epoch and {@link
 * #INDEXES_PER_TICK} indexes. A history that uses fewer on average stays below the start of every later restore.
 */
public final class RestoreJumps {
    /** Two million entries per second, ten times the highest measured write rate. */
    private static final long INDEXES_PER_TICK = 2_000;

    private static final long FIRST_TICK_MS = 1_577_836_800_000L;
    private static final long TICK_LIMIT = IndexJump.LIMIT / INDEXES_PER_TICK;

    /** Separates two restores at equal clock readings. Shorter than a restore, so that it does not reorder two. */
    private static final long RANDOM_TICK_COUNT = 500;

    /** Without a usable clock, the jump covers one to five of this many parts of the unused ticks. */
    private static final long UNUSED_TICK_PARTS = 512;

    private RestoreJumps() {}

    /** Returns the jump after a backup whose last entry has the given client index, client epoch and timestamp. */
    public static IndexJump chooseJump(
            long backupIndex, long backupEpoch, long backupTimeMs, long wallClockMs, RandomGenerator random) {
        long startMs = Math.max(backupTimeMs, FIRST_TICK_MS);
        long usedTick = Math.max(backupIndex / INDEXES_PER_TICK, backupEpoch);
        long backupTick = Math.max(usedTick, Math.min(startMs - FIRST_TICK_MS, TICK_LIMIT / 2));
        long elapsedMs = wallClockMs - startMs;
        boolean isClockPlausible = elapsedMs > 0 && backupTick + elapsedMs < TICK_LIMIT / 2;
        long partTicks = (TICK_LIMIT - backupTick) / UNUSED_TICK_PARTS;
        long firstTick = backupTick + (isClockPlausible ? elapsedMs : partTicks);
        long randomTickCount = isClockPlausible ? RANDOM_TICK_COUNT : 4 * partTicks;
        long index = firstTick * INDEXES_PER_TICK + random.nextLong(randomTickCount * INDEXES_PER_TICK + 1);
        return new IndexJump(index, index / INDEXES_PER_TICK);
    }
}
