package io.relaymem.cli.maintenance;

import io.relaymem.admin.AdminClient;
import io.relaymem.admin.MigrationTarget;
import io.relaymem.admin.NodeStatus;
import io.relaymem.admin.option.CredentialOptions;
import io.relaymem.cli.option.TargetOptions;
import io.relaymem.cluster.LocalCluster;
import io.relaymem.cluster.backup.BackupSource;
import io.relaymem.cluster.backup.StorageClient;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import picocli.CommandLine.ArgGroup;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** The options with which {@code compact} and {@code backup create} choose their nodes. */
final class StorageOptions {
    @ArgGroup(multiplicity = "1")
    private TargetOptions target = new TargetOptions();

    @Mixin
    private CredentialOptions credentials = new CredentialOptions();

    @Option(names = "--local", description = "Needs no quorum: each node uses the state that it has, which may be old.")
    private boolean local;

    /** Returns every node of a directory, or the node of an endpoint, by its name in reports. */
    Map<String, StorageClient> openAllNodes() {
        MigrationTarget opened = target.openTarget(credentials);
        Map<String, StorageClient> clients = new LinkedHashMap<>();
        if (opened instanceof LocalCluster cluster) {
            cluster.getNodeIds()
                    .forEach(id -> clients.put("node " + id, new StorageClient(cluster.getAdmin(id), local)));
        } else {
            clients.put("the node", new StorageClient((AdminClient) opened, local));
        }
        return clients;
    }

    /** Returns the node of an endpoint, or the best source of a backup in a directory. */
    BackupSource openOneNode() {
        MigrationTarget opened = target.openTarget(credentials);
        return opened instanceof LocalCluster cluster
                ? BackupSource.ofCluster(listStatuses(cluster), cluster::getAdmin, local)
                : new StorageClient((AdminClient) opened, local);
    }

    /** If no node answers, {@link LocalCluster#selectAdmin} throws with the state of each. */
    private static List<NodeStatus> listStatuses(LocalCluster cluster) {
        List<NodeStatus> statuses = cluster.getStatuses();
        return statuses.isEmpty() ? List.of(cluster.selectAdmin().getStatus()) : statuses;
    }
}
