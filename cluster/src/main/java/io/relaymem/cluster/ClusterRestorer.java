package io.relaymem.cluster;

import io.relaymem.storage.NodeStorage;
import io.relaymem.storage.file.LocalDisk;
import io.relaymem.storage.snapshot.BackupFile;
import java.nio.file.Path;

/** Creates the files of a new local cluster, with a new cluster id, whose nodes all start from one backup. */
public final class ClusterRestorer {
    private ClusterRestorer() {}

    public static void restoreCluster(Path path, ClusterOptions options, BackupFile backup) {
        ClusterDirectory directory = new ClusterDirectory(path);
        directory.runLocked(() -> {
            if (directory.hasCluster()) {
                throw new ClusterException("--restore needs a new cluster, but " + path + " holds one");
            }
            // Before anything is written, so that a refused command can be repeated with another file.
            backup.verifyBackup().requireDimension(options.dimension());
            new ClusterFormatter(directory, options)
                    .formatCluster(config -> NodeStorage.restoreBackup(new LocalDisk(), config, backup));
        });
    }
}
