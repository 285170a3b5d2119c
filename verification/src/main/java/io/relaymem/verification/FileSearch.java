package io.relaymem.verification;

import io.relaymem.admin.ClusterException;
import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.Stream;

/** Searches the files of running nodes for a text. */
public final class FileSearch {
    private static final int CHUNK_BYTES = 1 << 18;

    private FileSearch() {}

    /** Returns the files under {@code directory} that contain the UTF-8 bytes of {@code text}. */
    public static List<Path> findFilesContaining(Path directory, String text) {
        String bytes = new String(text.getBytes(StandardCharsets.UTF_8), StandardCharsets.ISO_8859_1);
        while (true) {
            try (Stream<Path> paths = Files.walk(directory)) {
                return paths.filter(path -> !Files.isDirectory(path) && containsBytes(path, bytes))
                        .toList();
            } catch (UncheckedIOException e) {
                // A file that was renamed during the search could be missed, so the search starts again.
                if (!(e.getCause() instanceof NoSuchFileException)) {
                    throw e;
                }
            } catch (IOException e) {
                throw ClusterException.fromIoFailure("search " + directory, e);
            }
        }
    }

    /** {@code bytes} has one character for each byte. */
    private static boolean containsBytes(Path file, String bytes) {
        try (InputStream input = Files.newInputStream(file)) {
            String window = "";
            for (byte[] chunk = input.readNBytes(CHUNK_BYTES);
                    chunk.length > 0;
                    chunk = input.readNBytes(CHUNK_BYTES)) {
                window = window.substring(Math.max(0, window.length() - bytes.length()))
                        + new String(chunk, StandardCharsets.ISO_8859_1);
                if (window.contains(bytes)) {
                    return true;
                }
            }
            return false;
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }
}
