package io.relaymem.simulator.disk;

import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.BiConsumer;
import java.util.function.Predicate;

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

    public List<Path> listFiles() {
        return List.copyOf(files.keySet());
    }

    public DiskImage withoutFile(Path file) {
        Map<Path, byte[]> remaining = new TreeMap<>(files);
        remaining.remove(file);
        return new DiskImage(remaining);
    }

    /** Returns this image after the files of {@code source} that match {@code filter} were copied into it. */
    public DiskImage withFilesFrom(DiskImage source, Predicate<Path> filter) {
        Map<Path, byte[]> merged = new TreeMap<>(files);
        source.files.keySet().stream().filter(filter).forEach(file -> merged.put(file, source.files.get(file)));
        return new DiskImage(merged);
    }

    void forEachFile(BiConsumer<Path, byte[]> action) {
        files.forEach(action);
    }
}
