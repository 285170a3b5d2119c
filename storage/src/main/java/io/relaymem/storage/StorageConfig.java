package io.relaymem.storage;

import java.nio.file.Path;
import java.util.regex.Pattern;

/**
 * The location and identity of one node's files.
 *
 * @param witnessDirectory a directory on tmpfs, so that it is neither restored with a disk nor kept across a reboot
 */
public record StorageConfig(
        Path dataDirectory,
        Path witnessDirectory,
        String clusterId,
        int nodeId,
        ClusterParameters parameters,
        StorageLimits limits) {
    private static final Pattern CLUSTER_ID = Pattern.compile("[A-Za-z0-9_-]{1,64}");

    public StorageConfig {
        validateClusterId(clusterId);
        if (witnessDirectory
                .toAbsolutePath()
                .normalize()
                .startsWith(dataDirectory.toAbsolutePath().normalize())) {
            throw new IllegalArgumentException("the witness directory %s must be outside the data directory %s"
                    .formatted(witnessDirectory, dataDirectory));
        }
    }

    public static Path getDefaultWitnessDirectory(String clusterId) {
        validateClusterId(clusterId);
        return Path.of("/dev/shm", "relaymem-" + clusterId);
    }

    public Path getWitnessFile() {
        return witnessDirectory.resolve("node-" + nodeId + ".witness");
    }

    private static void validateClusterId(String clusterId) {
        if (!CLUSTER_ID.matcher(clusterId).matches()) {
            throw new IllegalArgumentException(
                    "the cluster id must match %s, got '%s'".formatted(CLUSTER_ID, clusterId));
        }
    }
}
