package io.relaymem.testrunner;

import static org.assertj.core.api.Assertions.assertThat;

import io.relaymem.cluster.process.CpuSet;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class ForkTest {
    @ParameterizedTest
    @CsvSource({"0-1, 2, 1", "4-11, 8, 2", "0-31, 32, 10", "0-127, 128, 12", "0-63, 2, 1"})
    void everyCpuBelongsToExactlyOneFork(String cpuList, int usableCpuCount, int expectedForkCount) {
        CpuSet cpus = CpuSet.parseList(cpuList);

        assertThat(Fork.divideCpus(cpus, usableCpuCount))
                .hasSize(expectedForkCount)
                .flatMap(fork -> fork.cpus().cpuIds())
                .isEqualTo(cpus.cpuIds());
    }
}
