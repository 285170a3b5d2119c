package io.relaymem.config;

/** Chooses the number of event loops of a node whose configuration has none. See journal/loop-balancing.md. */
public final class LoopSizing {
    /** The system property with a node's share of the CPUs, if it runs on the same CPUs as other nodes. */
    public static final String CPU_SHARE_PROPERTY = "relaymem.cpuShare";

    /** With three loops, the first would serve no clients under load, so a third adds no capacity for them. */
    private static final int CPU_COUNT_WITH_SPARE_CPU = 3;

    /** Each further loop makes the batches of the others smaller. */
    private static final int MAX_DEFAULT_LOOP_COUNT = 8;

    /** The count for the CPUs that this process's affinity and cgroup allowed at its start; they can change later. */
    public static final int PROCESS_LOOP_COUNT = chooseLoopCount(
            Integer.getInteger(CPU_SHARE_PROPERTY, Runtime.getRuntime().availableProcessors()));

    private LoopSizing() {}

    /** A loop costs nothing until the load needs it. The replica's loop leaves part of its CPU to the WAL and to snapshots. */
    public static int chooseLoopCount(int cpuCount) {
        return cpuCount == CPU_COUNT_WITH_SPARE_CPU ? cpuCount - 1 : Math.clamp(cpuCount, 1, MAX_DEFAULT_LOOP_COUNT);
    }
}
