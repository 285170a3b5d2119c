package io.relaymem.server.security;

import io.relaymem.consensus.port.HardState;
import io.relaymem.server.config.RestoreSourceFile;
import io.relaymem.storage.NodeStorage;
import io.relaymem.storage.StorageConfig;
import io.relaymem.storage.file.LocalDisk;
import io.relaymem.storage.snapshot.BackupFile;

/** Restores a node's data directory together with the revocations that protect that data. */
public final class NodeRestorer {
    private NodeRestorer() {}

    public static void restoreBackup(StorageConfig config, BackupFile backup) {
        restoreBackup(config, HardState.FORMATTED, backup);
    }

    public static void restoreBackup(StorageConfig config, HardState hardState, BackupFile backup) {
        RevocationFile file = new RevocationFile(config.dataDirectory());
        Revocations restored = Revocations.ofFingerprints(backup.readHeader().revokedTokens().stream());
        NodeStorage.restoreBackup(new LocalDisk(), config, hardState, backup, () -> {
            file.writeRevocations(restored.merge(file.readRevocations()));
            new RestoreSourceFile(config.dataDirectory(), config.clusterId())
                    .writeSourceId(backup.readHeader().clusterId());
        });
    }
}
