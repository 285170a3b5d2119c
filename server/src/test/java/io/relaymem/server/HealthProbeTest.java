package io.relaymem.server;

import static org.assertj.core.api.Assertions.assertThat;

import io.relaymem.server.testing.InProcessCluster;
import io.relaymem.server.testing.SocketClient;
import io.relaymem.server.testing.TestConfigs;
import java.io.IOException;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** The requests of a container platform or a load balancer. */
class HealthProbeTest {
    @Test
    void nodeIsLiveBeforeItIsReadyUnderAnyHostHeader(@TempDir Path directory) throws Exception {
        try (InProcessCluster cluster = new InProcessCluster(TestConfigs.createConfigs(directory, 1, 10))) {
            assertThat(getStatusCode(cluster, "/health/live")).isEqualTo(200);
            assertThat(getStatusCode(cluster, "/health")).isEqualTo(503);

            cluster.loadData();

            assertThat(getStatusCode(cluster, "/health")).isEqualTo(200);
            assertThat(getStatusCode(cluster, "/v1/status")).isEqualTo(403);
        }
    }

    private static int getStatusCode(InProcessCluster cluster, String path) throws IOException {
        SocketClient client = cluster.connectHttp(1);
        client.sendText("GET " + path + " HTTP/1.1\r\nHost: proxy.test\r\n\r\n");
        return client.readResponse().status();
    }
}
