package io.relaymem.engine.benchmark;

import static org.assertj.core.api.Assertions.assertThat;

import io.relaymem.engine.EngineStatistics;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Bounds the memory of an engine of 50 MB, and the bytes that one step allocates or frees, which stand for its time. */
final class ScaleTest {
    /** The unused part of the newest chunk of each allocator. */
    private static final long FIXED_BYTES = 5 << 20;

    private static final long MAX_STEP_BYTES = 400 << 10;

    private long maxStepBytes;
    private long maxReservedBytes;

    @AutoClose
    private ScaleWorkload workload;

    @ParameterizedTest(name = "{0} namespaces of {1} memories")
    @CsvSource({"12000, 8, 1.25", "3, 32000, 1.4"})
    void boundsMemoryAndStepsThroughChurn(int namespaceCount, int memoryCount, double maxRatio) {
        workload = new ScaleWorkload(namespaceCount, memoryCount, this::observeStep);
        workload.loadMemories();
        long logicalBytes = workload.getStatistics().logicalBytes();
        workload.replaceMemories();
        workload.writeSnapshot();
        workload.expireMemories();
        workload.replaceHalfByLargeMemories();
        workload.forgetNamespaces();

        assertThat(maxReservedBytes).isBetween(logicalBytes, (long) (maxRatio * logicalBytes) + FIXED_BYTES);
        assertThat(maxStepBytes).isLessThan(MAX_STEP_BYTES);
        assertThat(workload.getStatistics().offHeapBytes())
                .isLessThan(workload.getStatistics().requestIdBytes() * 5 / 4 + logicalBytes / 32);
    }

    private void observeStep(Runnable step) {
        long previousBytes = workload.getStatistics().offHeapBytes();
        step.run();
        EngineStatistics statistics = workload.getStatistics();
        maxStepBytes = Math.max(maxStepBytes, Math.abs(statistics.offHeapBytes() - previousBytes));
        maxReservedBytes = Math.max(maxReservedBytes, workload.getReservedBytes() - statistics.requestIdBytes());
    }
}
