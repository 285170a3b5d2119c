package io.relaymem.cluster;

import java.util.List;

/** Sizes the JVM of a node in a local fleet by its share of the machine. See journal/fleet-scale.md. */
final class NodeFootprint {
    private static final int MIN_YOUNG_GENERATION_MIB = 4;
    private static final int MAX_YOUNG_GENERATION_MIB = 64;
    private static final int MAX_MEMORY_PER_YOUNG_BYTE = 32;

    /** Twice the objects that a node keeps for ever, so that it starts without a full collection. */
    private static final int INITIAL_OLD_GENERATION_MIB = 32;

    private NodeFootprint() {}

    /** Returns the options that replace the defaults, which suit a node with at least one core of its own. */
    static List<String> listJvmOptions(ClusterOptions options, int coreCount) {
        FleetShare fleet = options.fleet();
        if (fleet == null || fleet.clusterCount() * options.nodeCount() <= coreCount) {
            return List.of();
        }
        int youngMib = Math.clamp(
                (options.maxMemoryBytes() >> 20) / MAX_MEMORY_PER_YOUNG_BYTE,
                MIN_YOUNG_GENERATION_MIB,
                MAX_YOUNG_GENERATION_MIB);
        return List.of(
                "-Xmn" + youngMib + "m",
                "-Xms" + (youngMib + INITIAL_OLD_GENERATION_MIB) + "m",
                // Thread pools and Netty's buffer arenas are sized by this count.
                "-XX:ActiveProcessorCount=1",
                "-XX:-UseTransparentHugePages",
                // Returns the compiler's scratch memory to the kernel.
                "-XX:TrimNativeHeapInterval=5000",
                // Every node compiles the same code. With unused branches pruned and less inlining, that takes half the
                // CPU.
                "-XX:PerMethodTrapLimit=100",
                "-XX:PerBytecodeTrapLimit=4",
                "-XX:FreqInlineSize=35",
                "-XX:InlineSmallCode=500");
    }
}
