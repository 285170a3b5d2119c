package io.relaymem.server;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.relaymem.server.testing.InProcessCluster;
import io.relaymem.server.testing.SocketClient;
import io.relaymem.server.testing.TestConfigs;
import java.net.ConnectException;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** The transfer and replacement endpoints, and the graceful stop, on nodes with real sockets. */
class MaintenanceTest {
    private static final String TRANSFER_PATH = "/v1/leader/transfer";
    private static final String REPLACE_PATH = "/v1/recovery/replace-node";

    @TempDir
    private Path directory;

    @Test
    void loadingNodeNamesNoOwner() throws Exception {
        try (InProcessCluster cluster = new InProcessCluster(TestConfigs.createConfigs(directory, 1, 100))) {
            assertThat(cluster.connectHttp(1).getPath("/health").body())
                    .contains("\"phase\":\"unknown\"", "\"phase_known\":false", "\"owner\":\"none\"");
        }
    }

    @Test
    void drainingLeaderPassesOnItsLeaseAndAnswersEveryAdmittedWrite() throws Exception {
        try (InProcessCluster cluster = InProcessCluster.startServing(directory, 3)) {
            int leaderId = cluster.getStatus(1).get("leader").asInt();
            SocketClient resp = cluster.connectResp(leaderId);
            resp.sendLines(IntStream.range(0, 50)
                    .mapToObj(index -> "MEM.REMEMBER u m REQID r" + index + " TEXT t")
                    .toArray(String[]::new));
            assertThat(resp.readValue()).isInstanceOf(List.class);

            cluster.getNode(leaderId).drain();

            assertThat(resp.readValues(49))
                    .allMatch(reply -> reply instanceof List || reply.toString().startsWith("-MOVED"));
            assertThat(resp.isAtEndOfStream()).isTrue();
            assertThatThrownBy(() -> cluster.connectResp(leaderId)).isInstanceOf(ConnectException.class);
            assertThat(cluster.getStatus(leaderId % 3 + 1).get("leader").asInt())
                    .isNotIn(0, leaderId);
        }
    }

    @Test
    void invalidCommandsNameTheirCauseAndChangeNothing() throws Exception {
        try (InProcessCluster cluster = InProcessCluster.startServing(directory, 3)) {
            SocketClient http = cluster.connectHttp(1);
            String ports = "'resp_port':1,'http_port':2,'peer_port':";
            int usedPort = cluster.getAddress(3).peerPort();

            assertRejected(http.postJson(TRANSFER_PATH, "{'to':4}"), "to must be from 1 to 3");
            assertRejected(http.postJson(TRANSFER_PATH, "{'to':'2'}"), "to must be");
            assertRejected(http.postJson(TRANSFER_PATH, "{'node':2}"), "unknown field");
            assertRejected(http.postJson(REPLACE_PATH, "{'id':2}"), "host is required");
            assertRejected(http.postJson(REPLACE_PATH, "{'id':2,'host':'a b'," + ports + "3}"), "host must be");
            assertRejected(
                    http.postJson(REPLACE_PATH, "{'id':2,'host':'127.0.0.1'," + ports + usedPort + "}"),
                    "node 3 already uses");
            assertRejected(
                    http.postJson(
                            REPLACE_PATH, "{'id':1,'host':'127.0.0.1'," + ports + TestConfigs.findFreePort() + "}"),
                    "node 1 is running");
            assertThat(cluster.getStatus(1).findValuesAsText("generation")).containsOnly("0");
        }
    }

    private static void assertRejected(SocketClient.Response response, String expectedText) {
        assertThat(response.status()).isEqualTo(400);
        assertThat(response.body()).contains(expectedText);
    }
}
