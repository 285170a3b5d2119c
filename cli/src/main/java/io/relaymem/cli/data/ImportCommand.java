package io.relaymem.cli.data;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.databind.node.JsonNodeFactory;
import com.google.common.hash.HashCode;
import io.relaymem.api.parse.MemoryLine;
import io.relaymem.client.Query;
import io.relaymem.client.RelaymemClient;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** {@code relaymem import}. */
@SuppressWarnings("NullAway.Init")
@Command(
        name = "import",
        description = "Stores the memories of a JSON Lines file. After an interruption, run it again with --resume.")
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
            names = "--resume",
            description =
                    "Continues an interrupted import of the same content, and undoes no later change to the lines that it stored.")
    private boolean resume;

    @Option(
            names = "--unknown-outcome",
            paramLabel = "fail|store|skip",
            description =
                    "What a late --resume does with a line that the interrupted import may or may not have stored (default: fail).")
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
        int dimension = client.fetchDimension();
        ClusterIds clusterIds = new ClusterIds(client::findFirstSlot, client::fetchClusterId);
        Importer.Summary summary;
        try (ImportSource source = ImportSource.openFile(file)) {
            HashCode contentHash = source.validateContent(input -> validateLines(input, dimension));
            Importer importer = createImporter(client);
            ImportCheckpoint checkpoint = new ImportCheckpoint(
                    source.getCheckpointDirectory(),
                    contentHash.toString() + overwrite + Objects.toString(targetNamespace, ""),
                    clusterIds,
                    command.commandLine().getErr()::println);
            importer.useCheckpoint(checkpoint);
            if (resume) {
                ImportWindow window = checkpoint.getInterruptedWindow();
                command.commandLine().getErr().println("import: resuming at line " + window.firstLine());
                importer.resumeImport(
                        window,
                        namespace -> client.recall(namespace, Query.list().withLimit(1))
                                .index());
            }
            MemoryLineReader reader = new MemoryLineReader(source.readContent(), dimension, targetNamespace);
            for (MemoryLine line = reader.readMemory(); line != null; line = reader.readMemory()) {
                progress.countMemory();
                clusterIds.useNamespace(new String(line.namespace(), UTF_8));
                importer.addLine(line, reader.getLineNumber());
                if (progress.isFlushDue()) {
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

    private Importer createImporter(RelaymemClient client) {
        // Unless both clocks have passed a line's expiry time, it is written, and the cluster's time decides.
        // A node without a clock anchor states null, which counts as 0.
        long nowMs = Math.min(
                System.currentTimeMillis(),
                client.fetchStatus().at("/clock/time_ms").asLong());
        Importer importer = new Importer(client::writeAsync, overwrite, nowMs);
        importer.setUnknownOutcomePolicy(
                unknownOutcomePolicy,
                (namespace, id) -> client.get(namespace, id).isPresent());
        return importer;
    }

    /** An input with a bad line is refused before anything is written. */
    private void validateLines(InputStream input, int dimension) throws IOException {
        MemoryLineReader reader = new MemoryLineReader(input, dimension, targetNamespace);
        long memoryCount = 0;
        while (reader.readMemory() != null) {
            progress.reportValidated(++memoryCount);
        }
        progress.setTotalCount(memoryCount);
    }
}
