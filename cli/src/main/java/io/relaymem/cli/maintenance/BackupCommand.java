package io.relaymem.cli.maintenance;

import io.relaymem.cli.output.ReportOutput;
import io.relaymem.storage.snapshot.BackupFile;
import java.nio.file.Path;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** {@code relaymem backup}. */
@Command(
        name = "backup",
        description = "Creates and verifies the backup of one cluster. See also `fleet backup`.",
        footer = "To restore one, add `--restore FILE` to `relaymem cluster up` or `relaymem fleet init-node`.")
public final class BackupCommand {
    /** The {@code --file} option. */
    @SuppressWarnings("NullAway.Init")
    static final class FileOption {
        @Option(names = "--file", paramLabel = "FILE", required = true, description = "The backup file.")
        private Path path;

        BackupFile getFile() {
            return new BackupFile(path);
        }
    }

    @Command(name = "create", description = "Copies the state at one index to a new file, while the cluster serves.")
    void createBackup(@Mixin StorageOptions target, @Mixin FileOption file, @Mixin ReportOutput output) {
        BackupReport report = BackupReport.createBackup(target.openOneNode(), file.getFile(), output);
        output.printReport(report.toJson(), report.formatText());
    }

    @Command(name = "verify", description = "Checks every byte of a backup, and prints what it holds.")
    void verifyBackup(@Mixin FileOption file, @Mixin ReportOutput output) {
        BackupReport report =
                new BackupReport("verified", file.getFile(), file.getFile().verifyBackup());
        output.printReport(report.toJson(), report.formatText());
    }
}
