package io.relaymem.server;

import static org.assertj.core.api.Assertions.assertThat;

import io.relaymem.config.NodeConfig;
import io.relaymem.server.config.StorageConfigs;
import io.relaymem.server.testing.InProcessCluster;
import io.relaymem.server.testing.SocketClient;
import io.relaymem.server.testing.TestConfigs;
import io.relaymem.storage.NodeStorage;
import io.relaymem.storage.file.LocalDisk;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Tests when a node that starts behind its cluster accepts clients. */
class CatchUpWaitTest {
    private static final int WRITE_COUNT = 30_000;
    private static final int PIPELINE_DEPTH = 200;

    @Test
    void listensOnlyAfterCatchingUp(@TempDir Path directory) throws Exception {
        List<NodeConfig> configs = TestConfigs.createConfigs(directory, 3, 1_000);
        NodeConfig lateConfig = configs.getLast();
        NodeStorage.format(new LocalDisk(), StorageConfigs.fromNodeConfig(lateConfig));
        try (InProcessCluster cluster = new InProcessCluster(configs.subList(0, 2));
                Node lateNode = new Node(lateConfig, _ -> {})) {
            cluster.loadData();
            int leader = cluster.getStatus(1).get("leader").asInt();
            SocketClient client = cluster.connectResp(leader);
            for (int first = 0; getAppliedIndex(cluster, leader) < WRITE_COUNT; first += PIPELINE_DEPTH) {
                sendWrites(client, first);
            }

            lateNode.start();

            assertThat(getAppliedIndex(cluster, lateConfig.nodeId()))
                    .isGreaterThanOrEqualTo(WRITE_COUNT - CatchUpWait.MAX_LAG_ENTRIES);
        }
    }

    private static long getAppliedIndex(InProcessCluster cluster, int nodeId) throws IOException {
        return cluster.getStatus(nodeId).required("applied_index").asLong();
    }

    private static void sendWrites(SocketClient client, int firstNumber) throws IOException {
        client.sendText(IntStream.range(firstNumber, firstNumber + PIPELINE_DEPTH)
                .mapToObj(number -> "MEM.REMEMBER n m REQID r" + number + " TEXT t\r\n")
                .collect(Collectors.joining()));
        client.readValues(PIPELINE_DEPTH);
    }
}
