package io.relaymem.cluster.fleet;

import io.relaymem.admin.ClusterException;
import io.relaymem.admin.NodeStatus;
import io.relaymem.admin.support.FileLocks;
import io.relaymem.admin.support.JsonFiles;
import io.relaymem.cluster.security.SecurityDirectory;
import io.relaymem.config.FleetMap;
import io.relaymem.config.FleetNode;
import io.relaymem.config.NodeAddress;
import io.relaymem.config.NodeConfig;
import io.relaymem.config.NodeConfigFile;
import io.relaymem.config.PrivateFiles;
import io.relaymem.server.zone.ZoneChange;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.function.UnaryOperator;
import org.apache.commons.io.FileUtils;

/** The output of {@link FleetConfigurator}, which {@code fleetFile} is part of, as machines and clusters change. */
public record DeploymentDirectory(Path fleetFile) {
    private static final String CONFIG_FILE_NAME = "node.json";

    public DeploymentDirectory {
        fleetFile = fleetFile.toAbsolutePath();
    }

    public Path getHostDirectory(String host) {
        return fleetFile.resolveSibling("hosts").resolve(host);
    }

    /** Gives {@code newHost} the files of {@code oldHost}, with the current tokens and its own certificate. Returns its configuration. */
    public Path createHost(String oldHost, String newHost) {
        Path source = getHostDirectory(oldHost);
        Path target = getHostDirectory(newHost);
        Path configFile = target.resolve(CONFIG_FILE_NAME);
        if (Files.exists(configFile)) {
            NodeConfig config = NodeConfigFile.readConfig(configFile);
            NodeConfig oldConfig = NodeConfigFile.readConfig(source.resolve(CONFIG_FILE_NAME));
            if (!config.clusterId().equals(oldConfig.clusterId()) || config.nodeId() != oldConfig.nodeId()) {
                throw new ClusterException(
                        target + " holds the files of another node; move it away if that host is spare");
            }
            return configFile;
        }
        SecurityDirectory security = SecurityDirectory.resolveIn(fleetFile.resolveSibling(""));
        try {
            if (NodeConfigFile.readConfig(source.resolve(CONFIG_FILE_NAME))
                            .security()
                            .tls()
                    != null) {
                security.issueCertificate(List.of(newHost), target);
            }
            PrivateFiles.writeText(
                    target.resolve(FleetConfigurator.TOKENS_FILE), Files.readString(security.getTokensFile()));
            Path zonesFile = source.resolve(ZoneChange.FILE_NAME);
            if (Files.exists(zonesFile)) {
                PrivateFiles.writeText(target.resolve(ZoneChange.FILE_NAME), Files.readString(zonesFile));
            }
            // The configuration is last, because it marks the directory as complete.
            for (Path name : List.of(
                    FleetConfigurator.SECRET_FILE,
                    FleetConfigurator.FLEET_FILE,
                    Path.of(FleetConfigurator.UNIT_FILE_NAME),
                    Path.of(CONFIG_FILE_NAME))) {
                PrivateFiles.writeText(target.resolve(name), Files.readString(source.resolve(name)));
            }
        } catch (IOException e) {
            throw ClusterException.fromIoFailure("copy " + source + " to " + target, e);
        }
        return configFile;
    }

    public void recordAddress(String clusterName, NodeAddress address) {
        updateMap(map -> map.withNodes(
                clusterName,
                nodes -> nodes.stream()
                        .map(node -> node.id() == address.id() ? FleetNode.fromAddress(address) : node)
                        .toList()));
    }

    /** Changes the fleet file, and its copy in the directory of each host that it lists. */
    public void updateMap(UnaryOperator<FleetMap> change) {
        try {
            FileLocks.runLocked(fleetFile.resolveSibling(fleetFile.getFileName() + ".lock"), () -> {
                FleetMap previous = FleetMap.readFile(fleetFile);
                FleetMap map = change.apply(previous);
                if (map.equals(previous)) {
                    return;
                }
                map.clusters().stream()
                        .flatMap(cluster -> cluster.listMembers().stream())
                        .map(node -> getHostDirectory(node.host()))
                        .filter(Files::isDirectory)
                        .forEach(host -> JsonFiles.replaceFile(host.resolve(FleetConfigurator.FLEET_FILE), map));
                JsonFiles.replaceFile(fleetFile, map);
            });
        } catch (IOException e) {
            throw ClusterException.fromIoFailure("update " + fleetFile, e);
        }
    }

    /** Throws unless the files of {@code host} belong to the cluster of {@code status}. A restore changes a cluster's id. */
    public void requireSameCluster(String host, NodeStatus status) {
        String clusterId = readConfig(host).clusterId().toString();
        if (!clusterId.equals(status.getClusterId())) {
            throw new ClusterException(
                    "%s has cluster_id %s, but the running cluster has %s, as after a restore; put that id into the %s of each of its hosts in %s"
                            .formatted(
                                    getHostDirectory(host).resolve(CONFIG_FILE_NAME),
                                    clusterId,
                                    status.getClusterId(),
                                    CONFIG_FILE_NAME,
                                    fleetFile.resolveSibling("hosts")));
        }
    }

    NodeConfig readConfig(String host) {
        return NodeConfigFile.readConfig(getHostDirectory(host).resolve(CONFIG_FILE_NAME));
    }

    void deleteHost(String host) {
        try {
            FileUtils.deleteDirectory(getHostDirectory(host).toFile());
        } catch (IOException e) {
            throw ClusterException.fromIoFailure("delete " + getHostDirectory(host), e);
        }
    }
}
