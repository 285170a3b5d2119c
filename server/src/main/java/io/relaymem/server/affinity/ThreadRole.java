package io.relaymem.server.affinity;

import java.util.Arrays;
import java.util.List;

/** How a thread is scheduled, by the start of its name. */
enum ThreadRole {
    /** Gets a CPU of its own while it is busy. */
    EVENT_LOOP(500_000, "replica", "io-", "generator"),
    /** Runs briefly on any CPU, and every write waits for it. */
    COMMIT(100_000, "wal"),
    /** Relieves a full event loop, so it avoids the CPUs of all loops. */
    OVERFLOW(700_000, "overflow"),
    /** Runs for long, and no request waits for it. It avoids the CPUs of event loops. */
    BACKGROUND(
            0,
            "C1 Compiler",
            "C2 Compiler",
            "snapshot",
            "housekeeping",
            "allocation",
            "engine-",
            "load",
            "warm-up",
            "ForkJoinPool.co",
            "ZWorker"),
    OTHER(0);

    /** The time slice, or 0 for the kernel's default. */
    final long sliceNanos;

    @SuppressWarnings("ImmutableEnumChecker") // List.of is immutable.
    private final List<String> namePrefixes;

    ThreadRole(long sliceNanos, String... namePrefixes) {
        this.sliceNanos = sliceNanos;
        this.namePrefixes = List.of(namePrefixes);
    }

    static ThreadRole fromName(String threadName) {
        return Arrays.stream(values())
                .filter(role -> role.namePrefixes.stream().anyMatch(threadName::startsWith))
                .findFirst()
                .orElse(OTHER);
    }
}
