package io.relaymem.admin.local;

import com.fasterxml.jackson.databind.JsonNode;
import io.relaymem.admin.AdminClient;
import io.relaymem.admin.AdminException;
import io.relaymem.admin.ClusterException;
import io.relaymem.admin.NodeIdentity;
import io.relaymem.admin.support.FileLocks;
import io.relaymem.admin.support.JsonFiles;
import io.relaymem.api.Credentials;
import io.relaymem.config.ConfigException;
import io.relaymem.config.FleetNode;
import io.relaymem.config.NodeConfig;
import io.relaymem.config.NodeConfigFile;
import io.relaymem.config.PathChecks;
import io.relaymem.config.PrivateFiles;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.function.UnaryOperator;
import java.util.stream.Stream;
import org.apache.commons.io.file.PathUtils;

/** The file layout of a local cluster, and the lock that orders the commands that change it. */
public record ClusterDirectory(Path root) {
    private static final int OPTIONS_FORMAT_VERSION = 1;

    private record StoredOptions(int formatVersion, ClusterOptions options) {}

    private record Manifest(List<ClusterNode> nodes) {}

    public ClusterDirectory {
        root = root.toAbsolutePath().normalize();
    }

    public Path getOptionsFile() {
        return root.resolve("options.json");
    }

    public Path getManifestFile() {
        return root.resolve("cluster.json");
    }

    public Path getLockFile() {
        return root.resolve("cluster.lock");
    }

    public Path getSecretFile() {
        return root.resolve("secret");
    }

    /** The clusters of a fleet share their tokens and their certificate authority. */
    public CredentialFiles getCredentialFiles(ClusterOptions options) {
        return CredentialFiles.resolveIn(
                options.fleet() == null ? root : FleetDirectory.ofCluster(this).root());
    }

    /** Returns {@code overrides}, completed from the directory's files with the parts that the cluster needs. */
    public Credentials readCredentials(Credentials overrides) {
        ClusterOptions options = readOptions();
        CredentialFiles files = getCredentialFiles(options);
        Credentials credentials =
                options.tls() && overrides.tlsContext() == null ? overrides.withCaFile(files.getCaFile()) : overrides;
        return options.tokens() && overrides.token() == null
                ? credentials.withTokenFile(files.getOperatorTokenFile())
                : credentials;
    }

    /** This file exists until the cluster has reached its initial phase once. */
    public Path getInitializationMarker() {
        return root.resolve("initializing");
    }

    /** This file holds the number of nodes, and finally the options, while the disks are formatted and no node can have run. */
    public Path getFormattingMarker() {
        return root.resolve("formatting.json");
    }

    /** This file identifies the backup of a restore, from before its first disk until the cluster has served. */
    public Path getRestoreMarker() {
        return root.resolve("restoring.json");
    }

    /** This file describes the node that a command has begun to add. */
    public Path getAdditionFile() {
        return root.resolve("adding-node.json");
    }

    public Path getNodeDirectory(int nodeId) {
        return root.resolve("node" + nodeId);
    }

    public Path getConfigFile(int nodeId) {
        return getNodeDirectory(nodeId).resolve("config.json");
    }

    public Path getDataDirectory(int nodeId) {
        return getNodeDirectory(nodeId).resolve("data");
    }

    public Path getLogFile(int nodeId) {
        return getNodeDirectory(nodeId).resolve("node.log");
    }

    /** Returns the file with the standard output and error of the node's most recent process. */
    public Path getConsoleFile(int nodeId) {
        return getNodeDirectory(nodeId).resolve("console.log");
    }

    /** Returns the first valid configuration of {@code nodeIds}, so that one damaged file does not block the commands. */
    public Optional<NodeConfig> findConfig(List<Integer> nodeIds) {
        for (int nodeId : nodeIds) {
            try {
                return Optional.of(NodeConfigFile.readConfig(getConfigFile(nodeId)));
            } catch (ConfigException _) {
                // The next start of that node reports the error.
            }
        }
        return Optional.empty();
    }

    public NodeConfig requireConfig() {
        return findConfig(readNodeIds())
                .orElseThrow(() -> new ClusterException("no node in " + root + " has a readable config.json"));
    }

    /** Returns a client that refuses any other node at the address of {@code node}. */
    public AdminClient createAdmin(ClusterNode node, Credentials credentials) {
        return new AdminClient(
                node.host(),
                node.httpPort(),
                credentials,
                () -> NodeIdentity.fromConfig(
                        findConfig(List.of(node.id())).orElseGet(this::requireConfig), node.id()));
    }

    /** Also finds a process whose id was not recorded, such as one that {@code relaymem node} started. */
    public Optional<NodeProcess> findProcess(ClusterNode node) {
        Path configFile = getConfigFile(node.id());
        return NodeProcess.findProcess(node.pid(), configFile).or(() -> NodeProcess.findUnrecordedProcess(configFile));
    }

    /** Throws if another cluster answers at the address of a stopped node, where a client would take it for this one. */
    public void requireOwnAddresses(Credentials credentials) {
        for (ClusterNode node : readNodes()) {
            try {
                if (findProcess(node).isEmpty()) {
                    var _ = createAdmin(node, credentials).getStatus();
                }
            } catch (ClusterException e) {
                if (e instanceof AdminException error && error.getCode().equals(AdminException.WRONG_NODE)) {
                    throw e;
                }
            }
        }
    }

    /** Returns whether the nodes' configurations have {@code clusterId}, or true if none is readable, as for another user. */
    public boolean hasClusterId(String clusterId) {
        return findConfig(readNodeIds())
                .map(config -> config.clusterId().toString().equals(clusterId))
                .orElse(true);
    }

    /** Returns what the creation of a cluster adds to the directory, which may also hold other files. */
    public List<Path> listClusterPaths(List<Integer> nodeIds) {
        return Stream.concat(
                        Stream.of(getOptionsFile(), getManifestFile(), getSecretFile(), getInitializationMarker()),
                        nodeIds.stream().map(this::getNodeDirectory))
                .toList();
    }

    /** The marker of a restored cluster holds the backup's memory limit. */
    public boolean isMaxMemoryOfBackup(long maxMemoryBytes) {
        try {
            return Files.readString(getInitializationMarker()).equals(Long.toString(maxMemoryBytes));
        } catch (NoSuchFileException _) {
            return false;
        } catch (IOException e) {
            throw ClusterException.fromIoFailure("read " + getInitializationMarker(), e);
        }
    }

    public void deleteInitializationMarker() {
        deletePath(getRestoreMarker());
        deletePath(getInitializationMarker());
    }

    public boolean hasCluster() {
        return PathChecks.isPresent(getOptionsFile());
    }

    /** Returns false on an I/O error too, so that one cluster's directory blocks no other of its fleet. */
    public boolean hasAccessibleCluster() {
        return Files.exists(getOptionsFile());
    }

    public void requireNoFleet() {
        if (new FleetDirectory(root).hasFleet()) {
            throw new ClusterException(
                    root + " holds a fleet; use a `relaymem fleet` command, or the directory of one of its clusters");
        }
    }

    public ClusterOptions readOptions() {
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

    /** Renames the formatting marker to the options file, so that exactly one of them exists after an interruption. */
    public void completeFormatting(ClusterOptions options) {
        JsonFiles.replaceFile(getFormattingMarker(), new StoredOptions(OPTIONS_FORMAT_VERSION, options));
        try {
            Files.move(getFormattingMarker(), getOptionsFile(), StandardCopyOption.ATOMIC_MOVE);
            PrivateFiles.syncDirectory(root);
        } catch (IOException e) {
            throw ClusterException.fromIoFailure("write " + getOptionsFile(), e);
        }
    }

    public int readFormattingNodeCount() {
        JsonNode marker = JsonFiles.readFile(getFormattingMarker(), JsonNode.class);
        return (marker.isInt() ? marker : marker.at("/options/node_count")).asInt();
    }

    /** Returns the nodes with their present data directories, in case the cluster was moved. */
    public List<ClusterNode> readNodes() {
        return JsonFiles.readFile(getManifestFile(), Manifest.class).nodes().stream()
                .map(node -> node.withDataDir(getDataDirectory(node.id())))
                .toList();
    }

    public List<Integer> readNodeIds() {
        return readNodes().stream().map(ClusterNode::id).toList();
    }

    /** Returns the members, and an entry for each removed id below the highest. */
    public List<FleetNode> readFleetNodes() {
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

    public void writeNodes(List<ClusterNode> nodes) {
        JsonFiles.replaceFile(getManifestFile(), new Manifest(nodes));
        FleetShare share = hasCluster() ? readOptions().fleet() : null;
        if (share != null) {
            FleetDirectory.ofCluster(this).updateCluster(share);
        }
    }

    /** The caller holds the lock. */
    public void updateNode(int nodeId, UnaryOperator<ClusterNode> update) {
        writeNodes(readNodes().stream()
                .map(node -> node.id() == nodeId ? update.apply(node) : node)
                .toList());
    }

    /** Runs {@code action} while no other thread or process does, and creates the directory if it is absent. */
    public void runLocked(Runnable action) {
        try {
            FileLocks.runLocked(getLockFile(), action);
        } catch (IOException e) {
            throw ClusterException.fromIoFailure("use " + root + " as a cluster directory", e);
        }
    }

    public static void deletePath(Path path) {
        try {
            if (PathChecks.isPresent(path)) {
                PathUtils.delete(path);
            }
        } catch (IOException e) {
            throw ClusterException.fromIoFailure("delete " + path, e);
        }
    }
}
