package io.relaymem.server;

import static io.relaymem.server.testing.Conditions.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;

import io.relaymem.config.SecurityConfig;
import io.relaymem.server.security.TokenEntry;
import io.relaymem.server.security.TokenFile;
import io.relaymem.server.testing.InProcessCluster;
import io.relaymem.server.testing.SocketClient;
import io.relaymem.server.testing.TestConfigs;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.nio.ByteBuffer;
import java.nio.channels.SocketChannel;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Tests what a client without a valid token can occupy. Each token's text is its name. */
class UnauthenticatedClientTest {
    private static InProcessCluster cluster;

    @BeforeAll
    static void startCluster(@TempDir Path directory) throws Exception {
        Path tokensFile = directory.resolve("tokens.json");
        TokenFile.writeTokens(
                tokensFile,
                Stream.of("operator", "revoked")
                        .map(name -> new TokenEntry(name, TokenEntry.hashToken(name), true, List.of(), List.of()))
                        .toList());
        cluster = new InProcessCluster(
                TestConfigs.createConfigs(directory, 1, 1_000, new SecurityConfig(tokensFile, null, List.of())));
        cluster.loadData();
    }

    @AfterAll
    static void stopCluster() throws IOException {
        cluster.close();
    }

    @Test
    void unreadErrorsOccupyNoLargeBuffer() throws Exception {
        SocketClient monitor = connectResp("operator");
        ByteBuffer commands = StandardCharsets.US_ASCII.encode("PING\r\n".repeat(400_000));
        try (SocketChannel channel = SocketChannel.open(new InetSocketAddress(
                InetAddress.getLoopbackAddress(), cluster.getAddress(1).respPort()))) {
            channel.configureBlocking(false);
            double[] previousCount = {-1};
            waitUntil("the node stops answering the pipeline", () -> {
                channel.write(commands);
                Thread.sleep(200);
                double errorCount = readMetric("errors_total{code=\"UNAUTHENTICATED\"}");
                boolean isUnchanged = errorCount == previousCount[0];
                previousCount[0] = errorCount;
                return isUnchanged && readMetric("client_buffer_bytes") > 0;
            });
            assertThat(readMetric("client_buffer_bytes")).isLessThan(512 << 10);
        }
        assertThat(monitor.callInline("PING")).isEqualTo("+PONG");
    }

    @Test
    void revokedTokenLeavesItsConnectionsWithTheLimitsOfAnonymousOnes() throws Exception {
        SocketClient valid = connectResp("operator");
        SocketClient idle = connectResp("revoked");
        SocketClient uploading = connectResp("revoked");
        String body = "{'sha256':'" + TokenEntry.hashToken("revoked") + "'}";
        assertThat(cluster.connectHttp(1)
                        .postJson("/v1/tokens/revoke", body, "Authorization: Bearer operator")
                        .status())
                .isEqualTo(200);

        uploading.sendLines("*2", "$4", "ECHO", "$4000000", "x".repeat(5_000));
        assertThat(uploading.readValue()).asString().startsWith("-ERR UNAUTHENTICATED");
        assertThat(idle.callInline("PING")).asString().contains("revoked");
        assertThat(idle.isAtEndOfStream()).isTrue();
        assertThat(valid.callInline("PING")).isEqualTo("+PONG");
    }

    private static double readMetric(String name) throws IOException {
        try (SocketClient http = new SocketClient(cluster.getAddress(1).httpPort())) {
            http.sendLines("GET /metrics HTTP/1.1", "Authorization: Bearer operator", "");
            String prefix = "relaymem_" + name + " ";
            return http.readResponse()
                    .body()
                    .lines()
                    .filter(line -> line.startsWith(prefix))
                    .mapToDouble(line -> Double.parseDouble(line.substring(prefix.length())))
                    .findFirst()
                    .orElseThrow();
        }
    }

    private static SocketClient connectResp(String token) throws IOException {
        SocketClient client = cluster.connectResp(1);
        assertThat(client.callCommand("AUTH", token)).isEqualTo("+OK");
        return client;
    }
}
