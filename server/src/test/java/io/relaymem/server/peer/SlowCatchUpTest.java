package io.relaymem.server.peer;

import static org.assertj.core.api.Assertions.assertThat;

import io.relaymem.config.NodeConfig;
import io.relaymem.config.NodeConfigFile;
import io.relaymem.server.Node;
import io.relaymem.server.config.StorageConfigs;
import io.relaymem.server.testing.InProcessCluster;
import io.relaymem.server.testing.SocketClient;
import io.relaymem.server.testing.TestConfigs;
import io.relaymem.storage.NodeStorage;
import io.relaymem.storage.file.LocalDisk;
import java.io.IOException;
import java.net.ConnectException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junitpioneer.jupiter.ExpectedToFail;

/** A node starts 2,400 entries behind its cluster, with links on which it needs over a minute to catch up. */
class SlowCatchUpTest {
    private static final int WRITE_COUNT = 2_400;
    private static final int PIPELINE_DEPTH = 200;

    @Test
    @ExpectedToFail("the client ports open after at most 10 s, so that the node can report its progress")
    void acceptsNoClientWhoseRecallsItWouldRefuse(@TempDir Path directory) throws Exception {
        List<NodeConfig> configs = TestConfigs.createConfigs(directory, 3, 1_000);
        NodeConfig lateConfig = configs.getLast();
        NodeStorage.format(new LocalDisk(), StorageConfigs.fromNodeConfig(lateConfig));
        try (InProcessCluster cluster = new InProcessCluster(configs.subList(0, 2));
                BlackholeProxy first = new BlackholeProxy(lateConfig.getNode(1).peerPort());
                BlackholeProxy second = new BlackholeProxy(lateConfig.getNode(2).peerPort());
                Node lateNode =
                        new Node(addProxies(lateConfig, directory.resolve("late.json"), first, second), _ -> {})) {
            cluster.loadData();
            sendWrites(cluster.connectResp(cluster.getStatus(1).get("leader").asInt()));
            List.of(first, second).forEach(proxy -> proxy.limitRate(32 << 10));

            lateNode.start();

            try (SocketClient client = new SocketClient(lateConfig.getNode(3).respPort())) {
                assertThat(client.callInline("MEM.GET n m0")).isInstanceOf(List.class);
            } catch (ConnectException _) {
                // The client would use another node.
            }
        }
    }

    private static NodeConfig addProxies(NodeConfig config, Path file, BlackholeProxy first, BlackholeProxy second)
            throws IOException {
        String overrides = "[{'id':1,'host':'127.0.0.1','port':%d},{'id':2,'host':'127.0.0.1','port':%d}]"
                .formatted(first.getPort(), second.getPort())
                .replace('\'', '"');
        NodeConfigFile.writeConfig(file, config);
        return NodeConfigFile.readConfig(
                Files.writeString(file, Files.readString(file).replace("[ ]", overrides)));
    }

    private static void sendWrites(SocketClient client) throws IOException {
        for (int firstNumber = 0; firstNumber < WRITE_COUNT; firstNumber += PIPELINE_DEPTH) {
            client.sendText(IntStream.range(firstNumber, firstNumber + PIPELINE_DEPTH)
                    .mapToObj(number ->
                            "MEM.REMEMBER n m%d REQID r%d TEXT %s\r\n".formatted(number, number, "t".repeat(2_000)))
                    .collect(Collectors.joining()));
            client.readValues(PIPELINE_DEPTH);
        }
    }
}
