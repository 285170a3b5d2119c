package io.relaymem.mcp;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assertions.assertTimeoutPreemptively;

import com.fasterxml.jackson.databind.JsonNode;
import io.modelcontextprotocol.spec.McpSchema.Tool;
import io.relaymem.admin.local.ClusterOptions;
import io.relaymem.cluster.FreePorts;
import io.relaymem.cluster.LocalCluster;
import java.io.IOException;
import java.io.PrintWriter;
import java.io.StringWriter;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.UUID;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Runs the server as a process under the SDK's client, against node processes that require a token and TLS. */
class McpServerTest {

    private static LocalCluster cluster;
    private static McpAgent agent;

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
        agent = McpAgent.connect(cluster, "u1");
    }

    @AfterAll
    static void stopServers() {
        Optional.ofNullable(agent).ifPresent(McpAgent::close);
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
            agent.callTool("remember", "{'text':'" + fact + "','tags':['profile']}");
        }

        assertThat(agent.client().listTools().tools())
                .map(Tool::name)
                .containsExactlyInAnyOrder("remember", "recall", "forget");
        for (Map.Entry<String, String> fact : factsByQuestion.entrySet()) {
            assertThat(agent.recallTexts("{'query':'" + fact.getKey() + "','tags':['profile'],'limit':1}"))
                    .containsExactly(fact.getValue());
        }
        String forgetArguments =
                "{'id':" + agent.callTool("recall", "{'query':'dog'}").at("/memories/0/id") + "}";
        assertThat(agent.callTool("forget", forgetArguments)).hasToString("{\"forgotten\":true}");
        assertThat(agent.callTool("forget", forgetArguments)).hasToString("{\"forgotten\":false}");
        assertThat(agent.recallTexts("{'query':'dog','tags':['profile']}"))
                .hasSize(4)
                .noneMatch(text -> text.contains("beagle"));
    }

    @Test
    void storesARepeatedFactOnceWithExactMetadata() throws IOException {
        String arguments =
                "{'text':'Zoë 😀','tags':['t'],'metadata':{'n':18446744073709551617,'x':0.10000000000000000001},'ttl_seconds':600}";
        agent.callTool("remember", arguments);
        agent.callTool("remember", arguments);

        JsonNode memories = agent.callTool("recall", "{'filter':{'metadata':{'n':{'gt':18446744073709551616}}}}")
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
            recall   | {'query':'tea','filter':{'tags':['food']}}        | tags
            recall   | {'query':'tea','filter':{'tags':1}}               | tags
            recall   | {'query':'tea','filter':{'tags':{'none':'food'}}} | none
            forget   | {'id':''}                             | id must not be empty
            """)
    void reportsBadArgumentsToTheAgent(String tool, String arguments, String expectedMessage) {
        agent.assertToolError(tool, arguments, expectedMessage);
    }

    @Test
    void usesAnEndpointAndNeverMixesModels() throws IOException {
        try (MockEmbeddingEndpoint endpoint = new MockEmbeddingEndpoint();
                McpAgent other = McpAgent.connect(cluster, "u2", endpoint.listOptions())) {
            other.callTool("remember", "{'text':'aaab'}");
            other.callTool("remember", "{'text':'zzzb'}");
            other.assertToolError(
                    "remember", "{'text':'" + MockEmbeddingEndpoint.REFUSED_TEXT + "'}", "the mock refuses");
            assertThat(other.recallTexts("{'query':'ab'}")).containsExactly("aaab", "zzzb");

            assertThat(reindexWithLocalModel("u2")).isEqualTo("memories embedded: 2, skipped: 0\n");

            JsonNode result = other.callTool("recall", "{'query':'ab'}");
            assertThat(result.get("memories")).isEmpty();
            assertThat(result.get("warning").asText()).contains(": 2.", "--reindex");
            assertThat(other.recallTexts("{}")).containsExactly("zzzb", "aaab");
        }
    }

    @Test
    void answersMalformedLinesAndExitsAtTheEndOfItsInput() throws Exception {
        Process server = new ProcessBuilder(McpAgent.createCommand(cluster, "u1")).start();
        try {
            String initialize =
                    "{'jsonrpc':'2.0','id':7,'method':'initialize','params':{'protocolVersion':'2025-06-18',"
                            + "'capabilities':{},'clientInfo':{'name':'test','version':'1'}}}";
            server.outputWriter(UTF_8)
                    .append("\r\n{oops\n{}\n\uFEFF" + initialize.replace('\'', '"') + "\r\n")
                    .flush();
            List<String> replies = assertTimeoutPreemptively(
                    McpAgent.TIMEOUT,
                    () -> server.inputReader().lines().limit(3).toList());
            assertThat(String.join("\n", replies))
                    .containsSubsequence("-32700", "\n", "-32600", "\n", "\"id\":7,\"result\"");
            server.getOutputStream().close();

            assertThat(server.waitFor(McpAgent.TIMEOUT)).isTrue();
            assertThat(server.exitValue()).isZero();
            assertThat(server.inputReader().readLine()).isNull();
        } finally {
            server.destroyForcibly();
        }
    }

    @Test
    void refusesAClusterWhoseIdIsNotInItsDirectory() throws IOException {
        String clusterId = cluster.getStatuses().getFirst().getClusterId();
        String otherId = UUID.randomUUID().toString();
        // Invalid files stand for unreadable ones, which a test cannot create as root.
        for (String acceptedId : List.of(clusterId, "invalid-id")) {
            replaceConfiguredId(clusterId, otherId);
            // A server checks the id only until it has accepted the cluster, so each case has its own.
            try (McpAgent agent = McpAgent.connect(cluster, "empty")) {
                agent.assertToolError("forget", "{'id':'m1'}", "another cluster");

                replaceConfiguredId(otherId, acceptedId);
                agent.callTool("forget", "{'id':'m1'}");
            } finally {
                replaceConfiguredId(acceptedId, clusterId);
                replaceConfiguredId(otherId, clusterId);
            }
        }
    }

    private void replaceConfiguredId(String oldId, String newId) throws IOException {
        for (int nodeId : cluster.getNodeIds()) {
            Path file = cluster.getConfigFile(nodeId);
            Files.writeString(file, Files.readString(file).replace(oldId, newId));
        }
    }

    @Test
    void answersEveryCallBeforeItExitsEvenIfTheClusterIsDown() throws Exception {
        String call =
                "{'jsonrpc':'2.0','id':%d,'method':'tools/call','params':{'name':'recall','arguments':{'tags':null}}}\n";
        String input = "{'jsonrpc':'2.0','id':'early','method':'tools/list'}\n"
                + "{'jsonrpc':'2.0','id':'é','method':'ping'}\n"
                + "{'jsonrpc':'2.0','id':'i','method':'initialize','params':{'protocolVersion':'2025-06-18',"
                + "'capabilities':{},'clientInfo':{'name':'test','version':'1'}}}\n"
                + "{'jsonrpc':'2.0','method':'notifications/initialized'}\n"
                + IntStream.range(0, 300).mapToObj(call::formatted).collect(Collectors.joining());
        Map<String, String> resultsByTarget = Map.of(
                "--dir=" + cluster.getDirectory(),
                "memories",
                "--address=127.0.0.1:" + FreePorts.findBasePort(),
                "NO_QUORUM");
        for (Map.Entry<String, String> target : resultsByTarget.entrySet()) {
            Process server = new ProcessBuilder(McpAgent.createCommand(cluster, "empty").stream()
                            .map(argument -> argument.startsWith("--dir=") ? target.getKey() : argument)
                            .toList())
                    .start();
            try {
                server.outputWriter(ISO_8859_1).append(input.replace('\'', '"')).close();

                List<String> replies = assertTimeoutPreemptively(
                        McpAgent.TIMEOUT, () -> server.inputReader().lines().toList());

                assertThat(replies)
                        .filteredOn(reply -> reply.contains(target.getValue()))
                        .hasSize(300);
                assertThat(replies.get(0)).contains("early", "must be initialize");
                assertThat(replies.get(1)).contains("UTF-8");
                assertThat(server.waitFor()).isZero();
            } finally {
                server.destroyForcibly();
            }
        }
    }

    private static String reindexWithLocalModel(String namespace) {
        StringWriter output = new StringWriter();
        McpMain.createCommandLine()
                .setOut(new PrintWriter(output))
                .execute("--dir", cluster.getDirectory().toString(), "--namespace", namespace, "--reindex");
        return output.toString();
    }
}
