package io.relaymem.cli.data;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.core.JsonProcessingException;
import com.fasterxml.jackson.databind.ObjectMapper;
import com.google.common.collect.ImmutableList;
import com.google.common.collect.MapDifference;
import com.google.common.collect.Maps;
import com.google.common.hash.Hashing;
import com.google.common.io.MoreFiles;
import io.relaymem.cluster.support.StateDirectory;
import java.io.IOException;
import java.nio.file.DirectoryStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.nio.file.StandardOpenOption;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.UUID;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * The file that records the latest window of an import, until that is complete. It is beside the imported file if possible, and
 * otherwise in the {@link StateDirectory}.
 */
final class ImportCheckpoint {
    private static final ObjectMapper JSON = new ObjectMapper();

    private record Content(Map<String, String> clusterIds, ImportWindow window, PipeInput.@Nullable Prefix prefix) {}

    private final Map<String, String> clusterIds;
    private final Consumer<String> notices;
    private final @Nullable PipeInput pipe;
    private Path path;
    private @Nullable ImportWindow interruptedWindow;
    private boolean hasFailed;

    /** Finds the checkpoint of an interrupted import of the same content, with the same {@code options} and clusters. */
    static ImportCheckpoint openForFile(
            Path importedFile, String options, Map<String, String> clusterIds, Consumer<String> notices)
            throws IOException {
        Path parent = importedFile.toAbsolutePath().resolveSibling("");
        String key = MoreFiles.asByteSource(importedFile).hash(Hashing.sha256()) + options;
        return new ImportCheckpoint(
                Files.isWritable(parent) ? parent : StateDirectory.getPath(), key, null, clusterIds, notices);
    }

    /** Like {@link #openForFile}, but the content must be the same only as far as the interrupted import had read it. */
    static ImportCheckpoint openForPipe(
            PipeInput pipe, String options, Map<String, String> clusterIds, Consumer<String> notices)
            throws IOException {
        String key = "pipe" + Hashing.sha256().hashBytes(pipe.peekFirstLine()) + options;
        return new ImportCheckpoint(StateDirectory.getPath(), key, pipe, clusterIds, notices);
    }

    private ImportCheckpoint(
            Path directory,
            String key,
            @Nullable PipeInput pipe,
            Map<String, String> clusterIds,
            Consumer<String> notices)
            throws IOException {
        this.pipe = pipe;
        this.clusterIds = clusterIds;
        this.notices = notices;
        String prefix = "relaymem-import-"
                + Long.toHexString(Hashing.sha256().hashString(key, UTF_8).asLong()) + "-";
        path = directory.resolve(prefix + UUID.randomUUID() + ".checkpoint");
        for (Path candidate : listCandidates(directory, prefix)) {
            adoptIfSameClusters(candidate);
        }
        if (interruptedWindow != null) {
            notices.accept("import: resuming at line " + interruptedWindow.firstLine()
                    + ". What the interrupted import stored counts as existing, even if it was forgotten since;"
                    + " to store that again, run the import once more afterwards");
        }
    }

    private List<Path> listCandidates(Path directory, String prefix) {
        try (DirectoryStream<Path> candidates =
                Files.newDirectoryStream(Files.createDirectories(directory), prefix + "*.checkpoint")) {
            return ImmutableList.copyOf(candidates);
        } catch (IOException e) {
            reportFailure(e);
            return List.of();
        }
    }

    @Nullable
    ImportWindow getInterruptedWindow() {
        return interruptedWindow;
    }

    /** Returns false if the directory cannot be written. The import then continues without a checkpoint. */
    boolean saveWindow(ImportWindow window) {
        Path temporaryFile = path.resolveSibling(path.getFileName() + ".partial");
        try {
            Files.write(
                    temporaryFile,
                    JSON.writeValueAsBytes(
                            new Content(clusterIds, window, pipe == null ? null : pipe.getConsumedPrefix())),
                    StandardOpenOption.CREATE,
                    StandardOpenOption.TRUNCATE_EXISTING,
                    StandardOpenOption.SYNC);
            Files.move(temporaryFile, path, StandardCopyOption.ATOMIC_MOVE);
            return true;
        } catch (IOException e) {
            reportFailure(e);
            return false;
        }
    }

    void deleteFile() throws IOException {
        if (Files.exists(path)) {
            Files.deleteIfExists(path);
        }
    }

    /** Either run may lack the id of a cluster that was down at its start. */
    private void adoptIfSameClusters(Path candidate) throws IOException {
        Content content;
        try {
            content = JSON.readValue(Files.readAllBytes(candidate), Content.class);
        } catch (JsonProcessingException e) {
            throw new IllegalStateException(candidate + " is damaged; delete it to import all lines", e);
        }
        MapDifference<String, String> difference = Maps.difference(content.clusterIds(), clusterIds);
        if (difference.entriesDiffering().isEmpty()
                && !difference.entriesInCommon().isEmpty()) {
            path = candidate;
            boolean isSameInput = pipe == null || pipe.startsWith(Objects.requireNonNull(content.prefix()));
            interruptedWindow = isSameInput ? content.window() : null;
        }
    }

    private void reportFailure(IOException cause) {
        if (!hasFailed) {
            hasFailed = true;
            notices.accept("import: cannot keep a checkpoint, so a rerun would repeat the stored lines: " + cause);
        }
    }
}
