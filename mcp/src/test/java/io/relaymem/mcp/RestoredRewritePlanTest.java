package io.relaymem.mcp;

import static org.assertj.core.api.Assertions.assertThat;

import io.relaymem.api.Credentials;
import io.relaymem.client.RelaymemClient;
import io.relaymem.cluster.FreePorts;
import io.relaymem.cluster.admin.AdminClient;
import io.relaymem.cluster.admin.StorageClient;
import io.relaymem.server.Node;
import io.relaymem.server.config.NodeAddress;
import io.relaymem.server.config.NodeConfig;
import io.relaymem.server.config.NodeSettings;
import io.relaymem.server.config.PrivateFiles;
import io.relaymem.server.config.SecurityConfig;
import io.relaymem.server.security.NodeRestorer;
import io.relaymem.storage.NodeStorage;
import io.relaymem.storage.file.LocalDisk;
import io.relaymem.storage.snapshot.BackupFile;
import java.nio.file.Path;
import java.util.List;
import java.util.UUID;
import java.util.function.Consumer;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** The backup of a cluster in which a reindex was killed. Each cluster is one node in this process. */
class RestoredRewritePlanTest {
    private static final String HOST = "127.0.0.1";

    private final int basePort = FreePorts.findBasePort();
    private final NodeAddress address = new NodeAddress(1, HOST, basePort, basePort + 1, basePort + 2);

    @TempDir
    private Path directory;

    @Test
    void planIsKeptAfterARestoreUnderAnotherClusterId() {
        RewritePlan plan = new RewritePlan(1, List.of(new RewritePlan.Position("m1", 1, 1)));
        BackupFile backup = new BackupFile(directory.resolve("backup"));
        NodeConfig original = createConfig("original");
        NodeStorage.format(new LocalDisk(), original.toStorageConfig());
        runWithLockedStore(original, store -> {
            store.savePlan(plan);
            // Otherwise the next run would wait 20 s for the lease.
            store.getLock().releaseLock();
            new StorageClient(new AdminClient(HOST, address.httpPort(), Credentials.NONE), false).createBackup(backup);
        });

        NodeConfig restored = createConfig("restored");
        NodeRestorer.restoreBackup(restored.toStorageConfig(), backup);

        runWithLockedStore(restored, store -> assertThat(store.readPlan()).isEqualTo(plan));
    }

    private void runWithLockedStore(NodeConfig config, Consumer<RewritePlanStore> action) {
        try (Node node = new Node(config, Throwable::printStackTrace)) {
            node.start();
            try (RelaymemClient client = RelaymemClient.connect(HOST + ":" + address.respPort())) {
                RewritePlanStore store = new RewritePlanStore(new RequestRetrier(client, _ -> {}), "u1");
                store.getLock().acquireLock();
                action.accept(store);
            }
        }
    }

    private NodeConfig createConfig(String directoryName) {
        Path secretFile = directory.resolve("secret");
        PrivateFiles.writeText(secretFile, UUID.randomUUID().toString());
        return new NodeConfig(
                NodeConfig.VERSION,
                "c1",
                UUID.randomUUID(),
                secretFile,
                address.id(),
                List.of(address),
                directory.resolve(directoryName),
                directory.resolve(directoryName + "-witness"),
                NodeSettings.createWithDefaults(2, null, null, 1, null, null, null, null),
                List.of(),
                /* fleet= */ null,
                SecurityConfig.NONE);
    }
}
