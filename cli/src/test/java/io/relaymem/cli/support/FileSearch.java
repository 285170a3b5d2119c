package io.relaymem.cli.support;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.Stream;

/** Searches the raw bytes of the files of running nodes. */
public final class FileSearch {
    private FileSearch() {}

    /** Returns the files under {@code directory} that contain the ASCII {@code text}. */
    public static List<Path> findFilesContaining(Path directory, String text) {
        while (true) {
            try (Stream<Path> paths = Files.walk(directory)) {
                return paths.filter(path ->
                                !Files.isDirectory(path) && readFile(path).contains(text))
                        .toList();
            } catch (UncheckedIOException error) {
                // A file that was renamed during the search could be missed, so the search starts again.
                if (!(error.getCause() instanceof NoSuchFileException)) {
                    throw error;
                }
            } catch (IOException error) {
                throw new UncheckedIOException(error);
            }
        }
    }

    private static String readFile(Path file) {
        try {
            return Files.readString(file, StandardCharsets.ISO_8859_1);
        } catch (IOException error) {
            throw new UncheckedIOException(error);
        }
    }
}
