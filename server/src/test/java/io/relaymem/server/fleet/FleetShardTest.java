package io.relaymem.server.fleet;

import static org.assertj.core.api.Assertions.assertThat;

import io.relaymem.config.FleetNode;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class FleetShardTest {
    @ParameterizedTest
    @CsvSource({"100000, 4", "110000, 3", "111000, 5", "111100, 5"})
    void nodesAreOmittedOnlyWhileAMajorityRemains(String unavailableNodeMask, int expectedCount) {
        List<FleetNode> nodes = IntStream.rangeClosed(1, 5)
                .mapToObj(id -> new FleetNode(id, null, "127.0.0.1", 7400 + id, 7410 + id, 7420 + id, null))
                .toList();
        FleetShard shard = new FleetShard("c1", List.of(), nodes, 1, 1, Integer.parseInt(unavailableNodeMask, 2));

        assertThat(shard.listAvailableNodesMasterFirst()).hasSize(expectedCount);
    }
}
