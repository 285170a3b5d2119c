package io.relaymem.cluster.process;

import io.relaymem.cluster.FreePorts;
import io.relaymem.config.NodeAddress;
import io.relaymem.config.NodeConfig;
import io.relaymem.config.NodeConfigFile;
import io.relaymem.config.NodeSettings;
import io.relaymem.config.PrivateFiles;
import io.relaymem.config.SecurityConfig;
import io.relaymem.server.NodeMain;
import io.relaymem.server.config.StorageConfigs;
import io.relaymem.storage.NodeStorage;
import io.relaymem.storage.file.LocalDisk;
import java.io.IOException;
import java.net.ConnectException;
import java.net.InetAddress;
import java.net.Socket;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.UUID;

/**
 * Starts a temporary cluster of one node and exits once that accepts clients, so that the JVM can list the classes for a
 * node's class archive. The working directory is empty and on tmpfs. See journal/restart-time.md.
 */
public final class ClassListTraining {
    private static final InetAddress HOST = InetAddress.getLoopbackAddress();
    private static final Duration POLL_INTERVAL = Duration.ofMillis(20);

    private ClassListTraining() {}

    public static void main(String[] arguments) throws IOException, InterruptedException {
        Path configFile = Path.of("config.json").toAbsolutePath();
        NodeConfig config = createConfig(configFile);
        PrivateFiles.writeText(config.secretFile(), UUID.randomUUID().toString());
        NodeConfigFile.writeConfig(configFile, config);
        NodeStorage.format(new LocalDisk(), StorageConfigs.fromNodeConfig(config));
        Thread.ofPlatform().start(() -> System.exit(NodeMain.run(configFile)));
        while (!acceptsConnection(config.getNode(1).httpPort())) {
            Thread.sleep(POLL_INTERVAL);
        }
        System.exit(0);
    }

    private static NodeConfig createConfig(Path configFile) {
        // Any connection, even one of the node's own warm-up, could take an ephemeral port before the node binds it.
        int basePort = FreePorts.findBasePort();
        return new NodeConfig(
                NodeConfig.NEWEST_VERSION,
                "training",
                UUID.randomUUID(),
                configFile.resolveSibling("secret"),
                /* nodeId= */ 1,
                List.of(new NodeAddress(1, HOST.getHostAddress(), basePort, basePort + 1, basePort + 2)),
                /* initialNodeCount= */ null,
                configFile.resolveSibling("data"),
                configFile.resolveSibling("witness"),
                NodeSettings.DEFAULT,
                List.of(),
                /* fleet= */ null,
                SecurityConfig.NONE);
    }

    private static boolean acceptsConnection(int port) throws IOException {
        try (var _ = new Socket(HOST, port)) {
            return true;
        } catch (ConnectException refused) {
            return false;
        }
    }
}
