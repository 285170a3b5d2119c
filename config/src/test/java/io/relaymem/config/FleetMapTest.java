package io.relaymem.config;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Reads fleet files as an operator would save them. */
class FleetMapTest {
    private static final String TWO_CLUSTERS = """
            {"clusters": [
              {"name": "c1", "slots": [[0, 99], [200, 16383]],
               "nodes": [{"id": 1, "host": "127.0.0.1", "resp_port": 1, "http_port": 2, "peer_port": 3}]},
              {"name": "c2", "slots": [[100, 199]],
               "nodes": [{"id": 1, "host": "127.0.0.1", "resp_port": 4, "http_port": 5, "peer_port": 6}]}
            ]}
            """;

    @TempDir
    private Path directory;

    @Test
    void readsAByteOrderMarkCrlfAndBlankLinesLikeACleanFile() throws IOException {
        FleetMap map = readText("\uFEFF\r\n" + TWO_CLUSTERS.replace("\n", "\r\n\r\n"));

        assertThat(map).isEqualTo(readText(TWO_CLUSTERS));
        assertThat(Arrays.copyOfRange(map.buildSlotTable(), 198, 202)).containsExactly(1, 1, 0, 0);
    }

    @Test
    void dividesTheSlotsAmongEightyClusters() {
        assertThat(SlotRange.divideSlots(0, 80)).isEqualTo(new SlotRange(0, 204));
        assertThat(SlotRange.divideSlots(1, 80)).isEqualTo(new SlotRange(205, 409));
        assertThat(SlotRange.divideSlots(79, 80)).isEqualTo(new SlotRange(16_180, 16_383));
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', quoteCharacter = '`', textBlock = """
            "peer_port": 6 | "pear_port": 6 | unknown key "clusters[1].nodes[0].pear_port"
            clusters       | cluster        | unknown key "cluster"
            [100, 199]     | [100, 198]     | no cluster owns slot 199
            [100, 199]     | [99, 199]      | c1 and c2 both own slot 99
            [100, 199]     | [100]          | clusters[1].slots[0]: a slot range must be [first, last]
            [100, 199]     | null           | clusters[1].slots[0] must not be null
            16383          | 16384          | the last slot must be from 200 to 16383, got 16384
            "c2"           | "c1"           | two clusters have the name "c1"
            "c2"           | "../c2"        | clusters[1]: name must match
            "resp_port": 4 | "resp_port": 2 | node 1 of c1 and node 1 of c2 both use 127.0.0.1:2
            [100, 199]     | ``             | slots must have at least one range
            "c2",          | "c2"           | line 4
            """)
    void namesTheBadKeyOrLine(String original, String replacement, String expectedMessage) {
        assertThatThrownBy(() -> readText(TWO_CLUSTERS.replace(original, replacement)))
                .isInstanceOf(ConfigException.class)
                .hasMessageContainingAll("fleet.json", expectedMessage);
    }

    @Test
    void clusterMayLoseAllItsSlotsFromVersion2() throws IOException {
        FleetMap moved = readText(TWO_CLUSTERS).withMovedSlots(SlotRange.parseSlots("100, 101 - 199"), "c1");

        assertThat(moved.clusters()).extracting(FleetCluster::slots).containsExactly(List.of(SlotRange.ALL), List.of());
        assertThat(readText(RecordFiles.formatRecord(moved.withNodes("c1", nodes -> nodes))))
                .isEqualTo(moved);
    }

    @Test
    void refusesAnEmptyFile() {
        assertThatThrownBy(() -> readText("\r\n")).hasMessageContaining("fleet.json: expected a JSON object");
    }

    private FleetMap readText(String text) throws IOException {
        return FleetMap.readFile(Files.writeString(directory.resolve("fleet.json"), text));
    }
}
