package io.relaymem.cluster.backup;

import io.relaymem.admin.ClusterException;
import io.relaymem.admin.NodeStatus;
import io.relaymem.admin.local.ClusterDirectory;
import io.relaymem.admin.local.ClusterOptions;
import io.relaymem.admin.local.FleetShare;
import io.relaymem.admin.support.JsonFiles;
import io.relaymem.cluster.ClusterFormatter;
import io.relaymem.cluster.LocalCluster;
import io.relaymem.cluster.LocalFleet;
import io.relaymem.config.PathChecks;
import io.relaymem.server.security.NodeRestorer;
import io.relaymem.storage.snapshot.BackupFile;
import io.relaymem.storage.snapshot.BackupHeader;
import java.nio.file.Path;
import java.util.List;

/** Creates the files of a new local cluster, with a new cluster id, whose nodes all start from one backup. */
public final class ClusterRestorer {
    private ClusterRestorer() {}

    /**
     * Returns the default options of a cluster that is restored in {@code path}. If a local fleet lists that directory,
     * they have its slots and addresses, and the security of the fleet.
     */
    public static ClusterOptions.Builder createDefaultOptions(Path path, BackupHeader header) {
        return LocalFleet.createDefaultOptions(path)
                .dimension(header.dimension())
                .vectorType(null)
                .maxMemoryBytes(header.maxMemoryBytes());
    }

    /** Throws unless the serving {@code cluster} has applied no write since its restore. */
    public static void requireUnchangedBackup(LocalCluster cluster) {
        List<NodeStatus> statuses = cluster.getStatuses();
        if (statuses.isEmpty()
                || !statuses.stream()
                        .allMatch(
                                status -> status.json().at("/restore/unchanged").asBoolean())) {
            throw new ClusterException(
                    ("--restore needs a new cluster, but %s holds one that has served since an earlier restore of this backup."
                                    + " It is running, with any later writes; to get the backup's state, use another directory")
                            .formatted(cluster.getDirectory()));
        }
    }

    /** Changes nothing if an interrupted restore of {@code backup} has already created all files. */
    public static void restoreCluster(Path path, ClusterOptions options, BackupFile backup) {
        if (options.vectorType() != null) {
            throw new ClusterException(
                    "--restore keeps the backup's vector type; change it afterwards with `cluster set --vector-type`");
        }
        ClusterDirectory directory = new ClusterDirectory(path);
        directory.runLocked(() -> {
            Path marker = directory.getRestoreMarker();
            BackupHeader header = backup.readHeader();
            String backupId = header.clusterId() + "/"
                    + Long.toHexString(header.snapshot().id());
            if (directory.hasCluster()) {
                if (PathChecks.isPresent(marker) && backupId.equals(JsonFiles.readFile(marker, String.class))) {
                    return;
                }
                throw new ClusterException("--restore needs a new cluster, but " + path + " holds one");
            }
            // Before anything is written, so that a refused command can be repeated with another file.
            FleetShare share = options.fleet();
            if (share != null) {
                new RestoreTarget(share.clusterName(), share.slots()).requireOwnBackup(backup);
            }
            backup.verifyBackup().requireDimension(options.dimension());
            ClusterFormatter formatter = new ClusterFormatter(directory, options);
            formatter.checkPreconditions();
            JsonFiles.replaceFile(marker, backupId);
            formatter.formatCluster(config -> NodeRestorer.restoreBackup(config, backup), header.maxMemoryBytes());
        });
    }
}
