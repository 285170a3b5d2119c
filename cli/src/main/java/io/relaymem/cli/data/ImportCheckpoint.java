package io.relaymem.cli.data;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.core.JsonProcessingException;
import com.fasterxml.jackson.databind.ObjectMapper;
import com.google.common.collect.MapDifference;
import com.google.common.collect.Maps;
import com.google.common.hash.Hashing;
import com.google.common.io.MoreFiles;
import java.io.IOException;
import java.nio.file.AccessDeniedException;
import java.nio.file.DirectoryStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.nio.file.StandardOpenOption;
import java.util.Map;
import java.util.UUID;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** The file beside an imported file that records its latest window, until that import is complete. */
final class ImportCheckpoint {
    private static final ObjectMapper JSON = new ObjectMapper();

    private record Content(Map<String, String> clusterIds, ImportWindow window) {}

    private final Map<String, String> clusterIds;
    private final Consumer<String> notices;
    private Path path;
    private @Nullable ImportWindow interruptedWindow;
    private boolean hasFailed;

    /** Finds the checkpoint of an interrupted import of the same content, with the same {@code options} and clusters. */
    ImportCheckpoint(Path importedFile, String options, Map<String, String> clusterIds, Consumer<String> notices)
            throws IOException {
        this.clusterIds = clusterIds;
        this.notices = notices;
        String key = MoreFiles.asByteSource(importedFile).hash(Hashing.sha256()) + options;
        String prefix = "relaymem-import-"
                + Long.toHexString(Hashing.sha256().hashString(key, UTF_8).asLong()) + "-";
        path = importedFile.toAbsolutePath().resolveSibling(prefix + UUID.randomUUID() + ".checkpoint");
        try (DirectoryStream<Path> candidates = Files.newDirectoryStream(path.getParent(), prefix + "*.checkpoint")) {
            for (Path candidate : candidates) {
                adoptIfSameClusters(candidate);
            }
        } catch (AccessDeniedException e) {
            reportFailure(e);
        }
        if (interruptedWindow != null) {
            notices.accept(
                    "import: resuming at line %d; to store the earlier lines again, run the import once more afterwards"
                            .formatted(interruptedWindow.firstLine()));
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
                    JSON.writeValueAsBytes(new Content(clusterIds, window)),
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
        Files.deleteIfExists(path);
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
            interruptedWindow = content.window();
        }
    }

    private void reportFailure(IOException cause) {
        if (!hasFailed) {
            hasFailed = true;
            notices.accept("import: cannot keep a checkpoint, so a rerun would repeat the stored lines: " + cause);
        }
    }
}
