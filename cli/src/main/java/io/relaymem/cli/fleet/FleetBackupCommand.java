package io.relaymem.cli.fleet;

import com.fasterxml.jackson.databind.node.ObjectNode;
import io.relaymem.admin.ClusterException;
import io.relaymem.admin.option.CredentialOptions;
import io.relaymem.admin.support.Polling;
import io.relaymem.cli.maintenance.BackupReport;
import io.relaymem.cli.output.ReportOutput;
import io.relaymem.cluster.backup.FleetBackup;
import io.relaymem.cluster.fleet.ClusterAdmin;
import io.relaymem.cluster.move.SlotReport;
import io.relaymem.config.SlotRange;
import io.relaymem.storage.StorageException;
import io.relaymem.storage.snapshot.BackupFile;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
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
    private static final int MAX_REPEAT_COUNT = 20;
    private static final Duration REPEAT_DELAY = Duration.ofMillis(500);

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
        Map<String, ObjectNode> resultsByName = new LinkedHashMap<>();
        clusters.forEach(cluster -> resultsByName.put(cluster.getName(), createBackup(cluster)));
        for (int repeatCount = 0; findOwnershipProblem(resultsByName).isPresent(); repeatCount++) {
            String problem = findOwnershipProblem(resultsByName).orElseThrow();
            if (repeatCount == MAX_REPEAT_COUNT) {
                throw new ClusterException(
                        "the backup is incomplete, because %s; see `relaymem fleet slots`".formatted(problem));
            }
            output.printProgress("Slots have moved, and " + problem);
            Polling.sleepFor(REPEAT_DELAY);
            for (ClusterAdmin cluster : clusters) {
                if (deleteIfOutdated(cluster)) {
                    resultsByName.put(cluster.getName(), createBackup(cluster));
                }
            }
        }
        output.printResults("clusters", List.copyOf(resultsByName.values()), "no backup was created of ");
    }

    /** After a failure, the backup is incomplete anyway. A backup of release 0.1.0 names no slots. */
    private Optional<String> findOwnershipProblem(Map<String, ObjectNode> resultsByName) {
        return resultsByName.values().stream().allMatch(result -> result.hasNonNull("slots"))
                ? new FleetBackup(outputDirectory).findOwnershipProblem(List.copyOf(resultsByName.keySet()))
                : Optional.empty();
    }

    /** Deletes the file that this run has written, if the cluster now owns other slots. */
    private boolean deleteIfOutdated(ClusterAdmin cluster) {
        FleetBackup backup = new FleetBackup(outputDirectory);
        Path file = backup.getFile(cluster.getName()).path();
        try {
            return !SlotRange.toBitSet(backup.readSlots(cluster.getName()))
                            .equals(SlotReport.fetchReport(cluster).getOwnedSlots())
                    && Files.deleteIfExists(file);
        } catch (IOException e) {
            throw ClusterException.fromIoFailure("delete " + file, e);
        }
    }

    private ObjectNode createBackup(ClusterAdmin cluster) {
        BackupFile file = new FleetBackup(outputDirectory).getFile(cluster.getName());
        try {
            BackupReport report = BackupReport.createBackup(cluster.selectBackupSource(), file, output);
            output.printProgress(report.formatText());
            return report.toJson().put("name", cluster.getName());
        } catch (ClusterException | StorageException error) {
            return output.printFailure(cluster.getName(), error);
        }
    }
}
