package io.relaymem.cli.support;

import io.relaymem.config.NodeConfigFile;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.UUID;

/** Edits the configuration files of nodes. */
public final class ConfigFiles {
    private ConfigFiles() {}

    /** Runs {@code action} while {@code configFile} has another {@code cluster_id}, as if it predated a restore. */
    public static void runWithAnotherClusterId(Path configFile, Runnable action) throws IOException {
        String original = Files.readString(configFile);
        String clusterId = NodeConfigFile.readConfig(configFile).clusterId().toString();
        Files.writeString(
                configFile, original.replace(clusterId, UUID.randomUUID().toString()));
        action.run();
        Files.writeString(configFile, original);
    }
}
