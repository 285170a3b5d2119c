package io.relaymem.server.config;

/** Chooses the number of event loops of a node whose configuration has none. See journal/one-host-removals.md. */
public final class LoopSizing {
    /** The system property with a node's share of the CPUs, if it runs on the same CPUs as other nodes. */
    public static final String CPU_SHARE_PROPERTY = "relaymem.cpuShare";

    /** With fewer CPUs, a loop on each one serves a third more requests. */
    private static final int MIN_CPUS_FOR_SPARE_CPU = 3;

    /** Each further loop makes the batches of the others smaller. */
    private static final int MAX_DEFAULT_LOOP_COUNT = 8;

    /** The count for the CPUs that this process's affinity and cgroup allowed at its start; they can change later. */
    public static final int PROCESS_LOOP_COUNT = chooseLoopCount(
            Integer.getInteger(CPU_SHARE_PROPERTY, Runtime.getRuntime().availableProcessors()));

    private LoopSizing() {}

    /** Leaves one of {@code cpuCount} CPUs to the WAL, snapshots and the compiler. */
    public static int chooseLoopCount(int cpuCount) {
        return cpuCount < MIN_CPUS_FOR_SPARE_CPU
                ? Math.max(1, cpuCount)
                : Math.min(cpuCount - 1, MAX_DEFAULT_LOOP_COUNT);
    }
}
