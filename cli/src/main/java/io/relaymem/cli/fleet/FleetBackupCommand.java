package io.relaymem.cli.fleet;

import com.fasterxml.jackson.databind.node.ObjectNode;
import io.relaymem.cli.maintenance.BackupReport;
import io.relaymem.cli.output.ReportOutput;
import io.relaymem.cluster.ClusterException;
import io.relaymem.cluster.fleet.ClusterAdmin;
import io.relaymem.cluster.security.CredentialOptions;
import io.relaymem.storage.StorageException;
import io.relaymem.storage.snapshot.BackupFile;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import picocli.CommandLine.ArgGroup;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** {@code relaymem fleet backup}. The clusters take turns, because all files go to one disk. */
@Command(
        name = "backup",
        description = "Creates a backup of each cluster, and names those that failed.",
        sortOptions = false)
@SuppressWarnings("NullAway.Init")
final class FleetBackupCommand implements Runnable {
    @ArgGroup(multiplicity = "1")
    private FleetLocation location = new FleetLocation();

    @Option(
            names = "--output",
            paramLabel = "DIRECTORY",
            required = true,
            description = "Receives CLUSTER.backup for each cluster. No file is replaced.")
    private Path outputDirectory;

    @Mixin
    private CredentialOptions credentials = new CredentialOptions();

    @Mixin
    private ReportOutput output = new ReportOutput();

    @Override
    public void run() {
        List<ClusterAdmin> clusters = location.listAdmins(credentials);
        try {
            Files.createDirectories(outputDirectory);
        } catch (IOException e) {
            throw ClusterException.fromIoFailure("create the --output directory", e);
        }
        output.printResults(
                "clusters", clusters.stream().map(this::createBackup).toList(), "no backup was created of ");
    }

    private ObjectNode createBackup(ClusterAdmin cluster) {
        BackupFile file = new BackupFile(outputDirectory.resolve(cluster.getName() + ".backup"));
        try {
            BackupReport report = BackupReport.createBackup(cluster.selectBackupSource(), file, output);
            output.printProgress(report.formatText());
            return report.toJson().put("name", cluster.getName());
        } catch (ClusterException | StorageException error) {
            return output.printFailure(cluster.getName(), error);
        }
    }
}
