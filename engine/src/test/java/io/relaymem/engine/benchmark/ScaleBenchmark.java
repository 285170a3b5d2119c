package io.relaymem.engine.benchmark;

import io.relaymem.engine.EngineStatistics;
import java.io.IOException;
import java.lang.management.ManagementFactory;
import java.lang.management.ThreadMXBean;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.LongSummaryStatistics;

/**
 * Measures the resident memory of one engine, and the CPU time of its writer's steps including page faults, through the
 * phases of a {@link ScaleWorkload}. It is a program, not a test. Arguments: namespace count, memories per namespace.
 */
final class ScaleBenchmark {
    private static final ThreadMXBean THREADS = ManagementFactory.getThreadMXBean();

    private final ScaleWorkload workload;
    private final long initialResidentBytes = readResidentBytes();
    private LongSummaryStatistics stepNanos = new LongSummaryStatistics();

    private ScaleBenchmark(int namespaceCount, int memoryCount) throws IOException {
        workload = new ScaleWorkload(namespaceCount, memoryCount, this::measureStep);
    }

    static void main(String[] args) throws IOException {
        System.out.println("Warm-up");
        new ScaleBenchmark(20, 2_000).runPhases();
        System.out.println("Measurement");
        new ScaleBenchmark(Integer.parseInt(args[0]), Integer.parseInt(args[1])).runPhases();
    }

    private void runPhases() throws IOException {
        try (workload) {
            runPhase("load", workload::loadMemories);
            runPhase("replace", workload::replaceMemories);
            runPhase("snapshot", workload::writeSnapshot);
            runPhase("expire", workload::expireMemories);
            runPhase("larger texts", workload::replaceHalfByLargeMemories);
            runPhase("forget-all", workload::forgetNamespaces);
        }
    }

    private void runPhase(String name, Runnable phase) throws IOException {
        stepNanos = new LongSummaryStatistics();
        phase.run();
        EngineStatistics statistics = workload.getStatistics();
        System.out.printf(
                "%-12s logical %d, request ids %d, in use %d, resident %d MB; step mean %.1f, max %d us%n",
                name,
                statistics.logicalBytes() / 1_000_000,
                statistics.requestIdBytes() / 1_000_000,
                statistics.offHeapBytes() / 1_000_000,
                (readResidentBytes() - initialResidentBytes) / 1_000_000,
                stepNanos.getAverage() / 1e3,
                stepNanos.getMax() / 1_000);
    }

    private void measureStep(Runnable step) {
        long startNanos = THREADS.getCurrentThreadCpuTime();
        step.run();
        stepNanos.accept(THREADS.getCurrentThreadCpuTime() - startNanos);
    }

    private static long readResidentBytes() throws IOException {
        return 4096
                * Long.parseLong(Files.readString(Path.of("/proc/self/statm")).split(" ", -1)[1]);
    }
}
