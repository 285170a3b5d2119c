package io.relaymem.server.config;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.UUID;
import org.jspecify.annotations.Nullable;

/** The file that names the cluster whose backup a node restored, so that the running clients of that cluster accept the node. */
public record RestoreSourceFile(Path dataDirectory, String clusterId) {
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

    private Path getPath() {
        return dataDirectory.resolve("restored-from.txt");
    }
}
