package io.relaymem.bench.workload;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIllegalArgumentException;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Map;
import java.util.Set;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Checks how workloads are read. */
class WorkloadsTest {
    @TempDir
    Path directory;

    private Workload loadFile(String content) throws IOException {
        return Workloads.loadWorkload(
                Files.writeString(directory.resolve("workload.json"), content).toString(), Map.of(), null);
    }

    @Test
    void everyBuiltInWorkloadFitsTheDefaultMemoryLimit() {
        // The noisy user's million memories come on top, and two workloads are larger by definition.
        assertThat(Workloads.NAMES)
                .filteredOn(name -> !Set.of("embeddings", "fleet-share").contains(name))
                .allSatisfy(name -> assertThat(Workloads.loadWorkload(name, Map.of("noisy_user_scale", "0"), null)
                                .estimateDataBytes())
                        .isBetween(1L, 200L << 20));
    }

    @Test
    void durationScalesEventsAndBursts() {
        assertThat(Workloads.loadWorkload("main-job", Map.of(), 12).events())
                .extracting(Workload.Event::atSeconds)
                .containsExactly(3.0, 6.0, 8.0);
        assertThat(Workloads.loadWorkload("storm", Map.of(), 6).bursts()).containsExactly(new Workload.Burst(2, 2, 5));
    }

    @Test
    void fileWithByteOrderMarkAndCrlfOverridesTheDefaults() throws IOException {
        Workload workload = loadFile("\uFEFF{\r\n\"search_k\": 50\r\n}\r\n");

        assertThat(workload.searchK()).isEqualTo(50);
        assertThat(workload.listLimit()).isEqualTo(10);
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            {"serch_k": 5}                                       | field serch_k
            {"search_k": 0}                                      | search_k must be from 1 to 1000, got 0
            {"search_k": 1.5}                                    | field search_k
            {"dimension": 0}                                     | dimension must be from 1
            {"events": [{"at_seconds": 1, "action": "explode"}]} | field events.0.action
            {"events": [{"action": "handoff"}]}                  | at_seconds
            {"zone_round_trips_ms": [[1, 2], [2]]}               | must be a square matrix
            {"client_packet_cost_micros": 5}                     | without zone_round_trips_ms
            {"namespaces": null}                                 | namespaces
            {"search_k": }                                       | line 1
            []                                                   | must contain a JSON object
            """)
    void errorNamesItsCause(String content, String expectedText) {
        assertThatIllegalArgumentException().isThrownBy(() -> loadFile(content)).withMessageContaining(expectedText);
    }

    @Test
    void unknownNameListsTheBuiltInWorkloads() {
        assertThatIllegalArgumentException()
                .isThrownBy(() -> Workloads.loadWorkload("mainjob", Map.of(), null))
                .withMessageContaining("main-job");
    }
}
