package io.relaymem.mcp;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.hash.Hashing;
import io.relaymem.cluster.ClusterException;
import io.relaymem.cluster.support.FileLocks;
import io.relaymem.cluster.support.JsonFiles;
import io.relaymem.cluster.support.StateDirectory;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;

/** Keeps the plan of a namespace's unfinished rewrite for the next run, and lets one run of this user write at a time. */
final class RewritePlanFile {
    private final Path directory = StateDirectory.getPath();
    private final Path file;

    RewritePlanFile(String clusterId, String namespace) {
        file = directory.resolve("reindex-" + Hashing.sha256().hashString(clusterId + namespace, UTF_8) + ".json");
    }

    /** The other methods require this lock. All namespaces share it, because a lock file cannot be deleted safely. */
    void runLocked(Runnable action) {
        try {
            FileLocks.runLocked(directory.resolve("reindex.lock"), action);
        } catch (IOException e) {
            throw new IllegalStateException(
                    "cannot record the list order in %s; set XDG_STATE_HOME to a writable directory: %s"
                            .formatted(directory, e),
                    e);
        }
    }

    RewritePlan readPlan() {
        return Files.exists(file) ? JsonFiles.readFile(file, RewritePlan.class) : RewritePlan.NONE;
    }

    void savePlan(RewritePlan plan) {
        JsonFiles.replaceFile(file, plan);
    }

    void deleteFile() {
        try {
            Files.deleteIfExists(file);
        } catch (IOException e) {
            throw ClusterException.fromIoFailure("delete " + file, e);
        }
    }
}
