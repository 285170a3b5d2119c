package io.relaymem.cli.data;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.annotation.JsonIgnoreProperties;
import com.fasterxml.jackson.core.JsonProcessingException;
import com.fasterxml.jackson.databind.ObjectMapper;
import com.google.common.collect.ImmutableList;
import com.google.common.hash.Hashing;
import java.io.IOException;
import java.nio.file.DirectoryStream;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.nio.file.StandardOpenOption;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import java.util.function.Consumer;

/** The file that records the latest window of an import. It replaces those of earlier imports of the same input to the same clusters. */
final class ImportCheckpoint {
    private static final ObjectMapper JSON = new ObjectMapper();
    private static final String SUFFIX = ".checkpoint";

    /** Release 1da26b19 wrote one more field. */
    @JsonIgnoreProperties(ignoreUnknown = true)
    private record Content(Map<Integer, String> idsBySlot, ImportWindow window) {}

    private final Path path;
    private final ClusterIds clusterIds;
    private final Consumer<String> notices;
    private final Map<Path, ImportWindow> earlierWindowsByPath = new HashMap<>();
    private boolean hasFailed;

    /** {@code key} identifies the content and the options. */
    ImportCheckpoint(Path directory, String key, ClusterIds clusterIds, Consumer<String> notices) throws IOException {
        this.clusterIds = clusterIds;
        this.notices = notices;
        String namePrefix = "relaymem-import-"
                + Long.toHexString(Hashing.sha256().hashString(key, UTF_8).asLong()) + "-";
        path = directory.resolve(namePrefix + UUID.randomUUID() + SUFFIX);
        for (Path file : listFiles(directory, namePrefix + "*" + SUFFIX)) {
            readEarlierWindow(file);
        }
    }

    /** Returns the window at which the latest import of this input was interrupted. */
    ImportWindow getInterruptedWindow() {
        return earlierWindowsByPath.entrySet().stream()
                .max(Comparator.comparingLong(entry -> entry.getKey().toFile().lastModified()))
                .map(Map.Entry::getValue)
                .orElseThrow(() -> new IllegalStateException(
                        "--resume: %s has no checkpoint of an import with the same content, options and cluster; nothing was stored. Omit --resume to import all lines"
                                .formatted(path.getParent())));
    }

    /** Returns false if the directory cannot be written. The import then continues without a checkpoint. */
    boolean saveWindow(ImportWindow window) {
        if (hasFailed) {
            return false;
        }
        Path temporaryFile = path.resolveSibling(path.getFileName() + ".partial");
        try {
            Files.write(
                    temporaryFile,
                    JSON.writeValueAsBytes(new Content(clusterIds.getUsedIds(), window)),
                    StandardOpenOption.CREATE,
                    StandardOpenOption.TRUNCATE_EXISTING,
                    StandardOpenOption.SYNC);
            Files.move(temporaryFile, path, StandardCopyOption.ATOMIC_MOVE);
            deleteEarlierFiles();
            return true;
        } catch (IOException e) {
            reportFailure(e);
            return false;
        }
    }

    /** Records that all lines of the input are stored. */
    void finishImport() throws IOException {
        deleteEarlierFiles();
        if (Files.exists(path)) {
            Files.deleteIfExists(path);
        }
    }

    private void readEarlierWindow(Path file) throws IOException {
        try {
            Content content = JSON.readValue(Files.readAllBytes(file), Content.class);
            if (content.idsBySlot().entrySet().stream()
                    .allMatch(entry -> entry.getValue().equals(clusterIds.getId(entry.getKey())))) {
                earlierWindowsByPath.put(file, content.window());
            }
        } catch (NoSuchFileException _) {
            // A concurrent import has replaced that checkpoint.
        } catch (JsonProcessingException _) {
            notices.accept("import: ignoring the damaged checkpoint " + file);
        }
    }

    private List<Path> listFiles(Path directory, String glob) {
        try (DirectoryStream<Path> files = Files.newDirectoryStream(Files.createDirectories(directory), glob)) {
            return ImmutableList.copyOf(files);
        } catch (IOException e) {
            reportFailure(e);
            return List.of();
        }
    }

    private void deleteEarlierFiles() throws IOException {
        for (Path file : earlierWindowsByPath.keySet()) {
            Files.deleteIfExists(file);
        }
        earlierWindowsByPath.clear();
    }

    private void reportFailure(IOException cause) {
        hasFailed = true;
        notices.accept("import: cannot keep a checkpoint, so --resume will not be possible: " + cause);
    }
}
