package io.relaymem.cluster.process;

import static org.assertj.core.api.Assertions.assertThat;

import io.relaymem.admin.local.ClusterOptions;
import io.relaymem.config.LoopSizing;
import io.relaymem.server.launch.NodeFootprint;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.util.Collections;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A node's loops and heap follow from its CPUs and memory. */
final class NodeFootprintTest {
    @ParameterizedTest
    @CsvSource({
        "1, 32768, 1, -Xmn64m -Xms160m -Xmx1024m",
        "2, 32768, 2, -Xmn128m -Xms224m -Xmx1024m",
        "3, 32768, 2, -Xmn128m -Xms224m -Xmx1024m",
        "4, 32768, 4, -Xmn256m -Xms352m -Xmx1024m -XX:+AlwaysPreTouch",
        "64, 32768, 8, -Xmn256m -Xms352m -Xmx1024m -XX:+AlwaysPreTouch",
        "64, 2048, 8, -Xmn128m -Xms224m -Xmx1024m",
        "64, 400, 8, -Xmn64m -Xms160m -Xmx256m"
    })
    void sizesFollowTheMachine(int cpuCount, long memoryMib, int expectedLoopCount, String expectedOptions) {
        int loopCount = LoopSizing.chooseLoopCount(cpuCount);

        assertThat(loopCount).isEqualTo(expectedLoopCount);
        assertThat(String.join(" ", NodeFootprint.listHeapOptions(loopCount, memoryMib, List.of("-Xss1m"))))
                .isEqualTo(expectedOptions);
    }

    @ParameterizedTest
    @ValueSource(strings = {"-Xmx200m", "-Xmn24m", "-Xms1g", "-XX:MaxHeapSize=200m"})
    void heapOptionOfTheUserDisablesSizing(String userOption) {
        assertThat(NodeFootprint.listHeapOptions(4, 32_768, List.of(userOption)))
                .isEmpty();
    }

    @Test
    void launcherHelperRespectsItsAffinity() throws Exception {
        List<String> command = CpuSet.readCurrentAffinity()
                .selectRange(0, 1)
                .wrapCommand(List.of(
                        Path.of(System.getProperty("java.home"), "bin", "java").toString(),
                        "-cp",
                        System.getProperty("java.class.path"),
                        NodeFootprint.class.getName()));
        Process helper = new ProcessBuilder(command).redirectErrorStream(true).start();

        assertThat(new String(helper.getInputStream().readAllBytes(), StandardCharsets.UTF_8).lines())
                .contains("-Xmn64m", "-Xms160m");
    }

    @Test
    void localNodeIsSizedByItsOwnCpusUnlessTheLoopsAreSet() {
        LaunchOptions launch = new LaunchOptions(null, Collections.nCopies(5, CpuSet.parseList("0-4")));
        ClusterOptions options = ClusterOptions.builder().build();

        assertThat(NodeCommandLine.buildProcess(options, launch, 1, Path.of("node.json"))
                        .command())
                .contains("-Drelaymem.cpuShare=5");
        assertThat(launch.countLoops(options, 1)).isEqualTo(5);
        assertThat(launch.countLoops(ClusterOptions.builder().ioThreadCount(2).build(), 1))
                .isEqualTo(2);
    }
}
