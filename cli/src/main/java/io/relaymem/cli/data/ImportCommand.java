package io.relaymem.cli.data;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.JsonNodeFactory;
import io.relaymem.api.parse.MemoryLine;
import io.relaymem.client.Query;
import io.relaymem.client.RelaymemClient;
import io.relaymem.cluster.support.StateDirectory;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Objects;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** {@code relaymem import}. */
@SuppressWarnings("NullAway.Init")
@Command(
        name = "import",
        description = "Stores the memories of a JSON Lines file. Safe to run again after an interruption.")
public final class ImportCommand extends DataCommand {
    @Parameters(
            paramLabel = "FILE",
            description =
                    "One memory on each line, such as {\"namespace\":\"u1\",\"id\":\"m1\",\"text\":\"likes tea\"}; - is standard input.")
    private Path file;

    @Option(names = "--namespace", paramLabel = "NAMESPACE", description = "Stores all memories in this namespace.")
    private @Nullable String targetNamespace;

    @Option(names = "--overwrite", description = "Replaces the memories that exist already. By default, they are kept.")
    private boolean overwrite;

    @Option(
            names = "--unknown-outcome",
            paramLabel = "fail|store|skip",
            description =
                    "What a late rerun does with a line that the interrupted import may or may not have stored, and a repeated pipe with its lines (default: fail).")
    private Importer.UnknownOutcomePolicy unknownOutcomePolicy = Importer.UnknownOutcomePolicy.FAIL;

    @Option(names = "--json", description = "Prints the summary as one JSON object.")
    private boolean json;

    @Mixin
    private final TransferProgress progress = new TransferProgress();

    @Override
    void runCommand(RelaymemClient client) throws IOException {
        if (Files.isDirectory(file)) {
            throw new IllegalArgumentException("FILE must not be a directory, got '" + file + "'");
        }
        JsonNode status = client.fetchStatus();
        int dimension = status.required("dimension").intValue();
        // Unless both clocks have passed a line's expiry time, it is written, and the cluster's time decides.
        // A node without a clock anchor states null, which counts as 0.
        long nowMs =
                Math.min(System.currentTimeMillis(), status.at("/clock/time_ms").asLong());
        Importer importer = new Importer(client::writeAsync, overwrite, nowMs);
        importer.setUnknownOutcomePolicy(
                unknownOutcomePolicy,
                (namespace, id) -> client.get(namespace, id).isPresent());
        boolean isStandardInput = file.toString().equals("-");
        boolean isPipe = isStandardInput || !Files.isRegularFile(file);
        if (!isPipe) {
            progress.setTotalCount(validateFile(dimension));
        }
        ClusterIds clusterIds = new ClusterIds(client::findFirstSlot, client::fetchClusterId);
        Importer.Summary summary;
        try (InputStream source = isStandardInput ? System.in : Files.newInputStream(file);
                InputStream input = isPipe ? new PipeInput(source) : source;
                ImportCheckpoint checkpoint = openCheckpoint(clusterIds, input, dimension)) {
            importer.useCheckpoint(
                    checkpoint,
                    namespace ->
                            client.recall(namespace, Query.list().withLimit(1)).index());
            MemoryLineReader reader = new MemoryLineReader(input, dimension, targetNamespace);
            for (MemoryLine line = reader.readMemory(); line != null; line = reader.readMemory()) {
                progress.countMemory();
                clusterIds.useNamespace(new String(line.namespace(), UTF_8));
                checkpoint.recordLine(reader);
                importer.addLine(line, reader.getLineNumber());
                if (progress.isFlushDue() || (isPipe && !reader.hasBufferedInput())) {
                    importer.flushEarly();
                }
            }
            summary = importer.finishImport();
            checkpoint.finishImport();
        }
        printLine(
                json
                        ? JsonNodeFactory.instance.pojoNode(summary)
                        : "memories imported: %d, kept because they exist: %d, skipped because they expired: %d"
                                .formatted(summary.imported(), summary.existing(), summary.expired()));
    }

    private ImportCheckpoint openCheckpoint(ClusterIds clusterIds, InputStream input, int dimension)
            throws IOException {
        String options = overwrite + Objects.toString(targetNamespace, "");
        Consumer<String> notices = command.commandLine().getErr()::println;
        return input instanceof PipeInput pipe
                ? ImportCheckpoint.openForPipe(
                        StateDirectory.getPath(),
                        pipe,
                        start -> new MemoryLineReader(start, dimension, targetNamespace),
                        options,
                        clusterIds,
                        notices)
                : ImportCheckpoint.openForFile(file, options, clusterIds, notices);
    }

    /** Returns the number of memories. A file with a bad line is refused before anything is written. */
    private long validateFile(int dimension) throws IOException {
        try (InputStream input = Files.newInputStream(file)) {
            MemoryLineReader reader = new MemoryLineReader(input, dimension, targetNamespace);
            long memoryCount = 0;
            while (reader.readMemory() != null) {
                progress.reportValidated(++memoryCount);
            }
            return memoryCount;
        }
    }
}
