package io.relaymem.cli.scenario;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import io.relaymem.admin.local.ClusterNode;
import io.relaymem.admin.local.ClusterOptions;
import io.relaymem.cli.support.ClusterFixture;
import io.relaymem.cli.support.MemoryRequests;
import io.relaymem.cli.support.ProgramResult;
import io.relaymem.cluster.LocalCluster;
import java.io.IOException;
import java.net.Socket;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;

/** Pipelines whose commands depend on each other. */
class PipelineTest {
    @RegisterExtension
    final ClusterFixture fixture = new ClusterFixture();

    @Test
    void recallWithAnOlderMinIndexIncludesTheForwardedWriteBeforeIt() throws IOException {
        LocalCluster cluster = fixture.startCluster(ClusterOptions.builder());
        int checkedCount = 0;
        for (int round = 0; round < 40; round++) {
            ClusterNode node = cluster.getNode(1 + round % 5);
            try (Socket socket = new Socket(node.host(), node.httpPort())) {
                socket.setSoTimeout((int) ClusterFixture.TIMEOUT.toMillis());
                for (int pair = 0; pair < 50; pair++) {
                    String id = round + "-" + pair;
                    sendPost(socket, "remember", MemoryRequests.createRemember(id, "pipelined"));
                    sendPost(socket, "get", MemoryRequests.createGet(id).put("min_index", 1));
                }
                socket.shutdownOutput();
                cluster.getAdmin(node.id()).post("/v1/leader/transfer", "{}");

                String[] responses = new String(socket.getInputStream().readAllBytes(), UTF_8).split("HTTP/1.1 ", -1);
                for (int index = 1; index < responses.length; index += 2) {
                    if (responses[index].startsWith("200") && responses[index + 1].startsWith("200")) {
                        assertThat(responses[index + 1]).contains("pipelined");
                        checkedCount++;
                    }
                }
            }
        }
        assertThat(checkedCount).isGreaterThan(1_000);
    }

    @Test
    void longPipelineOfWritesAndRecallsGetsNoError() throws IOException {
        LocalCluster cluster = fixture.startCluster(ClusterOptions.builder().nodeCount(3));
        ClusterNode leader = cluster.getNode(cluster.waitForLeader(ClusterFixture.TIMEOUT));
        Path commands = Files.write(
                fixture.getDirectory().resolve("commands"),
                IntStream.range(0, 5_000)
                        .mapToObj("MEM.REMEMBER u1 m%1$d REQID r%1$d TEXT t\r\nMEM.GET u1 m%1$d\r"::formatted)
                        .toList());

        ProgramResult result = ProgramResult.runProgram(new ProcessBuilder(
                "sh", "-c", "redis-cli -p " + leader.respPort() + " --pipe <\"$0\"", commands.toString()));

        assertThat(result.requireOutput()).contains("errors: 0, replies: 10000");
        assertThat(ProgramResult.runRedisCli(leader, "MEM.COUNT", "u1")).endsWith("5000");
    }

    private static void sendPost(Socket socket, String operation, JsonNode request) throws IOException {
        String body = request.toString();
        socket.getOutputStream()
                .write("POST /v1/%s HTTP/1.1\r\nHost: localhost\r\nContent-Length: %d\r\n\r\n%s"
                        .formatted(operation, body.length(), body)
                        .getBytes(UTF_8));
    }
}
