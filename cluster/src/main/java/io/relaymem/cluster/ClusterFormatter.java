package io.relaymem.cluster;

import io.relaymem.admin.ClusterException;
import io.relaymem.admin.local.ClusterDirectory;
import io.relaymem.admin.local.ClusterNode;
import io.relaymem.admin.local.ClusterOptions;
import io.relaymem.admin.local.FleetDirectory;
import io.relaymem.admin.local.FleetShare;
import io.relaymem.admin.support.JsonFiles;
import io.relaymem.cluster.security.SecurityDirectory;
import io.relaymem.config.ConfigException;
import io.relaymem.config.DialOverride;
import io.relaymem.config.FleetCluster;
import io.relaymem.config.FleetMembership;
import io.relaymem.config.FleetNode;
import io.relaymem.config.NodeAddress;
import io.relaymem.config.NodeConfig;
import io.relaymem.config.NodeConfigFile;
import io.relaymem.config.NodeSettings;
import io.relaymem.config.PathChecks;
import io.relaymem.config.PrivateFiles;
import io.relaymem.config.SecurityConfig;
import io.relaymem.consensus.port.HardState;
import io.relaymem.server.config.StorageConfigs;
import io.relaymem.server.security.RevocationFile;
import io.relaymem.server.security.Revocations;
import io.relaymem.storage.NodeStorage;
import io.relaymem.storage.StorageConfig;
import io.relaymem.storage.file.LocalDisk;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.List;
import java.util.Objects;
import java.util.UUID;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Creates the files of a new cluster. No other code formats a disk: a formatted disk counts in quorums, so formatting
 * the empty disk of an existing node could lose acknowledged writes.
 */
public final class ClusterFormatter {

    private final ClusterDirectory directory;
    private final ClusterOptions options;
    private final List<ClusterNode> nodes;
    private final UUID clusterId = UUID.randomUUID();

    public ClusterFormatter(ClusterDirectory directory, ClusterOptions options) {
        this.directory = directory;
        this.options = options;
        this.nodes = options.listNodeIds().stream()
                .map(nodeId -> options.createNode(nodeId, directory.getDataDirectory(nodeId)))
                .toList();
    }

    /** Validates everything before any file is created, so that a refused command can be repeated with other options. */
    public void checkPreconditions() {
        createSettings();
        directory.requireNoFleet();
        deleteInterruptedCreation();
        requireNoClusterFiles();
        nodes.forEach(FreePorts::requireFreePorts);
    }

    public void formatCluster() {
        formatEmptyCluster(HardState.FORMATTED);
    }

    void formatEmptyCluster(HardState hardState) {
        if (PathChecks.isPresent(directory.getRestoreMarker())) {
            throw new ClusterException(
                    "%s holds an interrupted restore; repeat it with --restore, or delete %s to create an empty cluster"
                            .formatted(directory.root(), directory.getRestoreMarker()));
        }
        formatCluster(config -> NodeStorage.formatDirectory(new LocalDisk(), config, hardState, _ -> {}), null);
    }

    /** {@code backupMaxMemoryBytes} is null unless {@code diskFormatter} restores a backup. */
    public void formatCluster(Consumer<StorageConfig> diskFormatter, @Nullable Long backupMaxMemoryBytes) {
        checkPreconditions();
        NodeSettings settings = createSettings();
        try {
            Files.createDirectories(directory.root());
            JsonFiles.replaceFile(directory.getFormattingMarker(), options.nodeCount());
            PrivateFiles.writeText(directory.getSecretFile(), SecurityDirectory.generateClusterSecret());
            for (ClusterNode node : nodes) {
                formatNode(node, settings, diskFormatter);
            }
            copyFleetRevocations();
            Files.writeString(directory.getInitializationMarker(), Objects.toString(backupMaxMemoryBytes, ""));
        } catch (IOException e) {
            throw ClusterException.fromIoFailure("create a cluster in " + directory.root(), e);
        }
        directory.writeNodes(nodes);
        // Last, because the options file marks the cluster as created.
        directory.completeFormatting(options);
    }

    /** A backup lacks the revocations that were made after it, and the fleet's tokens file may be outdated. */
    private void copyFleetRevocations() {
        if (options.tokens()
                && options.fleet() != null
                && FleetDirectory.ofCluster(directory).hasFleet()) {
            Revocations revocations = readRevocations(FleetDirectory.ofCluster(directory));
            nodes.forEach(node -> new RevocationFile(node.dataDir()).addRevocations(revocations));
        }
    }

    private NodeSettings createSettings() {
        boolean hasTrigger = options.snapshotTriggerBytes() != 0;
        try {
            return NodeSettings.createWithDefaults(
                    options.dimension(),
                    options.maxMemoryBytes(),
                    options.leaseMs(),
                    options.ioThreadCount(),
                    /* snapshotMinBytes= */ hasTrigger ? options.snapshotTriggerBytes() : null,
                    /* snapshotIntervalMs= */ hasTrigger ? 0L : null,
                    /* compactionIntervalMs= */ null,
                    /* maxConnections= */ null,
                    options.vectorType());
        } catch (ConfigException e) {
            throw new ClusterException("invalid option: " + e.getMessage(), e);
        }
    }

    private void deleteInterruptedCreation() {
        Path marker = directory.getFormattingMarker();
        if (PathChecks.isPresent(marker)) {
            List<Integer> nodeIds = IntStream.rangeClosed(1, directory.readFormattingNodeCount())
                    .boxed()
                    .toList();
            directory.listClusterPaths(nodeIds).forEach(ClusterDirectory::deletePath);
            ClusterDirectory.deletePath(marker);
        }
    }

    private void requireNoClusterFiles() {
        for (Path path : directory.listClusterPaths(options.listNodeIds())) {
            if (PathChecks.isPresent(path)) {
                throw new ClusterException(
                        path + " exists, but options.json is missing; restore that file, or use another directory");
            }
        }
    }

    private void formatNode(ClusterNode node, NodeSettings settings, Consumer<StorageConfig> diskFormatter)
            throws IOException {
        Path nodeDirectory = Files.createDirectory(
                directory.getNodeDirectory(node.id()),
                PosixFilePermissions.asFileAttribute(PosixFilePermissions.fromString("rwx------")));
        Path witnessDirectory = StorageConfig.getDefaultWitnessDirectory(clusterId.toString());
        // Relative paths let a stopped cluster be moved to another directory.
        NodeConfig config = new NodeConfig(
                NodeConfig.VERSION,
                options.getClusterName(),
                clusterId,
                nodeDirectory.relativize(directory.getSecretFile()),
                node.id(),
                listAddresses(),
                /* initialNodeCount= */ null,
                nodeDirectory.relativize(node.dataDir()),
                witnessDirectory,
                settings,
                listDialOverrides(node.id()),
                createMembership(nodeDirectory),
                provisionSecurity(node, nodeDirectory));
        NodeConfigFile.writeConfig(directory.getConfigFile(node.id()), config);

        diskFormatter.accept(StorageConfigs.readFromFile(directory.getConfigFile(node.id())));
        new LocalDisk().syncDirectory(nodeDirectory);
    }

    private SecurityConfig provisionSecurity(ClusterNode node, Path nodeDirectory) {
        SecurityDirectory files =
                new SecurityDirectory(directory.getCredentialFiles(options).root());
        if (options.tokens()) {
            files.createTokens();
        }
        return new SecurityConfig(
                options.tokens() ? nodeDirectory.relativize(files.getTokensFile()) : null,
                options.tls() ? files.issueCertificate(List.of(node.host(), "localhost"), nodeDirectory) : null,
                List.of(),
                /* allowPlaintext= */ !options.tls() && !ClusterOptions.areLoopbackHosts(List.of(node.host())));
    }

    private @Nullable FleetMembership createMembership(Path nodeDirectory) {
        FleetShare share = options.fleet();
        return share == null
                ? null
                : new FleetMembership(
                        nodeDirectory.relativize(
                                FleetDirectory.ofCluster(directory).getFleetFile()),
                        share.slots());
    }

    private List<NodeAddress> listAddresses() {
        return nodes.stream()
                .map(node -> new NodeAddress(node.id(), node.host(), node.respPort(), node.httpPort(), node.peerPort()))
                .toList();
    }

    private List<DialOverride> listDialOverrides(int sourceId) {
        return nodes.stream()
                .filter(target -> options.proxyPeers() && target.id() < sourceId)
                .map(target ->
                        new DialOverride(target.id(), target.host(), options.getProxyPort(sourceId, target.id())))
                .toList();
    }

    /** Returns the revocations that the fleet's nodes have stored. */
    private static Revocations readRevocations(FleetDirectory fleet) {
        Revocations revocations = Revocations.NONE;
        for (FleetCluster cluster : fleet.readMap().clusters()) {
            for (FleetNode node : cluster.nodes()) {
                try {
                    Path dataDirectory = fleet.getCluster(cluster.name()).getDataDirectory(node.id());
                    revocations = revocations.merge(new RevocationFile(dataDirectory).readRevocations());
                } catch (ConfigException _) {
                    // Every node stores every revocation, and this one reports its damaged file in its status.
                }
            }
        }
        return revocations;
    }
}
