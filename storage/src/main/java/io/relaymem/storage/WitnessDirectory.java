package io.relaymem.storage;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Objects;
import java.util.Set;

/** Refuses a witness directory that survives a reboot: restored with an old disk, it would make that disk current. */
public final class WitnessDirectory {
    private static final Set<String> VOLATILE_FILE_SYSTEMS = Set.of("tmpfs", "ramfs", "devtmpfs");

    private WitnessDirectory() {}

    /** Throws {@link StorageException} unless {@code directory}, which need not exist yet, is in memory. */
    public static void requireVolatile(Path directory) {
        Path existing = directory.toAbsolutePath();
        while (!Files.exists(existing)) {
            existing = Objects.requireNonNull(existing.getParent());
        }
        try {
            String type = Files.getFileStore(existing).type();
            if (!VOLATILE_FILE_SYSTEMS.contains(type)) {
                throw new StorageException(("witness_dir %s is on a file system of type %s, which survives a reboot;"
                                + " use a directory on tmpfs, such as one in /dev/shm")
                        .formatted(directory, type));
            }
        } catch (IOException error) {
            throw new StorageException("cannot determine the file system of witness_dir " + directory, error);
        }
    }
}
