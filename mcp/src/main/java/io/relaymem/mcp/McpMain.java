package io.relaymem.mcp;

import io.modelcontextprotocol.json.McpJsonMapper;
import io.modelcontextprotocol.json.jackson2.JacksonMcpJsonMapper;
import io.modelcontextprotocol.server.McpServer;
import io.modelcontextprotocol.spec.McpSchema.ServerCapabilities;
import io.relaymem.client.ClientOptions;
import io.relaymem.client.Query;
import io.relaymem.client.RelaymemClient;
import io.relaymem.cluster.option.ArgumentRules;
import io.relaymem.cluster.option.ConnectionOptions;
import java.io.IOException;
import java.time.Duration;
import java.util.Objects;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Spec;

/** The entry point of {@code relaymem mcp}. It has its own jar, so that nodes do not contain the embedding model. */
@SuppressWarnings("NullAway.Init")
@Command(
        name = "relaymem mcp",
        sortOptions = false,
        abbreviateSynopsis = true,
        description =
                "Serves the tools remember, recall and forget for one namespace, by the Model Context Protocol on standard input and output.")
public final class McpMain implements Callable<Void> {
    /** How long one text may wait for a rate-limited endpoint. An MCP client has its own timeout for a tool call. */
    private static final Duration TOOL_RETRY_TIMEOUT = Duration.ofSeconds(10);

    private static final Duration REINDEX_RETRY_TIMEOUT = Duration.ofMinutes(5);

    @Spec
    private CommandSpec command;

    @Option(
            names = "--namespace",
            paramLabel = "NAMESPACE",
            required = true,
            description = "The only namespace that the tools can use.")
    private String namespace;

    @Mixin
    private ConnectionOptions connection;

    @Mixin
    private EmbeddingOptions embedding;

    @Option(
            names = "--reindex",
            description = "Embeds the memories whose current text this model has not embedded, and exits.")
    private boolean reindex;

    @Option(
            names = "--replace-vectors",
            description = "Lets --reindex also replace the vectors that an application wrote.")
    private boolean replacesVectors;

    @Option(
            names = {"-h", "--help"},
            usageHelp = true,
            description = "Show this help message and exit.")
    boolean helpRequested;

    public static void main(String[] arguments) {
        System.setProperty("logback.configurationFile", "io/relaymem/mcp/logback.xml");
        System.exit(createCommandLine().execute(arguments));
    }

    static CommandLine createCommandLine() {
        return ArgumentRules.applyRules(new CommandLine(new McpMain()))
                .setExecutionExceptionHandler((exception, commandLine, _) -> {
                    commandLine
                            .getErr()
                            .println("relaymem: " + Objects.requireNonNullElse(exception.getMessage(), exception));
                    return CommandLine.ExitCode.SOFTWARE;
                });
    }

    @Override
    public @Nullable Void call() throws IOException, InterruptedException {
        if (replacesVectors && !reindex) {
            throw new IllegalArgumentException("--replace-vectors requires --reindex");
        }
        Duration retryTimeout = reindex ? REINDEX_RETRY_TIMEOUT : TOOL_RETRY_TIMEOUT;
        String[] addresses = connection.listAddresses();
        try (RelaymemClient client = RelaymemClient.connect(
                ClientOptions.DEFAULTS.withCredentials(connection.readCredentials()), addresses)) {
            client.count(namespace, Query.list()); // An invalid or forbidden namespace fails the start, not each call.
            SemanticMemory memory = new SemanticMemory(
                    client, namespace, embedding.createEmbedder(client.fetchDimension(), retryTimeout));
            if (reindex) {
                Reindexer reindexer = new Reindexer(
                        memory, replacesVectors, command.commandLine().getErr()::println);
                command.commandLine().getOut().println(reindexer.reindexMemories());
            } else {
                serveTools(new MemoryTools(memory));
            }
        }
        return null;
    }

    private static void serveTools(MemoryTools tools) throws IOException, InterruptedException {
        McpJsonMapper mapper = new JacksonMcpJsonMapper(MemoryTools.JSON);
        StdioSession session = new StdioSession(mapper);
        McpServer.sync(session)
                .jsonMapper(mapper)
                .serverInfo(
                        "relaymem",
                        Objects.requireNonNullElse(McpMain.class.getPackage().getImplementationVersion(), "unpackaged"))
                .instructions(
                        "Long-term memory. Recall before answering what may depend on earlier conversations, and remember lasting facts.")
                .capabilities(ServerCapabilities.builder().tools(false).build())
                .validateToolInputs(true)
                .tools(tools.loadSpecifications())
                .build();
        session.waitUntilClosed();
    }
}
