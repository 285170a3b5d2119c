package io.relaymem.config;

import java.nio.file.Path;

/** Reads and writes a {@link NodeConfig} as JSON. Every failure is a {@link ConfigException}. */
public final class NodeConfigFile {
    private NodeConfigFile() {}

    /** Reads {@code file}. Relative paths in it are relative to its directory. */
    public static NodeConfig readConfig(Path file) {
        return RecordFiles.readRecord(
                        file, NodeConfig.class, tree -> RecordFiles.checkVersion(file, tree, NodeConfig.NEWEST_VERSION))
                .resolvePaths(file.toAbsolutePath().resolveSibling(""));
    }

    public static void writeConfig(Path file, NodeConfig config) {
        RecordFiles.writeRecord(file, config);
    }
}
