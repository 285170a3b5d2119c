package io.relaymem.cli.cluster;

import io.relaymem.admin.local.ClusterOptions;
import io.relaymem.cli.option.ClusterCreationOptions;
import io.relaymem.cli.option.DirectoryOption;
import io.relaymem.cli.option.ZonesOption;
import io.relaymem.cli.output.ReportOutput;
import io.relaymem.cli.output.TextReports;
import io.relaymem.cluster.ClusterStatus;
import io.relaymem.cluster.LocalCluster;
import io.relaymem.cluster.LocalDeployment;
import io.relaymem.cluster.LocalFleet;
import io.relaymem.cluster.backup.ClusterRestorer;
import io.relaymem.cluster.security.SecurityDirectory;
import io.relaymem.config.SlotRange;
import io.relaymem.storage.snapshot.BackupFile;
import io.relaymem.storage.snapshot.BackupHeader;
import io.relaymem.storage.snapshot.BackupOwner;
import java.nio.file.Path;
import java.util.List;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** {@code relaymem cluster up}. */
@Command(
        name = "up",
        description =
                "Creates a cluster, or starts an existing one with its original options. Returns when every node serves.",
        sortOptions = false)
final class ClusterUpCommand implements Runnable {
    @Mixin
    private DirectoryOption directory = new DirectoryOption();

    @Mixin
    private ClusterCreationOptions creation = new ClusterCreationOptions();

    @Mixin
    private ZonesOption zones = new ZonesOption();

    @Option(
            names = "--restore",
            paramLabel = "FILE",
            description = "Creates the cluster from this backup, by default with its dimension and memory limit.")
    private @Nullable Path backupFile;

    @Mixin
    private ReportOutput output = new ReportOutput();

    @Override
    public void run() {
        ClusterOptions.Builder defaults = ClusterOptions.builder();
        boolean hasCluster = LocalCluster.isClusterDirectory(directory.getPath());
        if (!hasCluster) {
            LocalDeployment.prepareRecreation(directory.getPath(), output::printProgress);
            zones.validateZones(creation.applyTo(LocalFleet.createDefaultOptions(directory.getPath()))
                    .build()
                    .nodeCount());
        }
        if (backupFile != null) {
            restoreCluster(new BackupFile(backupFile));
        } else if (hasCluster) {
            creation.requireRequestedSecurity(directory.openCluster().getOptions());
        } else {
            defaults = LocalFleet.createDefaultOptions(directory.getPath());
        }
        ClusterOptions options = creation.applyTo(defaults).build();
        if (options.fleet() != null) {
            output.printWarning(
                    "without --restore, cluster " + options.getClusterName() + " of the fleet is created empty");
        }
        try (LocalCluster cluster = LocalCluster.start(directory.getPath(), options)) {
            cluster.waitForConfirmedSlots().ifPresent(output::printWarning);
            if (backupFile != null && hasCluster) {
                // The nodes of an interrupted restore keep running, so clients may have used them since.
                ClusterRestorer.requireUnchangedBackup(cluster);
            }
            creation.warnAboutIgnoredOptions(cluster.getOptions(), output);
            zones.applyZones(List.of(cluster), output);
            ClusterStatus status = cluster.getClusterStatus();
            output.printReport(status.toJson(), TextReports.formatCluster(status) + describeCredentials(cluster));
        }
    }

    private void restoreCluster(BackupFile backup) {
        BackupHeader header = backup.readHeader();
        ClusterOptions options = creation.applyTo(ClusterRestorer.createDefaultOptions(directory.getPath(), header))
                .build();
        ClusterRestorer.restoreCluster(directory.getPath(), options, backup);
        // A repeated restore keeps the options of its first attempt.
        creation.requireRequestedSecurity(directory.openCluster().getOptions());
        BackupOwner owner = header.owner();
        if (options.fleet() == null && owner != null && !owner.slots().equals(SlotRange.ALL.toString())) {
            output.printWarning("this cluster is outside any fleet, and holds only the namespaces of " + owner);
        }
    }

    private static String describeCredentials(LocalCluster cluster) {
        SecurityDirectory files = cluster.getSecurityDirectory();
        return (cluster.getOptions().tokens()
                        ? "\nClients need a token. The operator's is in " + files.getOperatorTokenFile()
                        : "")
                + (cluster.getOptions().tls() ? "\nClients need TLS, and must trust " + files.getCaFile() : "");
    }
}
