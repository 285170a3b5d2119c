package io.relaymem.mcp;

import static org.assertj.core.api.Assertions.assertThat;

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
import io.relaymem.cluster.LocalCluster;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;

/** A server process under the SDK's client. The {@code arguments} of a call are JSON written with single quotes. */
record McpAgent(McpSyncClient client) implements AutoCloseable {
    static final Duration TIMEOUT = Duration.ofSeconds(60);

    private static final McpJsonMapper MAPPER = new JacksonMcpJsonMapper(MemoryTools.JSON);

    static List<String> createCommand(LocalCluster cluster, String namespace, String... options) {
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

    static McpAgent connect(LocalCluster cluster, String namespace, String... options) {
        List<String> command = createCommand(cluster, namespace, options);
        ServerParameters parameters = ServerParameters.builder(command.getFirst())
                .args(command.subList(1, command.size()))
                .env(MockEmbeddingEndpoint.ENVIRONMENT)
                .build();
        McpSyncClient client = McpClient.sync(new StdioClientTransport(parameters, MAPPER))
                .initializationTimeout(TIMEOUT)
                .requestTimeout(TIMEOUT)
                .build();
        client.initialize();
        return new McpAgent(client);
    }

    List<String> recallTexts(String arguments) throws IOException {
        return callTool("recall", arguments).findValuesAsText("text");
    }

    JsonNode callTool(String tool, String arguments) throws IOException {
        return MemoryTools.JSON.readTree(sendCall(tool, arguments, /* expectsError= */ false));
    }

    /** Unlike the text form, these {@code arguments} may contain quotes. */
    JsonNode callTool(String tool, Map<String, String> arguments) throws IOException {
        return callTool(tool, MemoryTools.JSON.writeValueAsString(arguments).replace("'", "\\u0027"));
    }

    void assertToolError(String tool, String arguments, String expectedMessage) {
        assertThat(sendCall(tool, arguments, /* expectsError= */ true)).contains(expectedMessage);
    }

    @Override
    public void close() {
        client.closeGracefully();
    }

    private String sendCall(String tool, String arguments, boolean expectsError) {
        CallToolResult result = client.callTool(CallToolRequest.builder(tool)
                .arguments(MAPPER, arguments.replace('\'', '"'))
                .build());
        String text = ((TextContent) result.content().getFirst()).text();
        assertThat(result.isError()).as(text).isEqualTo(expectsError);
        return text;
    }
}
