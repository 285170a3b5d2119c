package io.relaymem.mcp;

import com.google.common.base.Suppliers;
import io.modelcontextprotocol.json.McpJsonMapper;
import io.modelcontextprotocol.json.jackson2.JacksonMcpJsonMapper;
import io.modelcontextprotocol.server.McpServer;
import io.modelcontextprotocol.spec.McpSchema.ServerCapabilities;
import io.relaymem.api.RequestException;
import io.relaymem.client.ClientOptions;
import io.relaymem.client.Query;
import io.relaymem.client.RelaymemClient;
import io.relaymem.cluster.option.ArgumentRules;
import io.relaymem.cluster.option.ConnectionOptions;
import java.io.IOException;
import java.time.Duration;
import java.util.Objects;
import java.util.concurrent.Callable;
import java.util.function.Supplier;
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
        ClientOptions options = ClientOptions.DEFAULTS.withCredentials(connection.readCredentials());
        if (reindex) {
            try (RelaymemClient client = RelaymemClient.connect(options, connection::acceptsClusterId, addresses)) {
                Reindexer reindexer = new Reindexer(
                        openMemory(client, retryTimeout),
                        replacesVectors,
                        command.commandLine().getErr()::println);
                command.commandLine().getOut().println(reindexer.reindexMemories());
            }
            return null;
        }
        // The client lasts as long as the process.
        Supplier<RelaymemClient> client =
                Suppliers.memoize(() -> RelaymemClient.connect(options, connection::acceptsClusterId, addresses));
        Supplier<MemoryTools> tools = Suppliers.memoize(() -> new MemoryTools(openMemory(client.get(), retryTimeout)));
        try {
            var _ = tools.get();
        } catch (RequestException e) {
            if (!e.getCode().isRetryable()) {
                throw e;
            }
            command.commandLine().getErr().println("relaymem: each tool call will try again: " + e.getMessage());
        }
        serveTools(tools);
        return null;
    }

    private SemanticMemory openMemory(RelaymemClient client, Duration retryTimeout) {
        client.count(namespace, Query.list()); // An invalid or forbidden namespace fails the start, not each call.
        return new SemanticMemory(client, namespace, embedding.createEmbedder(client.fetchDimension(), retryTimeout));
    }

    private static void serveTools(Supplier<MemoryTools> tools) throws IOException, InterruptedException {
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
                .tools(MemoryTools.loadSpecifications(tools))
                .build();
        session.waitUntilClosed();
    }
}
