package io.relaymem.mcp;

import com.google.common.base.Suppliers;
import io.relaymem.admin.option.ArgumentRules;
import io.relaymem.admin.option.ConnectionOptions;
import io.relaymem.api.RequestException;
import io.relaymem.client.ClientOptions;
import io.relaymem.client.Query;
import io.relaymem.client.RelaymemClient;
import io.relaymem.mcp.embedding.Embedder;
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
public final class McpMain implements Callable<Integer> {
    /** How long one text may wait for a rate-limited endpoint. An MCP client has its own timeout for a tool call. */
    private static final Duration TOOL_RETRY_TIMEOUT = Duration.ofSeconds(10);

    private static final Duration REINDEX_RETRY_TIMEOUT = Duration.ofMinutes(5);

    @Spec
    private CommandSpec command;

    @Option(
            names = "--namespace",
            paramLabel = "NAMESPACE",
            description = "The only namespace that the tools can use. Required, except with --embed.")
    private @Nullable String namespace;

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
            names = "--verify-vectors",
            description = "Makes --reindex embed every text again, and replace this model's vectors that differ.")
    private boolean verifiesVectors;

    @Option(
            names = "--embed",
            description =
                    "Instead of serving the tools, reads a JSON string from each line, and prints the vector and the tags that remember would store for it.")
    private boolean embed;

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
    public Integer call() throws IOException, InterruptedException {
        if ((replacesVectors || verifiesVectors) && !reindex) {
            throw new IllegalArgumentException("--replace-vectors and --verify-vectors require --reindex");
        }
        if (embed && reindex) {
            throw new IllegalArgumentException("--embed and --reindex exclude each other");
        }
        if (namespace == null && !embed) {
            throw new CommandLine.ParameterException(
                    command.commandLine(), "Missing required option: '--namespace=NAMESPACE'");
        }
        Duration retryTimeout = reindex ? REINDEX_RETRY_TIMEOUT : TOOL_RETRY_TIMEOUT;
        String[] addresses = connection.listAddresses();
        ClientOptions options = ClientOptions.DEFAULTS.withCredentials(connection.readCredentials());
        Supplier<RelaymemClient> connector =
                () -> RelaymemClient.connect(options, connection::acceptsClusterId, addresses);
        if (embed) {
            EmbeddingFilter filter;
            try (RelaymemClient client = connector.get()) {
                Embedder embedder = embedding.createEmbedder(client.fetchDimension(), retryTimeout);
                filter = new EmbeddingFilter(
                        embedder, new EmbeddingTags(embedder, SemanticMemory.fetchVectorType(client)));
            }
            boolean isComplete = filter.embedLines(System.in, System.out);
            return isComplete ? CommandLine.ExitCode.OK : CommandLine.ExitCode.SOFTWARE;
        }
        if (reindex) {
            try (RelaymemClient client = connector.get()) {
                Reindexer reindexer = new Reindexer(
                        openMemory(client, retryTimeout),
                        new Reindexer.Options(replacesVectors, verifiesVectors),
                        command.commandLine().getErr()::println);
                command.commandLine().getOut().println(reindexer.reindexMemories());
            }
            return CommandLine.ExitCode.OK;
        }
        // The client lasts as long as the process.
        Supplier<RelaymemClient> client = Suppliers.memoize(connector::get);
        Supplier<MemoryTools> tools = Suppliers.memoize(() -> new MemoryTools(openMemory(client.get(), retryTimeout)));
        try {
            var _ = tools.get();
        } catch (RequestException e) {
            if (!e.getCode().isRetryable()) {
                throw e;
            }
            command.commandLine().getErr().println("relaymem: each tool call will try again: " + e.getMessage());
        }
        new StdioServer(new McpProtocol(new ToolCatalog(tools)), System.in, System.out).serveRequests();
        return CommandLine.ExitCode.OK;
    }

    private SemanticMemory openMemory(RelaymemClient client, Duration retryTimeout) {
        String name = Objects.requireNonNull(namespace);
        client.count(name, Query.list()); // An invalid or forbidden namespace fails the start, not each call.
        return new SemanticMemory(client, name, embedding.createEmbedder(client.fetchDimension(), retryTimeout));
    }
}
