package io.relaymem.server.config;

import io.relaymem.config.NodeConfig;
import io.relaymem.config.NodeConfigFile;
import io.relaymem.config.NodeSettings;
import io.relaymem.config.SlotRange;
import io.relaymem.storage.ClusterParameters;
import io.relaymem.storage.StorageConfig;
import io.relaymem.storage.StorageLimits;
import java.nio.file.Path;

/** Derives a {@link StorageConfig} from a node's configuration. */
public final class StorageConfigs {
    private StorageConfigs() {}

    public static StorageConfig fromNodeConfig(NodeConfig config) {
        NodeSettings settings = config.settings();
        return new StorageConfig(
                config.dataDir(),
                config.witnessDir(),
                config.clusterId().toString(),
                config.nodeId(),
                new ClusterParameters(
                        config.countInitialNodes(), settings.dimension(), SlotRange.formatSlots(config.listSlots())),
                StorageLimits.DEFAULT.limitSegmentBytes(NodeSettings.computeLogBudgetBytes(settings.maxMemoryBytes())));
    }

    public static StorageConfig readFromFile(Path nodeConfigFile) {
        return fromNodeConfig(NodeConfigFile.readConfig(nodeConfigFile));
    }
}
