package io.relaymem.admin;

import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.sun.net.httpserver.HttpServer;
import io.relaymem.api.Credentials;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.time.Duration;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

/** The timeout of a request, against a mock node. */
final class AdminClientTest {
    @Test
    @Timeout(20)
    void responseThatStopsWithinItsBodyTimesOut() throws IOException {
        InetAddress loopback = InetAddress.getLoopbackAddress();
        HttpServer server = HttpServer.create(new InetSocketAddress(loopback, 0), 0);
        server.createContext("/", exchange -> {
            exchange.sendResponseHeaders(200, 2);
            exchange.getResponseBody().write(0);
            exchange.getResponseBody().flush();
        });
        server.start();
        try {
            AdminClient admin = new AdminClient(
                    loopback.getHostAddress(), server.getAddress().getPort(), Credentials.NONE);
            assertThatThrownBy(() -> admin.postForBytes("/v1/backup/read", "{}", Duration.ofSeconds(1)))
                    .hasMessageContaining("timed out");
        } finally {
            server.stop(0);
        }
    }
}
