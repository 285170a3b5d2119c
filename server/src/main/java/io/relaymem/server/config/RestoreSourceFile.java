package io.relaymem.server.config;

import io.relaymem.config.PrivateFiles;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.UUID;
import org.jspecify.annotations.Nullable;

/** The file that names the cluster whose backup a node restored, so that the running clients of that cluster accept the node. */
public record RestoreSourceFile(Path dataDirectory, String clusterId) {
    private static final String FILE_NAME = "restored-from.txt";

    public void writeSourceId(UUID sourceId) {
        PrivateFiles.writeText(getPath(), clusterId + " " + sourceId + "\n");
    }

    /** Returns null if the file is absent, unreadable or from another cluster. Clients then rely on the other nodes. */
    public @Nullable UUID readSourceId() {
        try {
            String[] ids = Files.readString(getPath()).strip().split(" ", -1);
            return ids.length == 2 && ids[0].equals(clusterId) ? UUID.fromString(ids[1]) : null;
        } catch (IOException | IllegalArgumentException _) {
            return null;
        }
    }

    /** Returns false only if {@code dataDirectory} is known to have no such file. */
    public static boolean mayExist(Path dataDirectory) {
        return !Files.notExists(dataDirectory.resolve(FILE_NAME));
    }

    private Path getPath() {
        return dataDirectory.resolve(FILE_NAME);
    }
}
