package io.relaymem.cluster.backup;

import io.relaymem.admin.AdminClient;
import io.relaymem.admin.AdminException;
import io.relaymem.admin.ClusterException;
import io.relaymem.admin.NodeStatus;
import io.relaymem.storage.snapshot.BackupFile;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.function.IntFunction;

/** A node or a cluster from which a backup can be taken. */
@FunctionalInterface
public interface BackupSource {
    /**
     * Tries the serving nodes of {@code statuses} until one supplies the backup, followers first, which spares the leader's
     * disk. If none serves, it uses the most advanced node.
     */
    static BackupSource ofCluster(List<NodeStatus> statuses, IntFunction<AdminClient> adminsByNodeId, boolean local) {
        List<NodeStatus> serving = statuses.stream()
                .filter(status -> status.servesRecalls() && !status.isUnavailable())
                .sorted(Comparator.comparing(NodeStatus::acceptsWrites)
                        .thenComparingLong(status -> -status.appliedIndex()))
                .toList();
        List<NodeStatus> candidates = serving.isEmpty()
                ? NodeStatus.findMostAdvanced(statuses).stream().toList()
                : serving;
        return file -> {
            List<String> failures = new ArrayList<>();
            for (NodeStatus status : candidates) {
                try {
                    return withFallback(new StorageClient(adminsByNodeId.apply(status.node()), local), adminsByNodeId)
                            .createBackup(file);
                } catch (AdminException e) {
                    failures.add("node " + status.node() + ": " + e.getMessage());
                }
            }
            throw new ClusterException(String.join("; ", failures));
        };
    }

    /** Uses {@code preferred} unless its state digest differs from the majority's, and then a node of that majority. */
    static BackupSource withFallback(StorageClient preferred, IntFunction<AdminClient> adminsByNodeId) {
        return file -> {
            try {
                return preferred.createBackup(file);
            } catch (DifferingSourceException e) {
                return new StorageClient(adminsByNodeId.apply(e.getAlternativeNodeId()), preferred.local())
                        .createBackup(file);
            }
        };
    }

    StorageClient.Backup createBackup(BackupFile file);
}
