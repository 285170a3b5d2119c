package io.relaymem.cli.data;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.core.JsonProcessingException;
import com.fasterxml.jackson.databind.ObjectMapper;
import com.google.common.collect.ImmutableList;
import com.google.common.collect.Maps;
import com.google.common.hash.Hashing;
import com.google.common.io.Closer;
import com.google.common.io.MoreFiles;
import io.relaymem.cluster.support.StateDirectory;
import java.io.BufferedInputStream;
import java.io.BufferedOutputStream;
import java.io.Closeable;
import java.io.DataOutputStream;
import java.io.IOException;
import java.io.InputStream;
import java.nio.ByteBuffer;
import java.nio.file.DirectoryStream;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.nio.file.StandardOpenOption;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.UUID;
import java.util.function.Consumer;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * The file that records the latest window of an import. It is beside the imported file if possible, and otherwise in the {@link
 * StateDirectory}. That of a pipe has a second file with a hash of each line, and outlasts the end of the input, which may be
 * the end of a stopped producer.
 */
final class ImportCheckpoint implements Closeable {
    /** The checkpoint of a pipe that was read to its end is deleted once this many pipes are newer. */
    static final int RETAINED_PIPE_COUNT = 20;

    private static final ObjectMapper JSON = new ObjectMapper();
    private static final String NAME_PREFIX = "relaymem-import-";
    private static final String CHECKPOINT_SUFFIX = ".checkpoint";
    private static final String HASHES_SUFFIX = ".hashes";

    private record Content(Map<Integer, String> idsBySlot, ImportWindow window, boolean hasEnded) {}

    private record Candidate(Path path, Content content) {}

    private final Path directory;
    private final String namePrefix;
    private final Path path;
    private final ClusterIds clusterIds;
    private final Consumer<String> notices;
    private @Nullable DataOutputStream lineHashes;

    /** The checkpoint of the earlier import of this input, until {@code path} replaces it. */
    private @Nullable Path previousPath;

    private @Nullable ImportWindow interruptedWindow;
    private long lastLineNumber;
    private long lastRepeatedLineNumber;
    private boolean hasFailed;

    /** Finds the checkpoint of an interrupted import of the same content, with the same {@code options} and clusters. */
    static ImportCheckpoint openForFile(
            Path importedFile, String options, ClusterIds clusterIds, Consumer<String> notices) throws IOException {
        Path parent = importedFile.toAbsolutePath().resolveSibling("");
        String key = MoreFiles.asByteSource(importedFile).hash(Hashing.sha256()) + options;
        ImportCheckpoint checkpoint = new ImportCheckpoint(
                Files.isWritable(parent) ? parent : StateDirectory.getPath(), key, clusterIds, notices);
        checkpoint.listCandidates().stream()
                .max(Comparator.comparingLong(
                        candidate -> candidate.path().toFile().lastModified()))
                .ifPresent(checkpoint::resumeFrom);
        return checkpoint;
    }

    /** Like {@link #openForFile}, but the content must be the same only as far as the earlier import had sent it. */
    static ImportCheckpoint openForPipe(
            Path directory,
            PipeInput pipe,
            Function<InputStream, MemoryLineReader> createReader,
            String options,
            ClusterIds clusterIds,
            Consumer<String> notices)
            throws IOException {
        String key = "pipe" + Hashing.sha256().hashBytes(pipe.peekFirstLine()) + options;
        ImportCheckpoint checkpoint = new ImportCheckpoint(directory, key, clusterIds, notices);
        List<Candidate> candidates = checkpoint.listCandidates();
        if (!candidates.isEmpty()) {
            pipe.peekInput(start -> checkpoint.matchLines(candidates, createReader.apply(start)));
        }
        try {
            checkpoint.lineHashes = new DataOutputStream(new BufferedOutputStream(Files.newOutputStream(
                    getHashesPath(checkpoint.path), StandardOpenOption.CREATE_NEW, StandardOpenOption.DSYNC)));
        } catch (IOException e) {
            checkpoint.reportFailure(e);
        }
        return checkpoint;
    }

    private ImportCheckpoint(Path directory, String key, ClusterIds clusterIds, Consumer<String> notices) {
        this.directory = directory;
        this.clusterIds = clusterIds;
        this.notices = notices;
        namePrefix = NAME_PREFIX
                + Long.toHexString(Hashing.sha256().hashString(key, UTF_8).asLong()) + "-";
        path = directory.resolve(namePrefix + UUID.randomUUID() + CHECKPOINT_SUFFIX);
    }

    @Nullable
    ImportWindow getInterruptedWindow() {
        return interruptedWindow;
    }

    /**
     * Returns the last line of an earlier pipe that was read to its end and that this input starts with, or 0. The input is
     * then either a new import or the rerun of a producer that stopped at that line.
     */
    long getLastRepeatedLineNumber() {
        return lastRepeatedLineNumber;
    }

    /** Must be called for each memory of a pipe, before a window with its line is saved. */
    void recordLine(MemoryLineReader reader) {
        lastLineNumber = reader.getLineNumber();
        try {
            if (lineHashes != null && !hasFailed) {
                lineHashes.writeLong(reader.computeLineHash());
            }
        } catch (IOException e) {
            reportFailure(e);
        }
    }

    /** Returns false if the directory cannot be written. The import then continues without a checkpoint. */
    boolean saveWindow(ImportWindow window) {
        return saveContent(new Content(clusterIds.getUsedIds(), window, false));
    }

    /** Records that all lines of the input are stored. */
    void finishImport() throws IOException {
        boolean isRetained = lineHashes != null
                && lastLineNumber > 0
                && saveContent(
                        new Content(clusterIds.getUsedIds(), ImportWindow.createEmptyWindow(lastLineNumber), true));
        if (isRetained) {
            deleteOldPipeCheckpoints();
        } else {
            deletePreviousFiles();
            deleteFiles(path);
        }
    }

    @Override
    public void close() throws IOException {
        if (lineHashes != null) {
            try {
                lineHashes.close();
            } catch (IOException _) {
                // Only the hashes of lines after the saved window were still buffered.
            }
            if (!Files.exists(path)) {
                deleteFiles(path);
            }
        }
    }

    private boolean saveContent(Content content) {
        if (hasFailed) {
            return false;
        }
        Path temporaryFile = path.resolveSibling(path.getFileName() + ".partial");
        try {
            if (lineHashes != null) {
                lineHashes.flush();
            }
            Files.write(
                    temporaryFile,
                    JSON.writeValueAsBytes(content),
                    StandardOpenOption.CREATE,
                    StandardOpenOption.TRUNCATE_EXISTING,
                    StandardOpenOption.SYNC);
            Files.move(temporaryFile, path, StandardCopyOption.ATOMIC_MOVE);
            deletePreviousFiles();
            return true;
        } catch (IOException e) {
            reportFailure(e);
            return false;
        }
    }

    private List<Candidate> listCandidates() throws IOException {
        List<Candidate> candidates = new ArrayList<>();
        for (Path candidate : listFiles(namePrefix + "*" + CHECKPOINT_SUFFIX)) {
            try {
                readContent(candidate).ifPresent(content -> {
                    if (content.idsBySlot().entrySet().stream()
                            .allMatch(entry -> entry.getValue().equals(clusterIds.getId(entry.getKey())))) {
                        candidates.add(new Candidate(candidate, content));
                    }
                });
            } catch (JsonProcessingException e) {
                throw new IllegalStateException(candidate + " is damaged; delete it to import all lines", e);
            }
        }
        return candidates;
    }

    /** Adopts the candidate with the most lines among those whose lines are the first of {@code reader}. */
    private void matchLines(List<Candidate> candidates, MemoryLineReader reader) throws IOException {
        Candidate match = null;
        try (Closer closer = Closer.create()) {
            Map<Candidate, InputStream> hashesByCandidate = new HashMap<>();
            for (Candidate candidate : candidates) {
                try {
                    InputStream hashes = Files.newInputStream(getHashesPath(candidate.path()));
                    hashesByCandidate.put(candidate, closer.register(new BufferedInputStream(hashes)));
                } catch (NoSuchFileException _) {
                    // A concurrent import has replaced that checkpoint.
                }
            }
            while (!hashesByCandidate.isEmpty()) {
                if (reader.readMemory() == null) {
                    throw createShortInputError(
                            hashesByCandidate.keySet().iterator().next());
                }
                long lineHash = reader.computeLineHash();
                for (Candidate candidate : List.copyOf(hashesByCandidate.keySet())) {
                    InputStream hashes = Objects.requireNonNull(hashesByCandidate.remove(candidate));
                    byte[] recordedHash = hashes.readNBytes(Long.BYTES);
                    if (recordedHash.length < Long.BYTES
                            || ByteBuffer.wrap(recordedHash).getLong() != lineHash) {
                        continue;
                    }
                    if (reader.getLineNumber() == candidate.content().window().lastLine()) {
                        match = candidate;
                    } else {
                        hashesByCandidate.put(candidate, hashes);
                    }
                }
            }
        }
        if (match == null) {
            return;
        }
        if (match.content().hasEnded()) {
            previousPath = match.path();
            lastRepeatedLineNumber = match.content().window().lastLine();
        } else {
            resumeFrom(match);
        }
    }

    private static IllegalStateException createShortInputError(Candidate candidate) {
        return new IllegalStateException(
                "the input repeats that of an earlier import, but ends before line %d, which that import reached; nothing was stored. Repeat the whole input, or delete %s to store these lines even if they were forgotten since"
                        .formatted(candidate.content().window().lastLine(), candidate.path()));
    }

    private void resumeFrom(Candidate candidate) {
        previousPath = candidate.path();
        interruptedWindow = candidate.content().window();
        notices.accept(
                "import: resuming at line " + interruptedWindow.firstLine()
                        + ". What the earlier import stored counts as existing, even if it was forgotten since;"
                        + " to store that again, run the import once more afterwards, from a pipe with --unknown-outcome=store");
    }

    private void deleteOldPipeCheckpoints() {
        Map<Path, Long> modifiedMsByPath = Maps.toMap(
                listFiles(NAME_PREFIX + "*" + HASHES_SUFFIX),
                file -> file.toFile().lastModified());
        List<Path> oldFiles = modifiedMsByPath.entrySet().stream()
                .sorted(Map.Entry.<Path, Long>comparingByValue().reversed())
                .skip(RETAINED_PIPE_COUNT)
                .map(Map.Entry::getKey)
                .toList();
        for (Path hashes : oldFiles) {
            Path checkpoint = hashes.resolveSibling(MoreFiles.getNameWithoutExtension(hashes) + CHECKPOINT_SUFFIX);
            try {
                if (readContent(checkpoint).map(Content::hasEnded).orElse(true)) {
                    deleteFiles(checkpoint);
                }
            } catch (IOException e) {
                notices.accept("import: cannot remove the old checkpoint " + checkpoint + ": " + e);
            }
        }
    }

    private List<Path> listFiles(String glob) {
        try (DirectoryStream<Path> files = Files.newDirectoryStream(Files.createDirectories(directory), glob)) {
            return ImmutableList.copyOf(files);
        } catch (IOException e) {
            reportFailure(e);
            return List.of();
        }
    }

    private static Optional<Content> readContent(Path checkpoint) throws IOException {
        try {
            return Optional.of(JSON.readValue(Files.readAllBytes(checkpoint), Content.class));
        } catch (NoSuchFileException _) {
            return Optional.empty();
        }
    }

    private void deletePreviousFiles() throws IOException {
        if (previousPath != null) {
            deleteFiles(previousPath);
            previousPath = null;
        }
    }

    private static void deleteFiles(Path checkpoint) throws IOException {
        for (Path file : List.of(checkpoint, getHashesPath(checkpoint))) {
            if (Files.exists(file)) {
                Files.deleteIfExists(file);
            }
        }
    }

    private static Path getHashesPath(Path checkpoint) {
        return checkpoint.resolveSibling(MoreFiles.getNameWithoutExtension(checkpoint) + HASHES_SUFFIX);
    }

    private void reportFailure(IOException cause) {
        if (!hasFailed) {
            hasFailed = true;
            notices.accept("import: cannot keep a checkpoint, so a rerun would repeat the stored lines: " + cause);
        }
    }
}
