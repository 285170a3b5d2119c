package io.relaymem.cli.cluster;

import io.relaymem.admin.AdminException;
import io.relaymem.admin.ClusterException;
import io.relaymem.admin.NodeStatus;
import io.relaymem.admin.local.ClusterNode;
import io.relaymem.admin.option.CredentialOptions;
import io.relaymem.cli.option.DirectoryOption;
import io.relaymem.cli.option.SettingsOptions;
import io.relaymem.cli.option.TargetOptions;
import io.relaymem.cli.output.ReportOutput;
import io.relaymem.cli.output.TextReports;
import io.relaymem.cluster.ClusterStatus;
import io.relaymem.cluster.LocalCluster;
import io.relaymem.cluster.upgrade.UpgradeFinalization;
import java.io.UncheckedIOException;
import java.util.List;
import picocli.CommandLine.ArgGroup;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** {@code relaymem cluster}. */
@Command(
        name = "cluster",
        description = "Manages a cluster of processes on this machine.",
        subcommands = {ClusterUpCommand.class, ClusterRestartCommand.class})
public final class ClusterCommand {
    @Command(name = "status", description = "Shows every node's process and view. Fails if no node answers.")
    void printStatus(@Mixin DirectoryOption directory, @Mixin ReportOutput output) {
        ClusterStatus status = directory.openCluster().getClusterStatus();
        output.printReport(status.toJson(), TextReports.formatCluster(status));
        if (status.getStatuses().isEmpty()) {
            throw new ClusterException("no node answers; `relaymem cluster up` starts the stopped nodes");
        }
    }

    @Command(name = "set", description = "Changes settings of the whole cluster while it serves. Safe to repeat.")
    void changeSettings(
            @ArgGroup(multiplicity = "1") TargetOptions target,
            @ArgGroup(exclusive = false, multiplicity = "1") SettingsOptions settings,
            @Mixin CredentialOptions credentials,
            @Mixin ReportOutput output) {
        NodeStatus status = target.changeSettings(settings.createChange(), credentials);
        output.printReport(status.json(), TextReports.formatSettings(status));
    }

    @Command(name = "down", description = "Stops all nodes and keeps their data.")
    void stopCluster(@Mixin DirectoryOption directory, @Mixin ReportOutput output) {
        LocalCluster cluster = directory.openCluster();
        cluster.stop();
        output.printReport(
                cluster.getClusterStatus().toJson(),
                "All nodes are stopped. Their data is in " + cluster.getDirectory());
    }

    @Command(
            name = "finalize-upgrade",
            description =
                    "Raises the cluster version while it serves. The previous release then refuses its nodes' disks.",
            footer = "All nodes must run this release. The command is safe to interrupt and repeat.")
    void finalizeUpgrade(
            @ArgGroup(multiplicity = "1") TargetOptions target,
            @Mixin CredentialOptions credentials,
            @Mixin ReportOutput output) {
        NodeStatus status =
                UpgradeFinalization.finalizeCluster(target.openClusterAdmin(credentials), output::printProgress);
        output.printReport(status.json(), "The cluster version is " + status.getClusterVersion() + ".");
    }

    @Command(
            name = "add-node",
            description = "Starts one more node, which becomes a voter once it has caught up.",
            footer = "After an interruption, the next run completes the same node.")
    void addNode(@Mixin MembershipOptions cluster, @Mixin NewNodeOptions node, @Mixin ReportOutput output) {
        cluster.editMembers(output, editor -> node.addNode(editor, null));
    }

    @Command(
            name = "remove-node",
            description =
                    "Removes a member, also the leader or a dead one, stops it and deletes its files. Safe to repeat.")
    void removeNode(
            @Mixin MembershipOptions cluster,
            @Option(names = "--node", paramLabel = "ID", required = true, description = "The node's id.") int nodeId,
            @Mixin ReportOutput output) {
        cluster.editMembers(output, editor -> editor.removeNode(nodeId));
    }

    @Command(
            name = "move-node",
            description = "Adds a node under another id, and removes this one once the new one votes.",
            footer = "After an interruption, the next run completes the same move.")
    void moveNode(
            @Mixin MembershipOptions cluster,
            @Option(names = "--node", paramLabel = "ID", required = true, description = "The node's id.") int nodeId,
            @Mixin NewNodeOptions node,
            @Mixin ReportOutput output) {
        cluster.editMembers(output, editor -> node.addNode(editor, nodeId));
    }

    @Command(name = "stop-node", description = "Stops one node, which first passes on its leadership and drains.")
    void stopNode(
            @Mixin DirectoryOption directory,
            @Option(names = "--node", paramLabel = "ID", required = true, description = "The node's id, from 1.")
                    int nodeId,
            @Mixin ReportOutput output) {
        LocalCluster cluster = directory.openCluster();
        try {
            NodeStatus.listWarnings(List.of(cluster.getAdmin(nodeId).getStatus()))
                    .forEach(output::printWarning);
        } catch (AdminException | UncheckedIOException _) {
            // A node that gives no status must still be stoppable.
        }
        cluster.stopNode(nodeId);
        output.printReport(cluster.getNode(nodeId).toJson(), "Node " + nodeId + " is stopped.");
    }

    @Command(
            name = "start-node",
            description = "Starts one stopped node, whatever its disk holds, without waiting for it to catch up.")
    void startNode(
            @Mixin DirectoryOption directory,
            @Option(names = "--node", paramLabel = "ID", required = true, description = "The node's id, from 1.")
                    int nodeId,
            @Mixin ReportOutput output) {
        LocalCluster cluster = directory.openCluster();
        String action = cluster.isRunning(nodeId) ? "was already running" : "started";
        cluster.startNode(nodeId);
        ClusterNode node = cluster.getNode(nodeId);
        output.printReport(node.toJson(), "Node %d %s as process %d.".formatted(nodeId, action, node.pid()));
    }
}
