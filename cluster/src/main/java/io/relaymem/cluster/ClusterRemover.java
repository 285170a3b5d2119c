package io.relaymem.cluster;

import io.relaymem.admin.local.ClusterDirectory;
import io.relaymem.admin.local.ClusterOptions;
import io.relaymem.cluster.membership.MembershipEditor;
import io.relaymem.cluster.upgrade.RestartFiles;
import io.relaymem.server.config.StorageConfigs;
import io.relaymem.storage.ClockAnchorFile;
import io.relaymem.storage.StorageConfig;
import java.nio.file.Path;
import java.util.List;

/** Deletes the files of a local cluster, including those outside its directory. */
final class ClusterRemover {
    private ClusterRemover() {}

    /** Deletes the witnesses and the cluster's own files, and the directory if nothing else is in it. */
    static void deleteCluster(ClusterDirectory directory, List<Integer> nodeIds) {
        for (int nodeId : nodeIds) {
            deleteWitness(directory, nodeId);
        }
        ClusterOptions options = directory.readOptions();
        if (options.fleet() == null && (options.tokens() || options.tls())) {
            ClusterDirectory.deletePath(directory.getCredentialFiles(options).root());
        }
        directory.listClusterPaths(nodeIds).forEach(ClusterDirectory::deletePath);
        ClusterDirectory.deletePath(directory.getRestoreMarker());
        ClusterDirectory.deletePath(directory.getLockFile());
        new RestartFiles(directory.root()).listFiles().forEach(ClusterDirectory::deletePath);
        MembershipEditor.listFiles(directory.getAdditionFile()).forEach(ClusterDirectory::deletePath);
        deleteIfEmpty(directory.root());
    }

    static void deleteWitness(ClusterDirectory directory, int nodeId) {
        StorageConfig storage = StorageConfigs.readFromFile(directory.getConfigFile(nodeId));
        ClusterDirectory.deletePath(storage.getWitnessFile());
        ClusterDirectory.deletePath(ClockAnchorFile.getPath(storage));
        deleteIfEmpty(storage.witnessDirectory());
    }

    private static void deleteIfEmpty(Path directory) {
        directory.toFile().delete();
    }
}
