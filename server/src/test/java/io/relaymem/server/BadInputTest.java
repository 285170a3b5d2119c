package io.relaymem.server;

import static io.relaymem.server.testing.SocketClient.getElement;
import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.base.Stopwatch;
import io.relaymem.api.Limits;
import io.relaymem.config.NodeAddress;
import io.relaymem.config.NodeConfig;
import io.relaymem.config.SecurityConfig;
import io.relaymem.server.security.TokenEntry;
import io.relaymem.server.security.TokenFile;
import io.relaymem.server.testing.Conditions;
import io.relaymem.server.testing.NodeProcesses;
import io.relaymem.server.testing.SocketClient;
import io.relaymem.server.testing.TestConfigs;
import java.io.IOException;
import java.net.SocketException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.UUID;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Named;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.Arguments;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.MethodSource;

/**
 * Sends bad input over both protocols to a node process with 160 MiB each of heap and direct memory, which exits if that
 * runs out. Another client must be served after every case, while the bad connections are still open.
 */
class BadInputTest {
    private static final String TOKEN = "bad-input-token";
    private static final String AUTHORIZATION = "Authorization: Bearer " + TOKEN;
    private static final String MEMORY_TEXT = "confidential ";
    private static final int MAX_CONNECTIONS = 200;

    /** Above the longest timeout of a request. */
    private static final Duration FLOOD_INTERVAL = Duration.ofMillis(1_500);

    private static NodeAddress address;
    private static Process node;
    private static Path logFile;
    private static SocketClient otherClient;

    private final List<SocketClient> clients = new ArrayList<>();

    /** Encodes the same requests for either port. Strings stand for bytes, in ISO 8859-1. */
    enum Protocol {
        RESP,
        HTTP;

        byte[] encodeBatch(String operations) {
            String requestId = UUID.randomUUID().toString();
            return this == RESP
                    ? SocketClient.encodeCommand(
                            "MEM.BATCH",
                            "u",
                            "REQID",
                            requestId,
                            operations.replace('\'', '"').getBytes(ISO_8859_1))
                    : encodePost(
                            "/v1/batch",
                            "{'namespace':'u','request_id':'" + requestId + "','operations':" + operations + "}");
        }

        byte[] encodeList() {
            return this == RESP
                    ? SocketClient.encodeCommand("MEM.LIST", "u")
                    : encodePost("/v1/list", "{'namespace':'u'}");
        }

        String readReply(SocketClient client) throws IOException {
            return this == RESP
                    ? client.readValue().toString()
                    : client.readResponse().body();
        }

        private static byte[] encodePost(String path, String json) {
            return "POST %s HTTP/1.1\r\n%s\r\nContent-Length: %d\r\n\r\n%s"
                    .formatted(path, AUTHORIZATION, json.length(), json.replace('\'', '"'))
                    .getBytes(ISO_8859_1);
        }
    }

    @BeforeAll
    static void startNode(@TempDir Path directory) throws Exception {
        Path tokensFile = directory.resolve("tokens.json");
        TokenFile.writeTokens(
                tokensFile,
                List.of(new TokenEntry("test", TokenEntry.hashToken(TOKEN), false, List.of(), List.of(""))));
        NodeConfig config = TestConfigs.createConfigs(
                        directory, 1, MAX_CONNECTIONS, new SecurityConfig(tokensFile, null, List.of()))
                .getFirst();
        address = config.getNode(1);
        logFile = directory.resolve("node.log");
        node = NodeProcesses.prepareProcess(config, directory.resolve("node.json"))
                .redirectErrorStream(true)
                .redirectOutput(logFile.toFile())
                .start();
        Conditions.waitUntil("the node listens", () -> Files.readString(logFile).contains("listens on"));
        otherClient = new SocketClient(address.respPort());
        otherClient.callCommand("AUTH", TOKEN);
        for (int id = 0; id < Limits.DEFAULT_RESULT_COUNT; id++) {
            Object[] write = {"MEM.REMEMBER", "u", id, "REQID", id, "TEXT", MEMORY_TEXT.repeat(5_000)};
            Conditions.waitUntil("the write is acknowledged", () -> otherClient.callCommand(write) instanceof List);
        }
    }

    @AfterEach
    void checkNodeAndCloseClients() throws Exception {
        try {
            assertOtherClientIsServed();
        } finally {
            for (SocketClient client : clients) {
                client.close();
            }
            assertThat(Files.readString(logFile)).doesNotContain(" ERROR ", "OutOfMemory", TOKEN, MEMORY_TEXT);
        }
        Conditions.waitUntil("the node has released all connections and buffers", BadInputTest::hasReleasedEverything);
    }

    @AfterAll
    static void stopNode() throws Exception {
        node.destroyForcibly().waitFor();
        otherClient.close();
    }

    static Stream<Arguments> listBadOperations() {
        String remember = "[{'op':'remember','id':'m','text':'" + MEMORY_TEXT + "',";
        return Stream.of(
                createCase(
                        "oversized request",
                        " ".repeat(Limits.MAX_REQUEST_BYTES),
                        "exceeds the limit of 4194304 bytes"),
                createCase(
                        "oversized field",
                        remember + "'tags':['" + "t".repeat(3 << 20) + "']}]",
                        "tags exceeds the limit"),
                createCase("oversized name", remember + "'" + "n".repeat(3 << 20) + "':1}]", "unknown field"),
                createCase("oversized number", remember + "'ttl_ms':" + "9".repeat(3 << 20) + "}]", "ttl_ms must be"),
                createCase(
                        "oversized vector",
                        remember + "'vector':[" + "1,".repeat(1 << 20) + "1]}]",
                        "vector must have 2"),
                createCase("nested array", "[".repeat(1 << 20), "must be a JSON object"),
                createCase("nested metadata", remember + "'metadata':" + "{'a':".repeat(500_000), "metadata is nested"),
                createCase("truncated JSON", remember, "not valid JSON"),
                createCase("wrong type", remember + "'tags':7}]", "tags must be an array"),
                createCase("invalid UTF-8", remember + "'tags':['\300\257']}]", "not valid UTF-8"),
                createCase("lone surrogate", remember + "'tags':['\\ud800']}]", "lone surrogate"));
    }

    @ParameterizedTest(name = "{0}")
    @MethodSource("listBadOperations")
    void namesTheFaultAndKeepsTheConnection(String operations, String expectedMessage) throws IOException {
        for (Protocol protocol : Protocol.values()) {
            SocketClient client = connectClient(protocol);
            client.sendBytes(protocol.encodeBatch(operations));
            assertThat(protocol.readReply(client)).contains(expectedMessage).hasSizeLessThan(500);
            client.sendBytes(protocol.encodeList());
            assertThat(protocol.readReply(client)).contains(MEMORY_TEXT);
        }
    }

    @ParameterizedTest
    @CsvSource({"'X: ', 20000, header is larger", "'X: y\r\nZ: ', 200, more than 100 headers"})
    void refusesOversizedHeaders(String repeatedText, int repeatCount, String expectedMessage) throws IOException {
        SocketClient client = connectClient(Protocol.HTTP);
        client.sendLines("GET / HTTP/1.1", repeatedText.repeat(repeatCount));
        assertThat(client.readResponse().body()).contains("TOO_LARGE", expectedMessage);
        assertThat(client.isAtEndOfStream()).isTrue();
    }

    @ParameterizedTest
    @EnumSource
    void keepsThePipelineOrderAcrossLargeAndBadRequests(Protocol protocol) throws IOException {
        String padding = " ".repeat(1 << 20);
        String id = UUID.randomUUID().toString();
        int badRequestCount = 50;
        SocketClient client = connectClient(protocol);

        client.sendBytes(protocol.encodeBatch(padding + "[{'op':'remember','id':'" + id + "','text':'t'}]"));
        client.sendBytes(protocol.encodeList());
        for (int index = 0; index < badRequestCount; index++) {
            client.sendBytes(protocol.encodeBatch((index % 20 == 0 ? padding : "") + "[{'f" + index + "':1}]"));
        }
        client.sendBytes(protocol.encodeBatch(padding + "[{'op':'forget','id':'" + id + "'}]"));
        client.shutDownOutput();

        String countOfOne = "(, |count.:)1[]}]";
        assertThat(protocol.readReply(client)).containsPattern(countOfOne);
        assertThat(protocol.readReply(client)).contains(id);
        for (int index = 0; index < badRequestCount; index++) {
            assertThat(protocol.readReply(client)).contains("unknown field 'f" + index + "'");
        }
        assertThat(protocol.readReply(client)).containsPattern(countOfOne);
        assertThat(client.isAtEndOfStream()).isTrue();
    }

    @Test
    void answersALargeRequestThatClosesItsConnection() throws IOException {
        SocketClient client = connectClient(Protocol.HTTP);
        String body = " ".repeat(1 << 20) + "{'namespace':'u'}";

        assertThat(client.postJson("/v1/count", body, AUTHORIZATION, "Connection: close")
                        .status())
                .isEqualTo(200);
        assertThat(client.isAtEndOfStream()).isTrue();
    }

    @Test
    void refusesAnOversizedChunkedBody() throws IOException {
        SocketClient client = connectClient(Protocol.HTTP);
        client.sendLines(
                "POST /v1/list HTTP/1.1",
                AUTHORIZATION,
                "Transfer-Encoding: chunked",
                "",
                "500000",
                " ".repeat(0x500000),
                "0",
                "");
        assertThat(client.readResponse().status()).isEqualTo(413);
        assertThat(client.getPath("/health").status()).isEqualTo(200);
    }

    @ParameterizedTest
    @EnumSource
    void refusesATruncatedRequest(Protocol protocol) throws IOException {
        byte[] request = protocol.encodeList();
        for (int length = 1; length < request.length; length++) {
            SocketClient client = connectClient(protocol);
            client.sendBytes(Arrays.copyOf(request, length));
            client.shutDownOutput();
            assertThat(protocol.readReply(client)).contains("the input ended inside a request");
        }
    }

    @Test
    void closesSlowAndAnonymousConnections() throws IOException {
        SocketClient idle = connectClient(Protocol.HTTP);
        assertThat(idle.postJson("/v1/count", "{'namespace':'u'}", AUTHORIZATION)
                        .status())
                .isEqualTo(200);
        SocketClient slowHeaders = connectClient(Protocol.HTTP);
        slowHeaders.postJson("/v1/count", "{'namespace':'u'}", AUTHORIZATION);
        slowHeaders.sendLines("POST /v1/list HTTP/1.1");
        SocketClient slowBody = connectClient(Protocol.HTTP);
        slowBody.sendLines("POST /v1/list HTTP/1.1", AUTHORIZATION, "Content-Length: 50", "", "{");
        SocketClient slowCommand = connectClient(Protocol.RESP);
        slowCommand.sendLines("*2", "$4", "ECHO");
        SocketClient anonymous = openSocket(Protocol.RESP);

        assertThat(slowHeaders.readResponse().body()).contains("incomplete after");
        assertThat(slowBody.readResponse().body()).contains("incomplete after");
        assertThat(slowCommand.readValue()).asString().contains("incomplete after");
        assertThat(anonymous.isAtEndOfStream()).isTrue();
        assertThat(idle.getPath("/health").status()).isEqualTo(200);
    }

    @ParameterizedTest
    @EnumSource
    void refusesIncompleteRequestsThatExceedItsMemory(Protocol protocol) throws Exception {
        byte[] request = protocol.encodeBatch(" ".repeat(3 << 20));
        byte[] incomplete = Arrays.copyOf(request, request.length - 1);
        while (clients.size() < 70) {
            sendUnlessClosed(connectClient(protocol), incomplete);
        }
        assertOtherClientIsServed();
        List<String> replies = new ArrayList<>();
        // The sockets' buffers can hold all requests until the node has read them.
        Conditions.waitUntil("a client has a reply", () -> {
            for (SocketClient client : clients) {
                if (client.hasInput()) {
                    replies.add(protocol.readReply(client));
                }
            }
            return !replies.isEmpty();
        });
        assertThat(replies).anySatisfy(reply -> assertThat(reply).contains("OVERLOADED", "buffers"));
    }

    @ParameterizedTest
    @EnumSource
    void boundsClientsThatNeverReadTheirRecalls(Protocol protocol) throws Exception {
        floodWithoutReading(protocol, new String(protocol.encodeList(), UTF_8).repeat(200));
    }

    @Test
    void boundsClientsThatNeverReadTheirMetrics() throws Exception {
        floodWithoutReading(Protocol.HTTP, ("GET /metrics HTTP/1.1\r\n" + AUTHORIZATION + "\r\n\r\n").repeat(1_000));
    }

    @ParameterizedTest
    @EnumSource
    void refusesConnectionsAboveTheLimit(Protocol protocol) throws IOException {
        while (clients.size() < MAX_CONNECTIONS) {
            connectClient(Protocol.RESP);
        }
        long descriptorCount = countNodeDescriptors();
        while (clients.size() < 2 * MAX_CONNECTIONS) {
            assertThat(protocol.readReply(openSocket(protocol))).contains("OVERLOADED", "max_connections");
        }
        assertThat(countNodeDescriptors())
                .as("descriptors, which the WAL needs too")
                .isLessThan(descriptorCount + MAX_CONNECTIONS / 2);
    }

    private static long countNodeDescriptors() throws IOException {
        try (Stream<Path> descriptors = Files.list(Path.of("/proc/" + node.pid() + "/fd"))) {
            return descriptors.count();
        }
    }

    private static Arguments createCase(String name, String operations, String expectedMessage) {
        return Arguments.of(Named.of(name, operations), expectedMessage);
    }

    private static void assertOtherClientIsServed() throws IOException {
        Object index = getElement(
                otherClient.callCommand("MEM.REMEMBER", "other", "m", "REQID", UUID.randomUUID(), "TEXT", "t"), 1);
        assertThat(getElement(otherClient.callInline("MEM.GET other m"), 2, 0, 1))
                .isEqualTo(index);
    }

    /** The two connections that remain are the other client's and this method's. */
    private static boolean hasReleasedEverything() throws IOException {
        try (SocketClient http = new SocketClient(address.httpPort())) {
            http.sendLines("GET /metrics HTTP/1.1", AUTHORIZATION, "");
            String metrics = http.readResponse().body();
            return metrics.contains("relaymem_client_buffer_bytes 0.0") && metrics.contains("connections 2.0");
        }
    }

    /** Repeats {@code requests}, because a node that lacks CPU refuses most recalls at their timeout, before its buffers fill. */
    private void floodWithoutReading(Protocol protocol, String requests) throws Exception {
        int logLength = Files.readString(logFile).length();
        while (clients.size() < 20) {
            sendUnlessClosed(connectClient(protocol), requests.getBytes(UTF_8));
        }
        Stopwatch sinceLastSend = Stopwatch.createStarted();
        Conditions.waitUntil("the node closes a connection", () -> {
            if (sinceLastSend.elapsed().compareTo(FLOOD_INTERVAL) > 0) {
                for (SocketClient client : clients) {
                    sendUnlessClosed(client, requests.getBytes(UTF_8));
                }
                sinceLastSend.reset().start();
            }
            assertOtherClientIsServed();
            return Files.readString(logFile).indexOf("Client buffers are full", logLength) >= 0;
        });
    }

    private static void sendUnlessClosed(SocketClient client, byte[] bytes) throws IOException {
        try {
            client.sendBytes(bytes);
        } catch (SocketException _) {
            // The node has evicted this connection.
        }
    }

    private SocketClient connectClient(Protocol protocol) throws IOException {
        SocketClient client = openSocket(protocol);
        if (protocol == Protocol.RESP) {
            client.callCommand("AUTH", TOKEN);
        }
        return client;
    }

    private SocketClient openSocket(Protocol protocol) throws IOException {
        clients.add(new SocketClient(protocol == Protocol.RESP ? address.respPort() : address.httpPort()));
        return clients.getLast();
    }
}
