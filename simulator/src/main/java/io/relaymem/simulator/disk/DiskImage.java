package io.relaymem.simulator.disk;

import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.function.BiConsumer;

/** An immutable copy of the files of a {@link SimulatedDisk}, without its tmpfs. */
public final class DiskImage {
    private final Map<Path, byte[]> files;

    DiskImage(Map<Path, byte[]> files) {
        this.files = files;
    }

    /** Returns the files whose bytes contain the ASCII {@code text}. */
    public List<Path> findFilesContaining(String text) {
        return files.entrySet().stream()
                .filter(file -> new String(file.getValue(), StandardCharsets.ISO_8859_1).contains(text))
                .map(Map.Entry::getKey)
                .toList();
    }

    void forEachFile(BiConsumer<Path, byte[]> action) {
        files.forEach(action);
    }
}
