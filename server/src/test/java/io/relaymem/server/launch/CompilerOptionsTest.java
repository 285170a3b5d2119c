package io.relaymem.server.launch;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

final class CompilerOptionsTest {
    @ParameterizedTest
    @CsvSource({"5, 1, 20000, 0.005", "5, 2, 20000, 0.005"})
    void optimizationIsDelayedExceptForTheVectorKernels(
            int nodeCount, int cpuCount, int threshold, String kernelScale) {
        assertThat(CompilerOptions.listOverrides(nodeCount, cpuCount))
                .contains(
                        "-XX:Tier4InvocationThreshold=" + threshold,
                        "-XX:CompileCommand=CompileThresholdScaling,io.relaymem.engine.vector.SimdKernels::compute*,"
                                + kernelScale);
    }

    @Test
    void nodesWithACpuEachKeepTheDefaults() {
        assertThat(CompilerOptions.listOverrides(5, 5)).isEmpty();
        assertThat(CompilerOptions.listOverrides(1, 1)).isEmpty();
    }
}
