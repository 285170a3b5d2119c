package io.relaymem.mcp;

import static io.relaymem.mcp.MemoryTools.JSON;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import io.relaymem.client.Change;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** The lines of a server process, whose JSON is written with single quotes. */
class McpProtocolTest extends SharedNamespaceFixture {
    private static final String METADATA = "'_meta':{'io.modelcontextprotocol/protocolVersion':'2026-07-28',"
            + "'io.modelcontextprotocol/clientCapabilities':{}}";

    @Test
    void servesTheStatelessRevisionWithoutAHandshake(@TempDir Path directory) throws Exception {
        Map<String, JsonNode> responses = exchangeMessages(
                directory,
                formatRequest("discover", "server/discover", METADATA),
                formatRequest("list", "tools/list", METADATA),
                formatCall("call", "remember", "{'id':'m1','text':'tea'}"),
                formatCall("tool", "other", "{}"),
                formatRequest("method", "ping", METADATA),
                formatRequest("version", "tools/list", METADATA.replace("2026", "2099")),
                formatRequest("capabilities", "tools/list", METADATA.replace("clientCapabilities", "other")));

        for (String id : List.of("discover", "list", "call")) {
            JsonNode result = responses.get(id).get("result");
            assertThat(result.get("resultType").asText()).isEqualTo("complete");
            assertThat(result.at("/_meta/io.modelcontextprotocol~1serverInfo/name")
                            .asText())
                    .isEqualTo("relaymem");
            assertThat(result.has("ttlMs") && result.has("cacheScope")).isEqualTo(!id.equals("call"));
        }
        assertThat(responses.get("discover").at("/result/supportedVersions").toString())
                .contains("2026-07-28", "2025-11-25");
        assertThat(responses.get("list").at("/result/tools")).hasSize(3);
        assertThat(getMemory("m1").text()).isEqualTo("tea");
        assertThat(Stream.of("tool", "method", "version", "capabilities"))
                .map(id -> responses.get(id).at("/error/code").asInt())
                .containsExactly(-32602, -32601, -32022, -32602);
        assertThat(responses.get("version").at("/error/data/requested").asText())
                .isEqualTo("2099-07-28");
    }

    @Test
    void refusesLargeMessagesByTheirIdsAndContinues(@TempDir Path directory) throws Exception {
        Map<String, JsonNode> responses = exchangeMessages(
                directory,
                formatCall("chinese", "remember", "{'text':'" + "茶".repeat(3_000_000) + "'}"),
                formatCall("ascii", "recall", "{'query':'" + "x".repeat(40_000_000) + "'}"),
                formatRequest("list", "tools/list", "'cursor':'" + "x".repeat(2_000_000) + "'"),
                "{'a':'" + "x".repeat(2_000_000),
                formatCall("escaped", "remember", "{'id':'m1','text':'" + "\\u0001".repeat(65_000) + " tea'}"));

        for (String id : List.of("chinese", "ascii")) {
            assertThat(responses.get(id).at("/result/isError").asBoolean()).isTrue();
            assertThat(responses.get(id).at("/result/content/0/text").asText()).startsWith("TOO_LARGE");
        }
        assertThat(responses.get("list").at("/error/code").asInt()).isEqualTo(-32600);
        assertThat(responses.get("").at("/error/code").asInt()).isEqualTo(-32700);
        assertThat(getMemory("m1").text()).endsWith("tea");
    }

    @Test
    void sendsNoResponseToACancelledCall() throws Exception {
        CompletableFuture<Void> cancellation = new CompletableFuture<>();
        try (MockEmbeddingEndpoint endpoint = new MockEmbeddingEndpoint()) {
            endpoint.setInterceptor(_ -> cancellation
                    .thenApply(_ -> (MockEmbeddingEndpoint.Refusal) null)
                    .join());
            ProcessBuilder builder =
                    new ProcessBuilder(McpAgent.createCommand(cluster, NAMESPACE, endpoint.listOptions()));
            builder.environment().putAll(MockEmbeddingEndpoint.ENVIRONMENT);
            Process server = builder.start();
            try {
                server.outputWriter(UTF_8)
                        .append(joinLines(
                                formatCall("call", "recall", "{'query':'tea'}"),
                                "{'jsonrpc':'2.0','method':'notifications/cancelled','params':{'requestId':'call'}}",
                                formatRequest("list", "tools/list", METADATA)))
                        .close();
                assertThat(server.inputReader(UTF_8).readLine()).contains("\"id\":\"list\"");
                cancellation.complete(null);

                assertThat(server.inputReader(UTF_8).readLine()).isNull();
            } finally {
                cancellation.complete(null);
                server.destroyForcibly();
            }
        }
    }

    @Test
    void abbreviatesMemoriesBeyondTheBudgetOfAResult() throws IOException {
        String text = "😀".repeat(7_000);
        applyChanges(IntStream.range(100, 200)
                .mapToObj(i -> Change.remember("m" + i, text).withMetadata("{\"a\":\"" + "x".repeat(9_000) + "\"}"))
                .toArray(Change[]::new));
        try (McpAgent agent = McpAgent.connect(cluster, NAMESPACE)) {
            JsonNode result = agent.callTool("recall", "{'limit':100}");

            assertThat(result.toString().getBytes(UTF_8).length).isLessThan(100_000);
            assertThat(result.findValuesAsText("text"))
                    .hasSize(100)
                    .startsWith(text)
                    .endsWith("😀".repeat(100));
            assertThat(result.get("warning").asText()).contains("abbreviated", ": 99.");
            assertThat(agent.recallTexts("{'filter':{'id':'m199'}}")).containsExactly(text);
        }
    }

    @Test
    void applicationObtainsTheVectorsAndTagsOfTheServer(@TempDir Path directory) throws Exception {
        List<JsonNode> results = runServer(
                directory,
                1,
                joinLines("'Allergic to peanuts'\r", "", "no JSON", "'茶'", "'Zoë plays chess'"),
                "--embed");

        assertThat(results).map(result -> result.has("error")).containsExactly(false, true, true, false);
        applyChanges(Change.remember("application", "Zoë plays chess")
                .withVector(JSON.treeToValue(results.getLast().get("vector"), float[].class))
                .withTags(JSON.treeToValue(results.getLast().get("tags"), String[].class)));
        try (McpAgent agent = McpAgent.connect(cluster, NAMESPACE)) {
            agent.callTool("remember", "{'id':'agent','text':'Allergic to peanuts'}");
            assertThat(getMemory("agent").vector())
                    .isEqualTo(JSON.treeToValue(results.getFirst().get("vector"), float[].class));
            JsonNode recall = agent.callTool("recall", "{'query':'Any board games?'}");
            assertThat(recall.findValuesAsText("id")).containsExactly("application", "agent");
            assertThat(recall.has("warning")).isFalse();
        }
    }

    /** The id is the last member, as in the messages of the TypeScript SDK. */
    private static String formatRequest(String id, String method, String parameters) {
        return "{'method':'" + method + "','params':{" + parameters + "},'jsonrpc':'2.0','id':'" + id + "'}";
    }

    private static String formatCall(String id, String tool, String arguments) {
        return formatRequest(id, "tools/call", "'name':'" + tool + "','arguments':" + arguments + "," + METADATA);
    }

    private static String joinLines(String... lines) {
        return String.join("\n", lines).replace('\'', '"') + "\n";
    }

    private Map<String, JsonNode> exchangeMessages(Path directory, String... messages) throws Exception {
        List<JsonNode> responses = runServer(directory, 0, joinLines(messages));
        assertThat(responses).hasSameSizeAs(messages);
        return responses.stream()
                .collect(Collectors.toMap(response -> response.path("id").asText(), response -> response));
    }

    private List<JsonNode> runServer(Path directory, int expectedExitCode, String input, String... options)
            throws Exception {
        Path outputFile = directory.resolve("output");
        Process server = new ProcessBuilder(McpAgent.createCommand(cluster, NAMESPACE, options))
                .redirectInput(
                        Files.writeString(directory.resolve("input"), input).toFile())
                .redirectOutput(outputFile.toFile())
                .start();
        try {
            assertThat(server.waitFor(McpAgent.TIMEOUT)).isTrue();
            assertThat(server.exitValue()).isEqualTo(expectedExitCode);
        } finally {
            server.destroyForcibly();
        }
        List<JsonNode> results = new ArrayList<>();
        for (String line : Files.readAllLines(outputFile)) {
            results.add(JSON.readTree(line));
        }
        return results;
    }
}
