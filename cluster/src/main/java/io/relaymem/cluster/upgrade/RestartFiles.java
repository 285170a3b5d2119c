package io.relaymem.cluster.upgrade;

import io.relaymem.admin.ClusterException;
import io.relaymem.admin.support.FileLocks;
import io.relaymem.admin.support.JsonFiles;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Optional;

/** The lock that orders the rolling restarts of one cluster, and the record of the node that the latest one has stopped. */
public record RestartFiles(Path directory) {
    private record Marker(int node) {}

    public List<Path> listFiles() {
        return List.of(getLockFile(), getMarkerFile());
    }

    void runLocked(Runnable restart) {
        try {
            FileLocks.runLocked(getLockFile(), restart);
        } catch (IOException e) {
            throw ClusterException.fromIoFailure("lock " + getLockFile(), e);
        }
    }

    Optional<Integer> findRestartingNode() {
        return Optional.of(getMarkerFile())
                .filter(Files::exists)
                .map(file -> JsonFiles.readFile(file, Marker.class).node());
    }

    void recordRestartingNode(int nodeId) {
        JsonFiles.replaceFile(getMarkerFile(), new Marker(nodeId));
    }

    void clearRestartingNode() {
        try {
            Files.deleteIfExists(getMarkerFile());
        } catch (IOException e) {
            throw ClusterException.fromIoFailure("delete " + getMarkerFile(), e);
        }
    }

    private Path getLockFile() {
        return directory.resolve("restart.lock");
    }

    private Path getMarkerFile() {
        return directory.resolve("restarting.json");
    }
}
