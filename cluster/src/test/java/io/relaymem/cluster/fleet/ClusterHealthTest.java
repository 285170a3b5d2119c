package io.relaymem.cluster.fleet;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.node.JsonNodeFactory;
import com.fasterxml.jackson.databind.node.ObjectNode;
import io.relaymem.admin.NodeStatus;
import io.relaymem.api.cluster.Owner;
import io.relaymem.api.cluster.Phase;
import io.relaymem.config.FleetCluster;
import io.relaymem.config.FleetNode;
import io.relaymem.config.SlotRange;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** Which nodes count towards the tolerated failures. */
class ClusterHealthTest {
    @Test
    void servingFollowerWithAStalledDiskCountsAsFailed() {
        List<FleetNode> nodes = IntStream.rangeClosed(1, 3)
                .mapToObj(id -> new FleetNode(id, null, "127.0.0." + id, 1, 2, 3, null))
                .toList();
        ClusterHealth health = new ClusterHealth(
                new FleetCluster("c1", List.of(SlotRange.ALL), nodes),
                List.of(createStatus(1, false), createStatus(2, false), createStatus(3, true)),
                Map.of());

        assertThat(health.findToleratedFailureCount()).contains(0);
        assertThat(health.listProblems()).containsExactly("node 3 has a stalled disk or a full log, or is stopping");
    }

    private static NodeStatus createStatus(int nodeId, boolean isUnavailable) {
        ObjectNode json = JsonNodeFactory.instance.objectNode().put("unavailable", isUnavailable);
        json.withObject("/recovery/disk").put("raft", "current");
        return new NodeStatus(nodeId, 1, Phase.RAFT, Owner.RAFT, 1, 1, nodeId == 1, true, 1, 1, json);
    }
}
