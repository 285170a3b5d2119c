package io.relaymem.cli;

import com.fasterxml.jackson.databind.node.JsonNodeFactory;
import com.fasterxml.jackson.databind.node.ObjectNode;
import io.relaymem.cluster.DigestReport;
import io.relaymem.cluster.StorageClient;
import io.relaymem.consensus.port.SnapshotMetadata;
import io.relaymem.storage.snapshot.BackupFile;
import io.relaymem.storage.snapshot.BackupHeader;
import java.nio.file.Path;
import java.time.Instant;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** {@code relaymem backup}. */
@Command(
        name = "backup",
        description = "Creates and verifies backups.",
        footer = "To restore one, add `--restore FILE` to `relaymem cluster up` or `relaymem fleet init-node`.")
final class BackupCommand {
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
        StorageClient.Backup backup = target.openOneNode().createBackup(file.getFile());
        DigestReport digests = backup.digests();
        if (digests == null) {
            output.printWarning("with --local, the backup may lack acknowledged writes");
        } else if (digests.hasDifference()) {
            output.printWarning("the nodes' state digests differ; run `relaymem migrate check`");
        }
        printResult("created and verified", file.getFile(), backup.header(), output);
    }

    @Command(name = "verify", description = "Checks every byte of a backup, and prints what it holds.")
    void verifyBackup(@Mixin FileOption file, @Mixin ReportOutput output) {
        printResult("verified", file.getFile(), file.getFile().verifyBackup(), output);
    }

    private static void printResult(String verb, BackupFile file, BackupHeader header, ReportOutput output) {
        SnapshotMetadata metadata = header.snapshot().metadata();
        ObjectNode report = JsonNodeFactory.instance
                .objectNode()
                .put("file", file.path().toString())
                .put("cluster_id", header.clusterId().toString())
                .put("index", metadata.getClientIndex())
                .put("timestamp_ms", metadata.timestampMs())
                .put("snapshot_bytes", header.snapshot().byteCount())
                .put("dimension", header.dimension())
                .put("max_memory_bytes", header.maxMemoryBytes());
        output.printReport(
                report,
                "%s %s: cluster %s at index %d (%s), %d bytes"
                        .formatted(
                                verb,
                                file.path(),
                                header.clusterId(),
                                metadata.getClientIndex(),
                                Instant.ofEpochMilli(metadata.timestampMs()),
                                header.snapshot().byteCount()));
    }
}
