package io.relaymem.mcp;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assertions.assertTimeoutPreemptively;

import com.fasterxml.jackson.databind.JsonNode;
import io.modelcontextprotocol.client.McpClient;
import io.modelcontextprotocol.client.McpSyncClient;
import io.modelcontextprotocol.client.transport.ServerParameters;
import io.modelcontextprotocol.client.transport.StdioClientTransport;
import io.modelcontextprotocol.json.McpJsonMapper;
import io.modelcontextprotocol.json.jackson2.JacksonMcpJsonMapper;
import io.modelcontextprotocol.spec.McpSchema.CallToolRequest;
import io.modelcontextprotocol.spec.McpSchema.CallToolResult;
import io.modelcontextprotocol.spec.McpSchema.TextContent;
import io.modelcontextprotocol.spec.McpSchema.Tool;
import io.relaymem.cluster.ClusterOptions;
import io.relaymem.cluster.FreePorts;
import io.relaymem.cluster.LocalCluster;
import java.io.IOException;
import java.io.PrintWriter;
import java.io.StringWriter;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.UUID;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Runs the server as a process under the SDK's client, against node processes that require a token and TLS. */
class McpServerTest {
    private static final Duration TIMEOUT = Duration.ofSeconds(60);
    private static final McpJsonMapper MAPPER = new JacksonMcpJsonMapper(MemoryTools.JSON);

    private static LocalCluster cluster;
    private static McpSyncClient agent;

    @BeforeAll
    static void startServers() {
        cluster = LocalCluster.start(
                Path.of("target", "clusters", UUID.randomUUID().toString()),
                ClusterOptions.builder()
                        .nodeCount(3)
                        .tokens(true)
                        .tls(true)
                        .basePort(FreePorts.findBasePort())
                        .build());
        agent = connectAgent("u1");
    }

    @AfterAll
    static void stopServers() {
        Optional.ofNullable(agent).ifPresent(McpSyncClient::closeGracefully);
        cluster.destroy();
    }

    @Test
    void recallsByMeaningAndForgets() throws IOException {
        Map<String, String> factsByQuestion = Map.of(
                "Which foods must be avoided?", "The user is allergic to peanuts.",
                "Any pets?", "The user has a beagle named Rex.",
                "What is their profession?", "The user works as a nurse at a hospital.",
                "Which instrument do they practise?", "The user plays the violin.",
                "Where is the next vacation?", "The user is flying to Lisbon in May.");
        for (String fact : factsByQuestion.values()) {
            callTool(agent, "remember", "{'text':'" + fact + "','tags':['profile']}");
        }

        assertThat(agent.listTools().tools()).map(Tool::name).containsExactlyInAnyOrder("remember", "recall", "forget");
        for (Map.Entry<String, String> fact : factsByQuestion.entrySet()) {
            assertThat(recallTexts(agent, "{'query':'" + fact.getKey() + "','tags':['profile'],'limit':1}"))
                    .containsExactly(fact.getValue());
        }
        String forgetArguments =
                "{'id':" + callTool(agent, "recall", "{'query':'dog'}").at("/memories/0/id") + "}";
        assertThat(callTool(agent, "forget", forgetArguments)).hasToString("{\"forgotten\":true}");
        assertThat(callTool(agent, "forget", forgetArguments)).hasToString("{\"forgotten\":false}");
        assertThat(recallTexts(agent, "{'query':'dog','tags':['profile']}"))
                .hasSize(4)
                .noneMatch(text -> text.contains("beagle"));
    }

    @Test
    void storesARepeatedFactOnceWithExactMetadata() throws IOException {
        String arguments =
                "{'text':'Zoë 😀','tags':['t'],'metadata':{'n':18446744073709551617,'x':0.10000000000000000001},'ttl_seconds':600}";
        callTool(agent, "remember", arguments);
        callTool(agent, "remember", arguments);

        JsonNode memories = callTool(agent, "recall", "{'filter':{'metadata':{'n':{'gt':18446744073709551616}}}}")
                .get("memories");

        assertThat(memories).hasSize(1);
        assertThat(memories.toString().replace('"', '\''))
                .contains(
                        "'text':'Zoë 😀','tags':['t'],'metadata':{'n':18446744073709551617,'x':0.10000000000000000001}",
                        "expires_at_ms")
                .doesNotContain("vector");
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', quoteCharacter = '`', textBlock = """
            remember | {}                                    | text
            remember | {'text':' \\u200b'}                   | text must not be blank
            remember | {'text':'a','namespace':'u2'}         | namespace
            remember | {'text':'a','tags':['embedding:x']}   | must not start with embedding:
            recall   | {'limit':0}                           | limit
            recall   | {'filter':{'tag':1}}                  | each key of filter must be
            forget   | {'id':''}                             | id must not be empty
            """)
    void reportsBadArgumentsToTheAgent(String tool, String arguments, String expectedMessage) {
        assertToolError(agent, tool, arguments, expectedMessage);
    }

    @Test
    void usesAnEndpointAndNeverMixesModels() throws IOException {
        try (MockEmbeddingEndpoint endpoint = new MockEmbeddingEndpoint();
                McpSyncClient other = connectAgent(
                        "u2",
                        "--embedding-url",
                        endpoint.getBaseUrl(),
                        "--embedding-model",
                        MockEmbeddingEndpoint.MODEL_NAME)) {
            callTool(other, "remember", "{'text':'aaab'}");
            callTool(other, "remember", "{'text':'zzzb'}");
            assertToolError(
                    other, "remember", "{'text':'" + MockEmbeddingEndpoint.REFUSED_TEXT + "'}", "the mock refuses");
            assertThat(recallTexts(other, "{'query':'ab'}")).containsExactly("aaab", "zzzb");

            assertThat(reindexWithLocalModel("u2")).isEqualTo("memories embedded: 2, skipped: 0\n");

            JsonNode result = callTool(other, "recall", "{'query':'ab'}");
            assertThat(result.get("memories")).isEmpty();
            assertThat(result.get("warning").asText()).contains(": 2.", "--reindex");
            assertThat(recallTexts(other, "{}")).containsExactly("zzzb", "aaab");
        }
    }

    @Test
    void answersMalformedLinesAndExitsAtTheEndOfItsInput() throws Exception {
        Process server = new ProcessBuilder(createCommand("u1")).start();
        try {
            String initialize =
                    "{'jsonrpc':'2.0','id':7,'method':'initialize','params':{'protocolVersion':'2025-06-18',"
                            + "'capabilities':{},'clientInfo':{'name':'test','version':'1'}}}";
            server.outputWriter(UTF_8)
                    .append("\r\n{oops\n{}\n\uFEFF" + initialize.replace('\'', '"') + "\r\n")
                    .flush();
            List<String> replies = assertTimeoutPreemptively(
                    TIMEOUT, () -> server.inputReader().lines().limit(3).toList());
            assertThat(String.join("\n", replies))
                    .containsSubsequence("-32700", "\n", "-32600", "\n", "\"id\":7,\"result\"");
            server.getOutputStream().close();

            assertThat(server.waitFor(TIMEOUT)).isTrue();
            assertThat(server.exitValue()).isZero();
            assertThat(server.inputReader().readLine()).isNull();
        } finally {
            server.destroyForcibly();
        }
    }

    private static String reindexWithLocalModel(String namespace) {
        StringWriter output = new StringWriter();
        McpMain.createCommandLine()
                .setOut(new PrintWriter(output))
                .execute("--dir", cluster.getDirectory().toString(), "--namespace", namespace, "--reindex");
        return output.toString();
    }

    private static List<String> createCommand(String namespace, String... options) {
        return Stream.concat(
                        Stream.of(
                                Path.of(System.getProperty("java.home"), "bin", "java")
                                        .toString(),
                                "--enable-native-access=ALL-UNNAMED",
                                "-XX:TieredStopAtLevel=1",
                                "--class-path=" + System.getProperty("java.class.path"),
                                McpMain.class.getName(),
                                "--dir=" + cluster.getDirectory(),
                                "--namespace=" + namespace),
                        Stream.of(options))
                .toList();
    }

    private static McpSyncClient connectAgent(String namespace, String... options) {
        List<String> command = createCommand(namespace, options);
        ServerParameters parameters = ServerParameters.builder(command.getFirst())
                .args(command.subList(1, command.size()))
                .addEnvVar("RELAYMEM_EMBEDDING_API_KEY", MockEmbeddingEndpoint.API_KEY)
                .build();
        McpSyncClient client = McpClient.sync(new StdioClientTransport(parameters, MAPPER))
                .initializationTimeout(TIMEOUT)
                .requestTimeout(TIMEOUT)
                .build();
        client.initialize();
        return client;
    }

    private static List<String> recallTexts(McpSyncClient client, String arguments) throws IOException {
        return callTool(client, "recall", arguments).findValuesAsText("text");
    }

    private static JsonNode callTool(McpSyncClient client, String tool, String arguments) throws IOException {
        return MemoryTools.JSON.readTree(sendCall(client, tool, arguments, /* expectsError= */ false));
    }

    private static void assertToolError(McpSyncClient client, String tool, String arguments, String expectedMessage) {
        assertThat(sendCall(client, tool, arguments, /* expectsError= */ true)).contains(expectedMessage);
    }

    /** {@code arguments} is JSON written with single quotes. Returns the text of the result. */
    private static String sendCall(McpSyncClient client, String tool, String arguments, boolean expectsError) {
        CallToolResult result = client.callTool(CallToolRequest.builder(tool)
                .arguments(MAPPER, arguments.replace('\'', '"'))
                .build());
        String text = ((TextContent) result.content().getFirst()).text();
        assertThat(result.isError()).as(text).isEqualTo(expectsError);
        return text;
    }
}
