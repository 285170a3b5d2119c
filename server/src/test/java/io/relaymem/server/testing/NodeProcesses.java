package io.relaymem.server.testing;

import io.relaymem.config.NodeConfig;
import io.relaymem.config.NodeConfigFile;
import io.relaymem.server.NodeMain;
import io.relaymem.server.config.StorageConfigs;
import io.relaymem.storage.NodeStorage;
import io.relaymem.storage.file.LocalDisk;
import java.io.File;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** Runs one node in a JVM of its own. */
public final class NodeProcesses {
    private NodeProcesses() {}

    /** Writes {@code configFile}, formats the data directory, and returns the command of a node with little memory. */
    public static ProcessBuilder prepareProcess(NodeConfig config, Path configFile) throws IOException {
        linkWitnessDirectoryToTmpfs(config);
        NodeConfigFile.writeConfig(configFile, config);
        NodeStorage.format(new LocalDisk(), StorageConfigs.fromNodeConfig(config));
        return new ProcessBuilder(
                Path.of(System.getProperty("java.home"), "bin", "java").toString(),
                "--add-modules=jdk.incubator.vector",
                "--add-opens=java.base/jdk.internal.misc=ALL-UNNAMED",
                "--enable-native-access=ALL-UNNAMED",
                "--sun-misc-unsafe-memory-access=allow",
                "-Xmx160m",
                "-XX:MaxDirectMemorySize=160m",
                "-XX:+UseSerialGC",
                "-XX:+ExitOnOutOfMemoryError",
                "-cp",
                getProductionClassPath(),
                NodeMain.class.getName(),
                "--config",
                configFile.toString());
    }

    /** Omits the test classes, because a node's warm-up runs the static initializer of every class in its packages. */
    private static String getProductionClassPath() {
        return Stream.of(System.getProperty("java.class.path").split(File.pathSeparator))
                .filter(entry -> !Path.of(entry).endsWith("test-classes"))
                .collect(Collectors.joining(File.pathSeparator));
    }

    /** A node process refuses a witness directory on a disk. */
    private static void linkWitnessDirectoryToTmpfs(NodeConfig config) throws IOException {
        if (!Files.exists(config.witnessDir())) {
            Path target = Files.createTempDirectory(Path.of("/dev/shm"), "relaymem-test-");
            target.toFile().deleteOnExit();
            Files.createSymbolicLink(config.witnessDir(), target);
        }
        config.witnessDir()
                .toRealPath()
                .resolve(StorageConfigs.fromNodeConfig(config).getWitnessFile().getFileName())
                .toFile()
                .deleteOnExit();
    }
}
