package io.relaymem.server;

import static io.relaymem.server.testing.SocketClient.formatPost;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.relaymem.server.testing.Conditions;
import io.relaymem.server.testing.SocketClient;
import java.io.IOException;
import java.io.InputStream;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.Socket;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;

/** Replies that exceed the socket's buffers arrive whole, or get a final error. */
class LargeReplyTest extends SingleNodeTestBase {
    /** Each memory has 390,000 bytes in JSON. */
    private static final int MEMORY_COUNT = 350;

    /** A node without CPU answers {@code OVERLOADED}. */
    private static final int MAX_ATTEMPTS = 5;

    private static final String LIST_OF_12_MB =
            formatPost("/v1/list", "{'namespace':'large','limit':30}", "Connection: close");

    @BeforeAll
    static void storeMemories() throws Exception {
        SocketClient client = cluster.connectResp(1);
        for (int id = 0; id < MEMORY_COUNT; id++) {
            Object[] command = {"MEM.REMEMBER", "large", id, "REQID", id, "TEXT", "\1".repeat(65_000)};
            Conditions.waitUntil("the memory is stored", () -> !(client.callCommand(command) instanceof String));
        }
    }

    @Test
    void halfClosedConnectionGetsTheWholeReply() throws IOException {
        try (Socket socket = beginList(/* halfClose= */ true)) {
            assertCompleteReply(socket.getInputStream());
        }
    }

    @Test
    void slowReaderGetsTheWholeReply() throws Exception {
        try (Socket socket = beginList(/* halfClose= */ false)) {
            for (int count = 0; count < 130; count++) {
                socket.getInputStream().skipNBytes(4 << 10);
                TimeUnit.MILLISECONDS.sleep(100);
            }

            assertCompleteReply(socket.getInputStream());
        }
    }

    @Test
    void replyAboveTheLimitGetsAFinalError() throws IOException {
        SocketClient client = cluster.connectHttp(1);
        SocketClient.Response response = null;
        for (int attempt = 0; response == null || (response.status() == 429 && attempt < MAX_ATTEMPTS); attempt++) {
            response = client.postJson("/v1/list", "{'namespace':'large','limit':1000}");
        }

        assertThat(response.status()).isEqualTo(413);
        assertThat(response.body()).contains("TOO_LARGE", "134217728 bytes", "lower limit or k");
    }

    /** Returns a socket whose reply has begun with the status 200. */
    private static Socket beginList(boolean halfClose) throws IOException {
        for (int attempt = 0; attempt < MAX_ATTEMPTS; attempt++) {
            Socket socket = sendList();
            if (halfClose) {
                socket.shutdownOutput();
            }
            if (new String(socket.getInputStream().readNBytes(12), UTF_8).equals("HTTP/1.1 200")) {
                return socket;
            }
            socket.close();
        }
        throw new AssertionError("the list was refused " + MAX_ATTEMPTS + " times");
    }

    /** The fixed receive buffer keeps the rest of the reply in the node. */
    private static Socket sendList() throws IOException {
        Socket socket = new Socket();
        socket.setReceiveBufferSize(32 << 10);
        socket.setSoTimeout((int) Conditions.TIMEOUT.toMillis());
        socket.connect(new InetSocketAddress(
                InetAddress.getLoopbackAddress(), cluster.getAddress(1).httpPort()));
        socket.getOutputStream().write(LIST_OF_12_MB.getBytes(UTF_8));
        return socket;
    }

    private static void assertCompleteReply(InputStream input) throws IOException {
        byte[] reply = input.readAllBytes();
        assertThat(reply.length).isGreaterThan(11_000_000);
        assertThat(new String(reply, reply.length - 4, 4, UTF_8)).isEqualTo("}]}\n");
    }
}
