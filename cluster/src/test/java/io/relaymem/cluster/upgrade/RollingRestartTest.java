package io.relaymem.cluster.upgrade;

import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.relaymem.admin.NodeStatus;
import io.relaymem.admin.support.JsonFiles;
import java.io.IOException;
import java.util.List;
import org.junit.jupiter.api.Test;

/** The precondition of a rolling restart that only a node of another release can violate. */
class RollingRestartTest {
    @Test
    void refusesANodeOfAnEarlierRelease() throws IOException {
        NodeStatus status = NodeStatus.fromJson(
                JsonFiles.MAPPER.readTree("{\"node\":2,\"view_version\":1,\"phase\":\"raft\",\"owner\":\"raft\"}"));

        assertThatThrownBy(() -> RollingRestart.requireCompatibleBuilds(List.of(status)))
                .hasMessageContainingAll("node 2", "message format version", "cluster down");
    }
}
