package io.relaymem.cluster;

import java.util.List;
import java.util.stream.Stream;

/** Sizes the JVM of a local node by its share of the machine. See journal/fleet-scale.md and journal/threads.md. */
final class NodeFootprint {
    private static final int MIN_YOUNG_GENERATION_MIB = 4;
    private static final int DEFAULT_YOUNG_GENERATION_MIB = 64;
    private static final int DEFAULT_OLD_GENERATION_MIB = 96;

    /** The young generation grows with the event loops, which a collection stops all at once. */
    private static final int MAX_YOUNG_GENERATION_FACTOR = 4;

    private static final int MAX_MEMORY_PER_YOUNG_BYTE = 32;

    /** Twice the objects that a node keeps for ever, so that it starts without a full collection. */
    private static final int MIN_OLD_GENERATION_MIB = 32;

    private NodeFootprint() {}

    /** Returns the options that replace the defaults, which suit a node with one event loop on a core of its own. */
    static List<String> listJvmOptions(ClusterOptions options, int coreCount) {
        FleetShare fleet = options.fleet();
        if (fleet == null || fleet.clusterCount() * options.nodeCount() <= coreCount) {
            return options.ioThreadCount() == 1
                    ? List.of()
                    : listHeapOptions(
                            DEFAULT_YOUNG_GENERATION_MIB
                                    * Math.min(options.ioThreadCount(), MAX_YOUNG_GENERATION_FACTOR),
                            DEFAULT_OLD_GENERATION_MIB);
        }
        int youngMib = Math.clamp(
                (options.maxMemoryBytes() >> 20) / MAX_MEMORY_PER_YOUNG_BYTE,
                MIN_YOUNG_GENERATION_MIB,
                DEFAULT_YOUNG_GENERATION_MIB);
        List<String> sharedCoreOptions = List.of(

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
        return Stream.concat(listHeapOptions(youngMib, MIN_OLD_GENERATION_MIB).stream(), sharedCoreOptions.stream())
                .toList();
    }

    private static List<String> listHeapOptions(int youngMib, int initialOldMib) {
        return List.of("-Xmn" + youngMib + "m", "-Xms" + (youngMib + initialOldMib) + "m");
    }
}
