package io.relaymem.testrunner;

import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.FileAlreadyExistsException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.UUID;
import java.util.stream.Stream;

/**
 * The work queue of all test JVMs: one file for each unit. The JVM that creates the file runs the unit, and then replaces
 * its content by the result.
 */
record ResultDirectory(Path directory) {
    /** Returns whether the caller must run the unit. It counts as failed until its result is recorded. */
    boolean tryClaimUnit(String name) throws IOException {
        try {
            Files.createFile(getFile(name));
        } catch (FileAlreadyExistsException e) {
            return false;
        }
        recordResult(new UnitResult(name, 0, 0, 1, 0, "the JVM exited during this unit"));
        return true;
    }

    void recordResult(UnitResult result) throws IOException {
        // Unlike writeString, getBytes accepts the unpaired surrogates that a failure's message can quote.
        Files.write(getFile(result.name()), result.formatText().getBytes(StandardCharsets.UTF_8));
    }

    List<UnitResult> readResults() throws IOException {
        List<UnitResult> results = new ArrayList<>();
        try (Stream<Path> files = Files.list(directory)) {
            for (Path file : files.toList()) {
                results.add(UnitResult.parseText(Files.readString(file)));
            }
        }
        return results;
    }

    private Path getFile(String name) {
        return directory.resolve(
                UUID.nameUUIDFromBytes(name.getBytes(StandardCharsets.UTF_8)).toString());
    }
}
