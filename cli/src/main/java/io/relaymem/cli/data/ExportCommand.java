package io.relaymem.cli.data;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.databind.node.JsonNodeFactory;
import io.relaymem.client.Query;
import io.relaymem.client.RelaymemClient;
import io.relaymem.storage.file.LocalDisk;
import java.io.BufferedWriter;
import java.io.IOException;
import java.io.Writer;
import java.nio.channels.Channels;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.nio.file.StandardOpenOption;
import java.util.Objects;
import java.util.Set;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** {@code relaymem export}. */
@Command(name = "export", description = "Writes memories as JSON Lines, for `import`.")
public final class ExportCommand extends DataCommand {
    @Parameters(
            arity = "0..1",
            paramLabel = "FILE",
            description = "A new file, or an earlier export of the same namespaces (default, or -: standard output).")
    private @Nullable Path file;

    @Option(
            names = "--namespace",
            paramLabel = "NAMESPACE",
            description = "Exports only this namespace; repeat the option for several.")
    private @Nullable Set<String> namespaces;

    @Option(names = "--prefix", paramLabel = "PREFIX", description = "Exports only the namespaces with this prefix.")
    private @Nullable String prefix;

    @Option(names = "--overwrite", description = "Replaces FILE whatever it holds, even by an empty export.")
    private boolean overwrite;

    @Option(names = "--json", description = "Prints the summary as one JSON object.")
    private boolean json;

    @Mixin
    private final TransferProgress progress = new TransferProgress();

    /** Lower than the progress, which counts a memory again if it is rewritten during the export. */
    private long lineCount;

    @Override
    void runCommand(RelaymemClient client) throws IOException {
        if (namespaces != null && prefix != null) {
            throw new IllegalArgumentException("at most one of --namespace and --prefix is allowed");
        }
        if (file == null || file.toString().equals("-")) {
            exportLines(client, _ -> {}, this::printLine);
            command.commandLine().getErr().println(formatSummary());
        } else {
            replaceFile(client, file);
            printLine(formatSummary());
        }
    }

    private Object formatSummary() {
        return json
                ? JsonNodeFactory.instance.objectNode().put("exported", lineCount)
                : "memories exported: " + lineCount;
    }

    /** Only its owner can read the new file, and a failed export leaves the previous one. */
    private void replaceFile(RelaymemClient client, Path path) throws IOException {
        Path target = Files.isRegularFile(path) ? path.toRealPath() : path.toAbsolutePath();
        Path directory = target.getParent();
        if (directory == null
                || !Files.isDirectory(directory)
                || (Files.exists(target) && !Files.isRegularFile(target))) {
            throw new IllegalArgumentException("FILE must be a regular file in an existing directory, got " + path);
        }
        boolean replacesFile = overwrite || Files.exists(target);
        ClusterIds clusterIds = new ClusterIds(client::findFirstSlot, client::fetchClusterId);
        ExportReplacement replacement = new ExportReplacement(
                target,
                clusterIds::fetchCurrentId,
                this::isSelected,
                namespace -> client.count(namespace, Query.list()).count() > 0);
        if (!overwrite) {
            replacement.requireEarlierExport();
        }
        Path temporaryFile = Files.createTempFile(directory, "relaymem-export-", ".partial");
        temporaryFile.toFile().deleteOnExit();
        try (FileChannel channel = FileChannel.open(temporaryFile, StandardOpenOption.WRITE)) {
            Writer writer = new BufferedWriter(Channels.newWriter(channel, UTF_8));
            exportLines(
                    client,
                    clusterIds::useNamespace,
                    line -> writer.append(TerminalText.escapeControls(line)).append('\n'));
            writer.flush();
            ExportClusterIds.recordIds(temporaryFile, clusterIds.getUsedIds());
            channel.force(true);
            if (!overwrite) {
                replacement.requireLines(lineCount);
                replacement.requireSameClusters();
            }
            if (!replacesFile) {
                replacement.requireEarlierExport(); // Another process may have created the file meanwhile.
            }
            Files.move(temporaryFile, target, StandardCopyOption.ATOMIC_MOVE);
            new LocalDisk().syncDirectory(directory);
        } finally {
            Files.deleteIfExists(temporaryFile);
        }
    }

    private boolean isSelected(String namespace) {
        return namespaces == null ? prefix == null || namespace.startsWith(prefix) : namespaces.contains(namespace);
    }

    private void exportLines(RelaymemClient client, Consumer<String> beforeNamespace, LineSink output) {
        LineSink countingOutput = line -> {
            output.writeLine(line);
            lineCount++;
        };
        Exporter exporter = new Exporter(client::recallAsync, countingOutput, progress::countMemory);
        Consumer<String> addNamespace = beforeNamespace.andThen(exporter::addNamespace);
        if (namespaces == null) {
            client.forEachNamespace(Objects.requireNonNullElse(prefix, ""), addNamespace);
        } else {
            namespaces.forEach(addNamespace);
        }
        exporter.finishExport();
    }
}
