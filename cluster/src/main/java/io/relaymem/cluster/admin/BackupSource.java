package io.relaymem.cluster.admin;

import io.relaymem.storage.snapshot.BackupFile;
import java.util.function.IntFunction;

/** A node or a cluster from which a backup can be taken. */
@FunctionalInterface
public interface BackupSource {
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
