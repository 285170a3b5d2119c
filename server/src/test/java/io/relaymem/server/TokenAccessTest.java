package io.relaymem.server;

import static io.relaymem.server.testing.SocketClient.getElement;
import static org.assertj.core.api.Assertions.assertThat;

import io.relaymem.api.parse.RequestKind;
import io.relaymem.config.PrivateFiles;
import io.relaymem.config.SecurityConfig;
import io.relaymem.server.security.TokenEntry;
import io.relaymem.server.security.TokenFile;
import io.relaymem.server.testing.Conditions;
import io.relaymem.server.testing.InProcessCluster;
import io.relaymem.server.testing.LogCapture;
import io.relaymem.server.testing.SocketClient;
import io.relaymem.server.testing.TestConfigs;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Tests what each kind of token may do over both protocols. Each token's text is its name plus {@code -secret}. */
class TokenAccessTest {
    private static final String LONG_TOKEN = "x".repeat(1_000);
    private static final String TOKEN_OF_400_BYTES = "y".repeat(400);
    private static final List<TokenEntry> TOKENS = List.of(
            new TokenEntry("long", TokenEntry.hashToken(LONG_TOKEN), false, List.of(), List.of()),
            new TokenEntry("prefix", TokenEntry.hashToken(TOKEN_OF_400_BYTES), false, List.of(), List.of()),
            createEntry("operator", true, List.of(), List.of()),
            createEntry("agent", false, List.of("shared/"), List.of("team/é/", "inbox")),
            createEntry("reader", false, List.of(""), List.of()),
            createEntry("monitor", false, List.of(), List.of()));

    private static Path tokensFile;
    private static InProcessCluster cluster;

    @BeforeAll
    static void startCluster(@TempDir Path directory) throws Exception {
        tokensFile = directory.resolve("tokens.json");
        TokenFile.writeTokens(tokensFile, TOKENS);
        cluster = new InProcessCluster(TestConfigs.createConfigs(
                directory, 1, 1_000, new SecurityConfig(tokensFile, null, List.of("Balancer.test"))));
        cluster.loadData();
    }

    @AfterAll
    static void stopCluster() throws IOException {
        cluster.close();
    }

    @ParameterizedTest
    @CsvSource(textBlock = """
            operator, anything,   true,  true
            agent,    team/é/u1,  true,  true
            agent,    inbox,      true,  true
            agent,    shared/faq, true,  false
            agent,    team/é,     false, false
            agent,    Team/é/u1,  false, false
            agent,    x{inbox},   false, false
            reader,   anything,   true,  false
            monitor,  anything,   false, false
            """)
    void grantsAccessByNamespacePrefix(String name, String namespace, boolean mayRead, boolean mayWrite)
            throws IOException {
        SocketClient resp = connectResp(name);
        SocketClient http = cluster.connectHttp(1);
        assertThat(resp.callCommand("MEM.LIST", namespace)).asString().startsWith(mayRead ? "[" : "-ERR FORBIDDEN");
        assertThat(resp.callCommand("MEM.REMEMBER", namespace, name, "REQID", name, "TEXT", "t"))
                .asString()
                .startsWith(mayWrite ? "[" : "-ERR FORBIDDEN");
        assertThat(http.postJson("/v1/list", "{'namespace':'" + namespace + "'}", formatHeader(name))
                        .status())
                .isEqualTo(mayRead ? 200 : 403);
        String write = "{'namespace':'%s','id':'%s','request_id':'%s','text':'t'}".formatted(namespace, name, name);
        assertThat(http.postJson("/v1/remember", write, formatHeader(name)).status())
                .isEqualTo(mayWrite ? 200 : 403);
        assertThat((List<?>) getElement(connectResp("operator").callCommand("MEM.GET", namespace, name), 2))
                .hasSize(mayWrite ? 1 : 0);
    }

    @ParameterizedTest
    @EnumSource(RequestKind.class)
    void protectsEveryKindOfDataRequest(RequestKind kind) throws IOException {
        String command = "MEM." + kind.name().replace("_", "") + " other";
        assertThat(cluster.connectResp(1).callInline(command)).asString().startsWith("-ERR UNAUTHENTICATED");
        assertThat(connectResp("agent").callInline(command)).asString().startsWith("-ERR FORBIDDEN");
        SocketClient.Response response = cluster.connectHttp(1).postJson("/v1/" + kind.getLabel(), "{}");
        assertThat(response.status()).isEqualTo(401);
        assertThat(response.headers()).contains("WWW-Authenticate: Bearer");
    }

    @ParameterizedTest
    @CsvSource(textBlock = """
            GET /,                             200, 200, 200
            GET /health,                       200, 200, 200
            GET /v1/status,                    401, 200, 200
            GET /metrics,                      401, 200, 200
            GET /unknown,                      401, 404, 404
            GET /health/../v1/status,          401, 404, 404
            POST /v1/migration/abort,          401, 403, 200
            POST /v1/recovery/declare-current, 401, 403, 400
            """)
    void restrictsEndpoints(String request, int wrongTokenStatus, int agentStatus, int operatorStatus)
            throws IOException {
        SocketClient http = cluster.connectHttp(1);
        List<Integer> statuses = new ArrayList<>();
        // The operator is first, so that a token that outlived its request would show.
        for (String header :
                List.of(formatHeader("operator"), "Accept: */*", formatHeader("agent"), formatHeader("wrong"))) {
            http.sendLines(request + " HTTP/1.1", header, "");
            statuses.add(http.readResponse().status());
        }
        assertThat(statuses).containsExactly(operatorStatus, wrongTokenStatus, agentStatus, wrongTokenStatus);
    }

    @ParameterizedTest
    @ValueSource(strings = {"PING", "HELLO 3", "INFO", "CLUSTER NODES", "COMMAND", "CLIENT ID", "MEM.STATUS"})
    void requiresAnyTokenForConnectionCommands(String command) throws IOException {
        assertThat(cluster.connectResp(1).callInline(command)).asString().startsWith("-ERR UNAUTHENTICATED");
        assertThat(connectResp("monitor").callInline(command)).asString().doesNotStartWith("-");
    }

    @Test
    void reservesUnlistedCommandsForOperators() throws IOException {
        assertThat(connectResp("agent").callInline("FLUSHALL")).asString().startsWith("-ERR FORBIDDEN");
        assertThat(connectResp("operator").callInline("FLUSHALL")).asString().startsWith("-ERR INVALID_ARGUMENT");
    }

    @Test
    void acceptsEveryFormOfAuthAndQuotesNoToken() throws IOException {
        SocketClient client = cluster.connectResp(1);
        assertThat(client.callInline("AUTH default agent-secret")).isEqualTo("+OK");
        assertThat(client.callInline("HELLO 3 AUTH default wrong-secret"))
                .asString()
                .startsWith("-ERR UNAUTHENTICATED")
                .doesNotContain("secret");
        assertThat(client.callInline("MEM.LIST inbox")).asString().startsWith("-ERR UNAUTHENTICATED");
        assertThat(client.callInline("HELLO 3 AUTH default agent-secret"))
                .asString()
                .contains("proto, 3");
        assertThat(client.callInline("MEM.LIST inbox")).isInstanceOf(List.class);
    }

    @Test
    void comparesAllBytesOfALongToken() throws IOException {
        SocketClient client = cluster.connectResp(1);
        assertThat(client.callCommand("AUTH", LONG_TOKEN)).isEqualTo("+OK");
        assertThat(client.callCommand("HELLO", "2", "AUTH", "default", TOKEN_OF_400_BYTES + "suffix"))
                .asString()
                .startsWith("-ERR UNAUTHENTICATED");
    }

    @Test
    void refusesALargeRequestWithoutATokenBeforeItIsComplete() throws IOException {
        SocketClient resp = cluster.connectResp(1);
        resp.sendLines("*2", "$4", "ECHO", "$4000000", "x".repeat(5_000));
        assertThat(resp.readValue()).asString().startsWith("-ERR UNAUTHENTICATED");
        assertThat(resp.isAtEndOfStream()).isTrue();

        SocketClient http = cluster.connectHttp(1);
        http.sendLines("POST /v1/batch HTTP/1.1", "Content-Length: 4000000", "Expect: 100-continue", "");
        assertThat(http.readResponse().status()).isEqualTo(401);
        assertThat(http.isAtEndOfStream()).isTrue();
    }

    @ParameterizedTest
    @CsvSource({"balancer.test, balancer.test, 200", "balancer.test, other.test, 403", "rebound.test, rebound.test, 403"
    })
    void checksHostAndOriginDespiteAValidToken(String host, String origin, int expectedStatus) throws IOException {
        assertThat(cluster.connectHttp(1)
                        .postJson(
                                "/v1/list",
                                "{'namespace':'u'}",
                                formatHeader("operator"),
                                "Host: " + host,
                                "Origin: https://" + origin)
                        .status())
                .isEqualTo(expectedStatus);
    }

    @ParameterizedTest
    @CsvSource(textBlock = """
            /health,                    balancer.test, true
            /health,                    rebound.test,  false
            /health/live,               rebound.test,  false
            http://127.0.0.1:1/health,  rebound.test,  true
            http://rebound.test/health, localhost,     false
            """)
    void sendsAnUnknownHostOnlyTheStatusCodeOfHealth(String target, String host, boolean expectsBody)
            throws IOException {
        SocketClient http = cluster.connectHttp(1);
        http.sendLines("GET " + target + " HTTP/1.1", "Host: " + host, "");
        SocketClient.Response response = http.readResponse();
        assertThat(response.status()).isEqualTo(200);
        assertThat(!response.body().isEmpty()).isEqualTo(expectsBody);
        assertThat(http.getPath("/health").body()).contains("epoch");
    }

    @ParameterizedTest
    @ValueSource(strings = {"/health", "/v1/status"})
    void refusesARepeatedHost(String path) throws IOException {
        SocketClient http = cluster.connectHttp(1);
        http.sendLines("GET " + path + " HTTP/1.1", "Host: localhost", "Host: rebound.test", formatHeader("agent"), "");
        assertThat(http.readResponse().status()).isEqualTo(400);
    }

    @Test
    void followsItsTokensFileAndIgnoresAnInvalidOne() throws Exception {
        SocketClient client = cluster.connectResp(1);
        TokenEntry added = createEntry("added", false, List.of(""), List.of());
        TokenFile.writeTokens(
                tokensFile, Stream.concat(TOKENS.stream(), Stream.of(added)).toList());
        Conditions.waitUntil(
                "the token is valid",
                () -> client.callInline("AUTH added-secret").equals("+OK"));

        try (LogCapture log = new LogCapture()) {
            PrivateFiles.writeText(tokensFile, "rmem_aTokenInPlaceOfTheList");
            assertThat(Conditions.takeNext(log.getMessages()))
                    .contains("previous tokens stay valid", "tokens.json")
                    .doesNotContain("InPlaceOfTheList");
        }
        assertThat(client.callInline("MEM.LIST u")).isInstanceOf(List.class);

        TokenFile.writeTokens(tokensFile, TOKENS);
        Conditions.waitUntil(
                "the open connection loses its access",
                () -> client.callInline("MEM.LIST u").toString().contains("revoked"));
    }

    private static SocketClient connectResp(String name) throws IOException {
        SocketClient client = cluster.connectResp(1);
        assertThat(client.callCommand("AUTH", name + "-secret")).isEqualTo("+OK");
        return client;
    }

    private static String formatHeader(String name) {
        return "authorization: bearer " + name + "-secret";
    }

    private static TokenEntry createEntry(String name, boolean operator, List<String> read, List<String> write) {
        return new TokenEntry(name, TokenEntry.hashToken(name + "-secret"), operator, read, write);
    }
}
