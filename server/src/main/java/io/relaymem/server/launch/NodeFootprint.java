package io.relaymem.server.launch;

import com.sun.management.OperatingSystemMXBean;
import io.relaymem.config.LoopSizing;
import java.lang.management.ManagementFactory;
import java.util.List;
import java.util.regex.Pattern;
import java.util.stream.Stream;

/** Sizes the JVM of a node by its CPUs and memory. See journal/fleet-scale.md and journal/threads.md. */
public final class NodeFootprint {
    private static final int MIN_YOUNG_GENERATION_MIB = 4;
    private static final int DEFAULT_YOUNG_GENERATION_MIB = 64;
    private static final int DEFAULT_OLD_GENERATION_MIB = 96;

    /** The young generation grows with the event loops, which a collection stops all at once. */
    private static final int MAX_YOUNG_GENERATION_FACTOR = 4;

    private static final int MAX_MEMORY_PER_YOUNG_BYTE = 32;

    /** Twice the objects that a node keeps for ever, so that it starts without a full collection. */
    private static final int MIN_OLD_GENERATION_MIB = 32;

    private static final int MACHINE_MEMORY_PER_YOUNG_BYTE = 16;
    private static final int MIN_HEAP_LIMIT_MIB = 256;
    private static final int MAX_HEAP_LIMIT_MIB = 1_024;
    private static final Pattern HEAP_OPTION = Pattern.compile("-Xm[nsx].*|-XX:(Initial|Min|Max)?(Heap|New)Size=.*");

    private NodeFootprint() {}

    /** Prints the heap options of a node that has this process's CPUs and memory, for {@code relaymem node}. */
    public static void main(String[] userOptions) {
        listHeapOptions(LoopSizing.PROCESS_LOOP_COUNT, readMemoryMib(), List.of(userOptions))
                .forEach(System.out::println);
    }

    /** Returns the memory of the machine, or the limit of this process's cgroup. */
    public static long readMemoryMib() {
        return ((OperatingSystemMXBean) ManagementFactory.getOperatingSystemMXBean()).getTotalMemorySize() >> 20;
    }

    /** Returns no option if {@code userOptions} size the heap, because the JVM refuses sizes that contradict. */
    public static List<String> listHeapOptions(int loopCount, long memoryMib, List<String> userOptions) {
        if (userOptions.stream().anyMatch(HEAP_OPTION.asMatchPredicate())) {
            return List.of();
        }
        int youngMib = Math.clamp(
                memoryMib / MACHINE_MEMORY_PER_YOUNG_BYTE,
                DEFAULT_YOUNG_GENERATION_MIB,
                DEFAULT_YOUNG_GENERATION_MIB * Math.min(loopCount, MAX_YOUNG_GENERATION_FACTOR));
        int limitMib = Math.clamp(memoryMib / 2, MIN_HEAP_LIMIT_MIB, MAX_HEAP_LIMIT_MIB);
        List<String> sizeOptions = formatHeapOptions(youngMib, DEFAULT_OLD_GENERATION_MIB, limitMib);
        // In a virtual machine, the first access to a huge page can take 5 ms, which would extend a collection's pause.
        // Smaller nodes save the resident memory instead.
        return youngMib < DEFAULT_YOUNG_GENERATION_MIB * MAX_YOUNG_GENERATION_FACTOR
                ? sizeOptions
                : Stream.concat(sizeOptions.stream(), Stream.of("-XX:+AlwaysPreTouch"))
                        .toList();
    }

    /** Returns the options for a node of a local fleet that has more nodes than the machine has cores. */
    public static List<String> listSharedCoreOptions(long maxMemoryBytes) {
        int youngMib = Math.clamp(
                (maxMemoryBytes >> 20) / MAX_MEMORY_PER_YOUNG_BYTE,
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
        return Stream.concat(
                        formatHeapOptions(youngMib, MIN_OLD_GENERATION_MIB, MAX_HEAP_LIMIT_MIB).stream(),
                        sharedCoreOptions.stream())
                .toList();
    }

    private static List<String> formatHeapOptions(int youngMib, int initialOldMib, int limitMib) {
        return List.of("-Xmn" + youngMib + "m", "-Xms" + (youngMib + initialOldMib) + "m", "-Xmx" + limitMib + "m");
    }
}
