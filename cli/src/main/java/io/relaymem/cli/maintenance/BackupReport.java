package io.relaymem.cli.maintenance;

import com.fasterxml.jackson.databind.node.JsonNodeFactory;
import com.fasterxml.jackson.databind.node.ObjectNode;
import io.relaymem.admin.DigestReport;
import io.relaymem.cli.output.ReportOutput;
import io.relaymem.cluster.backup.BackupSource;
import io.relaymem.cluster.backup.StorageClient;
import io.relaymem.consensus.port.SnapshotMetadata;
import io.relaymem.storage.snapshot.BackupFile;
import io.relaymem.storage.snapshot.BackupHeader;
import io.relaymem.storage.snapshot.BackupOwner;
import java.time.Instant;
import java.util.HexFormat;

/** What a command did to a backup file, and what the file holds, as JSON or text. */
public record BackupReport(String action, BackupFile file, BackupHeader header) {
    public static BackupReport createBackup(BackupSource source, BackupFile file, ReportOutput output) {
        StorageClient.Backup backup = source.createBackup(file);
        DigestReport digests = backup.digests();
        if (digests == null) {
            output.printWarning("with --local, the backup may lack acknowledged writes");
        } else if (digests.hasDifference()) {
            output.printWarning(file.path() + ": the nodes' state digests differ; run `relaymem migrate check`");
        }
        return new BackupReport("created and verified", file, backup.header());
    }

    public ObjectNode toJson() {
        SnapshotMetadata metadata = header.snapshot().metadata();
        BackupOwner owner = header.owner();
        return JsonNodeFactory.instance
                .objectNode()
                .put("file", file.path().toString())
                .put("cluster_id", header.clusterId().toString())
                .put("cluster", owner == null ? null : owner.clusterName())
                .put("slots", owner == null ? null : owner.slots())
                .put("backup_id", formatBackupId())
                .put("index", metadata.getClientIndex())
                .put("timestamp_ms", metadata.getWallClockMs())
                .put("snapshot_bytes", header.snapshot().byteCount())
                .put("dimension", header.dimension())
                .put("max_memory_bytes", header.maxMemoryBytes());
    }

    public String formatText() {
        SnapshotMetadata metadata = header.snapshot().metadata();
        return "%s %s: cluster %s at index %d (%s), %d bytes, backup %s%s"
                .formatted(
                        action,
                        file.path(),
                        header.clusterId(),
                        metadata.getClientIndex(),
                        Instant.ofEpochMilli(metadata.getWallClockMs()),
                        header.snapshot().byteCount(),
                        formatBackupId(),
                        header.owner() == null ? "" : " of " + header.owner());
    }

    private String formatBackupId() {
        return HexFormat.of().toHexDigits(header.snapshot().id());
    }
}
