package io.relaymem.bench.spi;

import static org.assertj.core.api.Assertions.assertThat;

import io.relaymem.cluster.process.CpuSet;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** The rule that divides the CPUs. */
class CpuAssignmentTest {
    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            0-4     |   | true  | ''  | ''    | ''    | ''
            0-7     |   | false | 0   | 4     | 5-7   | ''
            0-7     |   | true  | 0   | 4     | 6-7   | 5
            0-7     | 0 | true  | ''  | ''    | ''    | ''
            0-31    |   | false | 0-4 | 20-24 | 25-31 | ''
            0-31    |   | true  | 0-3 | 16-19 | 26-31 | 20-25
            0-31    | 4 | false | 0-3 | 16-19 | 20-31 | ''
            2,8-12  |   | true  | 2   | 11    | 12    | ''
            """)
    void dividesCpus(
            String available,
            Integer cpusPerNode,
            boolean delayed,
            String firstNode,
            String lastNode,
            String generator,
            String forwarder) {
        CpuAssignment cpus = CpuAssignment.divideCpus(CpuSet.parseList(available), cpusPerNode, delayed);

        assertThat(cpus.getNodeCpus(0)).isEqualTo(CpuSet.parseList(firstNode));
        assertThat(cpus.getNodeCpus(4)).isEqualTo(CpuSet.parseList(lastNode));
        assertThat(cpus.generator()).isEqualTo(CpuSet.parseList(generator));
        assertThat(cpus.forwarder()).isEqualTo(CpuSet.parseList(forwarder));
    }
}
