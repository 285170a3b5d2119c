package io.relaymem.cluster;

import io.relaymem.api.Credentials;
import io.relaymem.cluster.admin.AdminClient;
import io.relaymem.cluster.admin.NodeIdentity;
import io.relaymem.cluster.membership.MembershipEditor;
import io.relaymem.cluster.security.SecurityDirectory;
import io.relaymem.cluster.support.FileLocks;
import io.relaymem.cluster.support.JsonFiles;
import io.relaymem.cluster.upgrade.RestartFiles;
import io.relaymem.server.config.ConfigException;
import io.relaymem.server.config.FleetNode;
import io.relaymem.server.config.NodeConfig;
import io.relaymem.server.config.NodeConfigFile;
import io.relaymem.server.config.PathChecks;
import io.relaymem.storage.ClockAnchorFile;
import io.relaymem.storage.StorageConfig;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.function.UnaryOperator;
import java.util.stream.Stream;
import org.apache.commons.io.file.PathUtils;

/** The file layout of a local cluster, and the lock that orders the commands that change it. */
record ClusterDirectory(Path root) {
    private static final int OPTIONS_FORMAT_VERSION = 1;
    private static final String LOCK_FILE_NAME = "cluster.lock";

    private record StoredOptions(int formatVersion, ClusterOptions options) {}

    private record Manifest(List<ClusterNode> nodes) {}

    ClusterDirectory {
        root = root.toAbsolutePath().normalize();
    }

    Path getOptionsFile() {
        return root.resolve("options.json");
    }

    Path getManifestFile() {
        return root.resolve("cluster.json");
    }

    Path getSecretFile() {
        return root.resolve("secret");
    }

    /** The clusters of a fleet share their tokens and their certificate authority. */
    SecurityDirectory getSecurityDirectory(ClusterOptions options) {
        return SecurityDirectory.resolveIn(
                options.fleet() == null ? root : FleetDirectory.ofCluster(this).root());
    }

    /** Returns {@code overrides}, completed from the directory's files with the parts that the cluster needs. */
    Credentials readCredentials(ClusterOptions options, Credentials overrides) {
        SecurityDirectory files = getSecurityDirectory(options);
        Credentials credentials =
                options.tls() && overrides.tlsContext() == null ? overrides.withCaFile(files.getCaFile()) : overrides;
        return options.tokens() && overrides.token() == null
                ? credentials.withTokenFile(files.getOperatorTokenFile())
                : credentials;
    }

    /** This file exists until the cluster has reached its initial phase once. */
    Path getInitializationMarker() {
        return root.resolve("initializing");
    }

    /** This file holds the number of nodes while their disks are formatted, before any of them can have run. */
    Path getFormattingMarker() {
        return root.resolve("formatting.json");
    }

    /** This file identifies the backup of a restore, from before its first disk until the cluster has served. */
    Path getRestoreMarker() {
        return root.resolve("restoring.json");
    }

    /** This file describes the node that a command has begun to add. */
    Path getAdditionFile() {
        return root.resolve("adding-node.json");
    }

    Path getNodeDirectory(int nodeId) {
        return root.resolve("node" + nodeId);
    }

    Path getConfigFile(int nodeId) {
        return getNodeDirectory(nodeId).resolve("config.json");
    }

    Path getDataDirectory(int nodeId) {
        return getNodeDirectory(nodeId).resolve("data");
    }

    Path getLogFile(int nodeId) {
        return getNodeDirectory(nodeId).resolve("node.log");
    }

    /** Returns the file with the standard output and error of the node's most recent process. */
    Path getConsoleFile(int nodeId) {
        return getNodeDirectory(nodeId).resolve("console.log");
    }

    StorageConfig readStorageConfig(int nodeId) {
        return NodeConfigFile.readConfig(getConfigFile(nodeId)).toStorageConfig();
    }

    /** Returns the first valid configuration of {@code nodeIds}, so that one damaged file does not block the commands. */
    Optional<NodeConfig> findConfig(List<Integer> nodeIds) {
        for (int nodeId : nodeIds) {
            try {
                return Optional.of(NodeConfigFile.readConfig(getConfigFile(nodeId)));
            } catch (ConfigException _) {
                // The next start of that node reports the error.
            }
        }
        return Optional.empty();
    }

    NodeConfig requireConfig() {
        return findConfig(readNodeIds())
                .orElseThrow(() -> new ClusterException("no node in " + root + " has a readable config.json"));
    }

    /** Returns a client that refuses any other node at the address of {@code node}. */
    AdminClient createAdmin(ClusterNode node, Credentials credentials) {
        return new AdminClient(
                node.host(),
                node.httpPort(),
                credentials,
                () -> NodeIdentity.fromConfig(
                        findConfig(List.of(node.id())).orElseGet(this::requireConfig), node.id()));
    }

    /** Returns what the creation of a cluster adds to the directory, which may also hold other files. */
    List<Path> listClusterPaths(List<Integer> nodeIds) {
        return Stream.concat(
                        Stream.of(getOptionsFile(), getManifestFile(), getSecretFile(), getInitializationMarker()),
                        nodeIds.stream().map(this::getNodeDirectory))
                .toList();
    }

    /** The marker of a restored cluster holds the backup's memory limit. */
    boolean isMaxMemoryOfBackup(long maxMemoryBytes) {
        try {
            return Files.readString(getInitializationMarker()).equals(Long.toString(maxMemoryBytes));
        } catch (NoSuchFileException _) {
            return false;
        } catch (IOException e) {
            throw ClusterException.fromIoFailure("read " + getInitializationMarker(), e);
        }
    }

    void deleteInitializationMarker() {
        deletePath(getRestoreMarker());
        deletePath(getInitializationMarker());
    }

    /** Deletes the witnesses and the cluster's own files, and the directory if nothing else is in it. */
    void deleteCluster(List<Integer> nodeIds) {
        for (int nodeId : nodeIds) {
            deleteWitness(nodeId);
        }
        ClusterOptions options = readOptions();
        if (options.fleet() == null && (options.tokens() || options.tls())) {
            deletePath(getSecurityDirectory(options).root());
        }
        listClusterPaths(nodeIds).forEach(ClusterDirectory::deletePath);
        deletePath(getRestoreMarker());
        deletePath(root.resolve(LOCK_FILE_NAME));
        new RestartFiles(root).listFiles().forEach(ClusterDirectory::deletePath);
        MembershipEditor.listFiles(getAdditionFile()).forEach(ClusterDirectory::deletePath);
        deleteIfEmpty(root);
    }

    void deleteWitness(int nodeId) {
        StorageConfig storage = readStorageConfig(nodeId);
        deletePath(storage.getWitnessFile());
        deletePath(ClockAnchorFile.getPath(storage));
        deleteIfEmpty(storage.witnessDirectory());
    }

    boolean hasCluster() {
        return PathChecks.isPresent(getOptionsFile());
    }

    /** Returns false on an I/O error too, so that one cluster's directory blocks no other of its fleet. */
    boolean hasAccessibleCluster() {
        return Files.exists(getOptionsFile());
    }

    void requireNoFleet() {
        if (new FleetDirectory(root).hasFleet()) {
            throw new ClusterException(
                    root + " holds a fleet; use a `relaymem fleet` command, or the directory of one of its clusters");
        }
    }

    ClusterOptions readOptions() {
        if (!hasCluster()) {
            requireNoFleet();
            throw new ClusterException(
                    root + " has no cluster (options.json is missing); create one with `relaymem cluster up`");
        }
        StoredOptions stored = JsonFiles.readFile(getOptionsFile(), StoredOptions.class);
        if (stored.formatVersion() != OPTIONS_FORMAT_VERSION) {
            throw new ClusterException("%s has format_version %d, expected %d"
                    .formatted(getOptionsFile(), stored.formatVersion(), OPTIONS_FORMAT_VERSION));
        }
        return stored.options();
    }

    void writeOptions(ClusterOptions options) {
        JsonFiles.replaceFile(getOptionsFile(), new StoredOptions(OPTIONS_FORMAT_VERSION, options));
    }

    /** Returns the nodes with their present data directories, in case the cluster was moved. */
    List<ClusterNode> readNodes() {
        return JsonFiles.readFile(getManifestFile(), Manifest.class).nodes().stream()
                .map(node -> node.withDataDir(getDataDirectory(node.id())))
                .toList();
    }

    List<Integer> readNodeIds() {
        return readNodes().stream().map(ClusterNode::id).toList();
    }

    /** Returns the members, and an entry for each removed id below the highest. */
    List<FleetNode> readFleetNodes() {
        List<FleetNode> nodes = new ArrayList<>();
        for (ClusterNode member : readNodes()) {
            for (int id = nodes.size() + 1; id < member.id(); id++) {
                nodes.add(readOptions()
                        .createNode(id, getDataDirectory(id))
                        .toFleetNode()
                        .toRemovedNode());
            }
            nodes.add(member.toFleetNode());
        }
        return nodes;
    }

    void writeNodes(List<ClusterNode> nodes) {
        JsonFiles.replaceFile(getManifestFile(), new Manifest(nodes));
        FleetShare share = hasCluster() ? readOptions().fleet() : null;
        if (share != null) {
            FleetDirectory.ofCluster(this).updateCluster(share);
        }
    }

    /** The caller holds the lock. */
    void updateNode(int nodeId, UnaryOperator<ClusterNode> update) {
        writeNodes(readNodes().stream()
                .map(node -> node.id() == nodeId ? update.apply(node) : node)
                .toList());
    }

    /** Runs {@code action} while no other thread or process does, and creates the directory if it is absent. */
    void runLocked(Runnable action) {
        try {
            FileLocks.runLocked(root.resolve(LOCK_FILE_NAME), action);
        } catch (IOException e) {
            throw ClusterException.fromIoFailure("use " + root + " as a cluster directory", e);
        }
    }

    private static void deleteIfEmpty(Path directory) {
        directory.toFile().delete();
    }

    static void deletePath(Path path) {
        try {
            if (PathChecks.isPresent(path)) {
                PathUtils.delete(path);
            }
        } catch (IOException e) {
            throw ClusterException.fromIoFailure("delete " + path, e);
        }
    }
}
