package io.relaymem.simulator.disk;

import java.nio.file.Path;
import java.util.Map;
import java.util.function.BiConsumer;

/** An immutable copy of the files of a {@link SimulatedDisk}, without its tmpfs. */
public final class DiskImage {
    private final Map<Path, byte[]> files;

    DiskImage(Map<Path, byte[]> files) {
        this.files = files;
    }

    void forEachFile(BiConsumer<Path, byte[]> action) {
        files.forEach(action);
    }
}
