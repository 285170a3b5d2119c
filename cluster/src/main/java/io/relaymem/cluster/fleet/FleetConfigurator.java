package io.relaymem.cluster.fleet;

import com.google.common.collect.Streams;
import io.relaymem.admin.ClusterException;
import io.relaymem.admin.local.ClusterNode;
import io.relaymem.admin.local.ClusterOptions;
import io.relaymem.admin.local.FleetShare;
import io.relaymem.admin.support.JsonFiles;
import io.relaymem.cluster.backup.FleetBackup;
import io.relaymem.cluster.fleet.HostsFile.Host;
import io.relaymem.cluster.security.SecurityDirectory;
import io.relaymem.cluster.zone.ZonePlacement;
import io.relaymem.config.FleetCluster;
import io.relaymem.config.FleetMap;
import io.relaymem.config.FleetMembership;
import io.relaymem.config.FleetNode;
import io.relaymem.config.NodeConfig;
import io.relaymem.config.NodeConfigFile;
import io.relaymem.config.NodeSettings;
import io.relaymem.config.PrivateFiles;
import io.relaymem.config.SecurityConfig;
import io.relaymem.server.zone.ZoneChange;
import io.relaymem.storage.StorageConfig;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.UUID;
import java.util.stream.IntStream;
import org.apache.commons.io.FileUtils;
import org.apache.commons.io.IOUtils;
import org.apache.commons.io.file.PathUtils;
import org.jspecify.annotations.Nullable;

/**
 * Turns a list of hosts into the files of a fleet with one node on each host. It contacts no host.
 *
 * @param nodeCount how many hosts form one cluster
 * @param basePort the port from which each node's RESP, HTTP and peer ports are numbered
 * @param dataDirectory the data directory on each host
 */
public record FleetConfigurator(int nodeCount, int basePort, Path dataDirectory, NodeSettings settings, boolean tls) {
    static final Path FLEET_FILE = Path.of("fleet.json");
    static final Path SECRET_FILE = Path.of("secret");
    static final Path TOKENS_FILE = Path.of("tokens.json");
    static final String UNIT_FILE_NAME = "relaymem.service";

    public FleetConfigurator {
        if (!dataDirectory.isAbsolute()) {
            throw new ClusterException("--data-dir must be an absolute path, got " + dataDirectory);
        }
    }

    /** Writes the fleet file, the operator's credentials, and one directory for each host. A {@code backup} gives the clusters its names and slots. */
    public FleetMap writeFiles(List<Host> hosts, @Nullable FleetBackup backup, Path outputDirectory) {
        FleetMap map = backup == null ? createMap(hosts) : assignShares(createMap(hosts), backup.readShares());
        try {
            // New cluster ids and secrets would lock a running fleet out of its own data.
            if (Files.exists(outputDirectory) && !PathUtils.isEmptyDirectory(outputDirectory)) {
                throw new ClusterException(outputDirectory + " is not empty; a fleet is configured only once");
            }
            SecurityDirectory.resolveIn(outputDirectory).createTokens();
            JsonFiles.replaceFile(outputDirectory.resolve(FLEET_FILE), map);
            for (FleetCluster cluster : map.clusters()) {
                writeCluster(cluster, hosts, outputDirectory);
            }
        } catch (IOException e) {
            throw ClusterException.fromIoFailure("write to " + outputDirectory, e);
        }
        return map;
    }

    /** Returns the configurator of {@code nodeCount} more hosts like that of {@code config}. */
    static FleetConfigurator fromConfig(NodeConfig config, int nodeCount) {
        return new FleetConfigurator(
                nodeCount,
                config.getNode(config.nodeId()).respPort() - 1,
                config.dataDir(),
                config.settings(),
                config.security().tls() != null);
    }

    /** Writes the directories of {@code hosts}, which {@code map} does not list yet, as a cluster without slots. */
    FleetCluster writeAddedCluster(String name, List<Host> hosts, FleetMap map, Path outputDirectory) {
        FleetCluster cluster = new FleetCluster(
                name, List.of(), createMap(hosts).clusters().getFirst().nodes());
        // Refuses a host that the fleet already has.
        var _ = map.withAddedCluster(cluster);
        try {
            for (Host host : hosts) {
                FileUtils.deleteDirectory(
                        outputDirectory.resolve("hosts", host.name()).toFile());
            }
            writeCluster(cluster, hosts, outputDirectory);
        } catch (IOException e) {
            throw ClusterException.fromIoFailure("write to " + outputDirectory, e);
        }
        return cluster;
    }

    private static FleetMap assignShares(FleetMap map, List<FleetShare> shares) {
        if (shares.size() != map.clusters().size()) {
            throw new ClusterException("the backup has %d clusters, but the hosts form %d"
                    .formatted(shares.size(), map.clusters().size()));
        }
        return FleetMap.ofMovableSlots(Streams.zip(
                        shares.stream(),
                        map.clusters().stream(),
                        (share, cluster) -> new FleetCluster(share.clusterName(), share.slots(), cluster.nodes()))
                .toList());
    }

    private FleetMap createMap(List<Host> hosts) {
        // Every host uses the ports of a local cluster's first node.
        ClusterNode ports = ClusterOptions.builder()
                .nodeCount(nodeCount)
                .basePort(basePort)
                .build()
                .createNode(1, dataDirectory);
        if (hosts.isEmpty() || hosts.size() % nodeCount != 0) {
            throw new ClusterException("the number of hosts must be a positive multiple of --nodes, which is %d, got %d"
                    .formatted(nodeCount, hosts.size()));
        }
        List<List<Host>> groups = ZonePlacement.groupHosts(hosts, nodeCount);
        return FleetMap.of(IntStream.range(0, groups.size())
                .mapToObj(
                        index -> createCluster(FleetShare.createShare(index, groups.size()), groups.get(index), ports))
                .toList());
    }

    private static FleetCluster createCluster(FleetShare share, List<Host> hosts, ClusterNode ports) {
        List<FleetNode> nodes = IntStream.rangeClosed(1, hosts.size())
                .mapToObj(id -> new FleetNode(
                        id, null, hosts.get(id - 1).name(), ports.respPort(), ports.httpPort(), ports.peerPort(), null))
                .toList();
        return new FleetCluster(share.clusterName(), share.slots(), nodes);
    }

    private void writeCluster(FleetCluster cluster, List<Host> hosts, Path outputDirectory) throws IOException {
        SecurityDirectory security = SecurityDirectory.resolveIn(outputDirectory);
        UUID clusterId = UUID.randomUUID();
        String secret = SecurityDirectory.generateClusterSecret();
        for (FleetNode node : cluster.nodes()) {
            Path hostDirectory = outputDirectory.resolve("hosts", node.host());
            PrivateFiles.writeText(hostDirectory.resolve(SECRET_FILE), secret);
            PrivateFiles.writeText(hostDirectory.resolve(TOKENS_FILE), Files.readString(security.getTokensFile()));
            Files.copy(outputDirectory.resolve(FLEET_FILE), hostDirectory.resolve(FLEET_FILE));
            Files.writeString(hostDirectory.resolve(UNIT_FILE_NAME), createUnit());
            if (hosts.getFirst().zone() != null) {
                ZoneChange.ofZones(HostsFile.findZones(hosts, cluster))
                        .writeFile(hostDirectory.resolve(ZoneChange.FILE_NAME));
            }
            SecurityConfig securityConfig = new SecurityConfig(
                    TOKENS_FILE,
                    tls ? security.issueCertificate(List.of(node.host()), hostDirectory) : null,
                    List.of(),
                    /* allowPlaintext= */ !tls);
            NodeConfigFile.writeConfig(
                    hostDirectory.resolve("node.json"), createConfig(cluster, clusterId, node.id(), securityConfig));
        }
    }

    /** Returns the systemd unit, which waits for the mount that holds {@code dataDirectory}. */
    private String createUnit() throws IOException {
        String escapedPath = dataDirectory
                .normalize()
                .toString()
                .replace("\\", "\\\\")
                .replace("\"", "\\\"")
                .replace("%", "%%");
        return IOUtils.resourceToString("/io/relaymem/cluster/" + UNIT_FILE_NAME, StandardCharsets.UTF_8)
                .replace("/var/lib/relaymem", escapedPath);
    }

    private NodeConfig createConfig(FleetCluster cluster, UUID clusterId, int nodeId, SecurityConfig security) {
        return new NodeConfig(
                NodeConfig.NEWEST_VERSION,
                cluster.name(),
                clusterId,
                SECRET_FILE,
                nodeId,
                cluster.nodes().stream().map(FleetNode::toAddress).toList(),
                /* initialNodeCount= */ null,
                dataDirectory,
                StorageConfig.getDefaultWitnessDirectory(clusterId.toString()),
                settings,
                List.of(),
                new FleetMembership(FLEET_FILE, cluster.slots()),
                security);
    }
}
