package io.relaymem.cli.fleet;

import com.fasterxml.jackson.databind.node.JsonNodeFactory;
import com.google.common.collect.Iterables;
import io.relaymem.admin.ClusterException;
import io.relaymem.admin.option.CredentialOptions;
import io.relaymem.cli.maintenance.CompactCommand;
import io.relaymem.cli.option.ClusterCreationOptions;
import io.relaymem.cli.option.DirectoryOption;
import io.relaymem.cli.option.ZonesOption;
import io.relaymem.cli.output.ReportOutput;
import io.relaymem.cluster.LocalDeployment;
import io.relaymem.cluster.LocalFleet;
import io.relaymem.cluster.backup.ClusterRestorer;
import io.relaymem.cluster.backup.FleetBackup;
import io.relaymem.cluster.fleet.ClusterAdmin;
import io.relaymem.cluster.fleet.ClusterHealth;
import io.relaymem.cluster.fleet.MigrationPolicy;
import io.relaymem.cluster.fleet.NodeInitializer;
import io.relaymem.cluster.move.SlotMover;
import io.relaymem.cluster.move.SlotReport;
import io.relaymem.cluster.upgrade.FleetRollout;
import io.relaymem.cluster.upgrade.UpgradeFinalization;
import io.relaymem.config.NodeConfig;
import io.relaymem.config.NodeConfigFile;
import io.relaymem.storage.snapshot.BackupFile;
import io.relaymem.storage.snapshot.BackupHeader;
import java.nio.file.Path;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.ArgGroup;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** {@code relaymem fleet}. */
@Command(
        name = "fleet",
        description = "Manages many clusters that divide the namespaces among them.",
        subcommands = {
            FleetMigrateCommand.class,
            FleetRestartCommand.class,
            FleetRepairCommand.class,
            FleetConfigureCommand.class,
            FleetBackupCommand.class,
            FleetDrainCommand.class,
            FleetSetZonesCommand.class,
            FleetBalanceLeadersCommand.class,
            FleetAddClusterCommand.class,
            FleetRebalanceCommand.class,
            FleetMoveSlotsCommand.class,
            FleetRemoveClusterCommand.class,
            FleetSetCommand.class
        })
public final class FleetCommand {
    @Command(
            name = "up",
            description = "Creates a fleet on this machine, or starts an existing one. Returns when every node serves.",
            footer = "Each cluster takes the next 100 ports.",
            sortOptions = false)
    void startFleet(
            @Mixin DirectoryOption directory,
            @Option(names = "--clusters", paramLabel = "COUNT", description = "Required for a new fleet.") @Nullable
                    Integer clusterCount,
            @Option(
                            names = "--restore",
                            paramLabel = "DIRECTORY",
                            description =
                                    "Creates the fleet from the output of `fleet backup`, with its clusters and slots.")
                    @Nullable
                    Path backupDirectory,
            @Mixin ClusterCreationOptions creation,
            @Mixin ZonesOption zones,
            @Mixin ReportOutput output) {
        if (backupDirectory != null) {
            FleetBackup backup = new FleetBackup(backupDirectory);
            BackupHeader header =
                    backup.getFile(backup.readShares().getFirst().clusterName()).readHeader();
            zones.validateZones(creation.createBuilder().build().nodeCount());
            backup.restoreFleet(
                    directory.getPath(),
                    creation.applyTo(ClusterRestorer.createDefaultOptions(directory.getPath(), header)));
        }
        if (LocalFleet.isFleetDirectory(directory.getPath())) {
            creation.requireRequestedSecurity(LocalFleet.open(directory.getPath())
                    .getClusters()
                    .getFirst()
                    .getOptions());
        } else if (clusterCount == null) {
            throw new ClusterException("--clusters is required, because " + directory.getPath() + " has no fleet yet");
        } else {
            zones.validateZones(creation.createBuilder().build().nodeCount());
        }
        LocalFleet fleet = LocalFleet.start(
                directory.getPath(),
                Objects.requireNonNullElse(clusterCount, 0),
                creation.createBuilder(),
                output::printProgress);
        if (backupDirectory != null) {
            new SlotMover(new LocalDeployment(fleet), fleet.listAdmins(), output::printProgress)
                    .abortMoves(/* acceptsDataLoss= */ false);
        }
        if (clusterCount != null && clusterCount != fleet.getClusters().size()) {
            output.printWarning("--clusters was ignored: an existing fleet keeps its clusters");
        }
        creation.warnAboutIgnoredOptions(fleet.getClusters().getFirst().getOptions(), output);
        zones.applyZones(fleet.getClusters(), output);
        FleetReport.printHealth(fleet.listAdmins(), output);
    }

    @Command(
            name = "status",
            description = "Shows each cluster's view, lag and tolerated failures. Fails unless all accept writes.")
    void printStatus(
            @ArgGroup(multiplicity = "1") FleetLocation location,
            @Mixin CredentialOptions credentials,
            @Mixin ReportOutput output) {
        List<ClusterHealth> clusters = FleetReport.printHealth(location.listAdmins(credentials), output);
        if (clusters.stream().allMatch(cluster -> cluster.statuses().isEmpty())) {
            throw new ClusterException("no node of the fleet reported its status; the first "
                    + Iterables.getFirst(clusters.getFirst().errorsByNodeId().values(), ""));
        }
        List<String> failedNames = clusters.stream()
                .filter(health -> health.findLeader().isEmpty())
                .map(health -> health.cluster().name())
                .toList();
        if (!failedNames.isEmpty()) {
            throw new ClusterException("no node accepts writes in " + String.join(", ", failedNames));
        }
    }

    @Command(
            name = "finalize-upgrade",
            description =
                    "Raises every cluster's version while it serves. The previous release then refuses the nodes' disks.",
            footer = "It changes nothing unless all nodes run this release, and is safe to interrupt and repeat.")
    void finalizeUpgrade(
            @ArgGroup(multiplicity = "1") FleetLocation location,
            @Mixin SkipOption skip,
            @Mixin CredentialOptions credentials,
            @Mixin ReportOutput output) {
        List<ClusterAdmin> clusters = location.listAdmins(credentials);
        new FleetRollout(skip.removeSkipped(clusters), MigrationPolicy.DEFAULT.waveSize(), output::printProgress)
                .runSteps(UpgradeFinalization::checkCluster, UpgradeFinalization::finalizeCluster);
        FleetReport.printHealth(clusters, output);
    }

    @Command(
            name = "compact",
            description = "Erases forgotten, replaced and expired memories from the files of all nodes.")
    void compactFleet(
            @ArgGroup(multiplicity = "1") FleetLocation location,
            @Mixin CredentialOptions credentials,
            @Mixin ReportOutput output) {
        CompactCommand.compactClusters(
                location.listAdmins(credentials).stream()
                        .map(ClusterAdmin::openAllNodes)
                        .toList(),
                output);
    }

    @Command(
            name = "slots",
            description = "Shows the slots that each cluster owns, their bytes, and the running moves.")
    void printSlots(
            @ArgGroup(multiplicity = "1") FleetLocation location,
            @Mixin SkipOption skip,
            @Mixin CredentialOptions credentials,
            @Mixin ReportOutput output) {
        List<SlotReport> reports =
                ClusterAdmin.mapClusters(skip.removeSkipped(location.listAdmins(credentials)), SlotReport::fetchReport);
        output.printRows(
                "clusters",
                List.of("name", "slot_count", "bytes", "slots", "move"),
                reports.stream().map(SlotReport::toRow).toList());
    }

    @Command(
            name = "abort-moves",
            description = "Ends each running move of slots, unless its target already owns them.")
    void abortMoves(
            @ArgGroup(multiplicity = "1") FleetLocation location,
            @Mixin SkipOption skip,
            @Option(
                            names = "--accept-data-loss",
                            description =
                                    "Declares that the skipped clusters never run again from their disks. Slots that are sealed for them return to their source, without any later write.")
                    boolean acceptsDataLoss,
            @Mixin CredentialOptions credentials,
            @Mixin ReportOutput output) {
        location.openMover(skip, credentials, output).abortMoves(acceptsDataLoss);
        printSlots(location, skip, credentials, output);
    }

    @Command(name = "down", description = "Stops all nodes of a fleet on this machine and keeps their data.")
    void stopFleet(@ArgGroup(multiplicity = "1") FleetLocation location, @Mixin ReportOutput output) {
        LocalFleet fleet = location.openLocalFleet();
        fleet.stop();
        fleet.requireAllDirectories();
        output.printReport(
                JsonNodeFactory.instance
                        .objectNode()
                        .put("stopped_cluster_count", fleet.getClusters().size()),
                "All nodes of " + fleet.getClusters().size() + " clusters are stopped. Their data is kept.");
    }

    @Command(
            name = "init-node",
            description = "Formats this machine's disk, once, before any node of its new cluster is started.",
            footer = "A node that has lost its disk is started without this step, and recovers from its peers.")
    void initializeNode(
            @Option(
                            names = "--config",
                            paramLabel = "FILE",
                            required = true,
                            description = "The node's configuration file.")
                    Path configFile,
            @Option(
                            names = "--restore",
                            paramLabel = "FILE",
                            description = "Starts from this backup. Every node of the cluster needs the same one.")
                    @Nullable
                    Path backupFile,
            @Mixin ReportOutput output) {
        NodeConfig config = NodeConfigFile.readConfig(configFile);
        NodeInitializer.formatNode(config, backupFile == null ? null : new BackupFile(backupFile));
        output.printReport(
                JsonNodeFactory.instance
                        .objectNode()
                        .put("data_dir", config.dataDir().toString()),
                "Formatted %s for node %d of cluster %s."
                        .formatted(config.dataDir(), config.nodeId(), config.clusterName()));
    }
}
