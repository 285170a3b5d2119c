package io.relaymem.cluster.fleet;

import io.relaymem.api.Credentials;
import io.relaymem.cluster.ClusterException;
import io.relaymem.cluster.RestoreTarget;
import io.relaymem.cluster.admin.AdminClient;
import io.relaymem.cluster.admin.AdminException;
import io.relaymem.cluster.support.ParallelTasks;
import io.relaymem.server.config.NodeAddress;
import io.relaymem.server.config.NodeConfig;
import io.relaymem.server.config.TlsConfig;
import io.relaymem.server.security.NodeRestorer;
import io.relaymem.storage.NodeStorage;
import io.relaymem.storage.WitnessDirectory;
import io.relaymem.storage.file.LocalDisk;
import io.relaymem.storage.snapshot.BackupFile;
import org.jspecify.annotations.Nullable;

/**
 * Formats the disk of one node of a new cluster, on that node's own machine. A formatted disk counts in quorums, so
 * formatting the empty disk of an existing cluster's node could lose acknowledged writes.
 */
public final class NodeInitializer {
    private NodeInitializer() {}

    /**
     * Gives the node the state of {@code backup}, or an empty one. Refuses if the node has data or a witness, or if any
     * node of its cluster is running.
     */
    public static void formatNode(NodeConfig config, @Nullable BackupFile backup) {
        WitnessDirectory.requireVolatile(config.witnessDir());
        TlsConfig tls = config.security().tls();
        Credentials credentials = tls == null ? Credentials.NONE : Credentials.NONE.withCaFile(tls.caFile());
        ParallelTasks.runAll(config.nodes(), config.nodes().size(), node -> {
            if (isRunning(node, credentials)) {
                throw new ClusterException(("node %d of cluster %s is running, so this disk must not be formatted;"
                                + " start this node as it is, and it copies the data of its peers")
                        .formatted(node.id(), config.clusterName()));
            }
        });
        if (backup == null) {
            NodeStorage.format(new LocalDisk(), config.toStorageConfig());
        } else {
            new RestoreTarget(config.clusterName(), config.listSlots()).requireOwnBackup(backup);
            backup.readHeader().requireDimension(config.settings().dimension());
            NodeRestorer.restoreBackup(config.toStorageConfig(), backup);
        }
    }

    private static boolean isRunning(NodeAddress node, Credentials credentials) {
        try {
            var _ = new AdminClient(node.host(), node.httpPort(), credentials).get("/health");
            return true;
        } catch (AdminException e) {
            return false;
        }
    }
}
