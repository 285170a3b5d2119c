package io.relaymem.cluster;

import com.fasterxml.jackson.databind.node.ObjectNode;
import io.relaymem.admin.ClusterException;
import io.relaymem.admin.NodeStatus;
import io.relaymem.admin.local.ClusterDirectory;
import io.relaymem.admin.local.ClusterNode;
import io.relaymem.admin.local.ClusterOptions;
import io.relaymem.admin.local.FleetDirectory;
import io.relaymem.admin.support.JsonFiles;
import io.relaymem.cluster.fleet.ClusterAdmin;
import io.relaymem.cluster.membership.ClusterMachines;
import io.relaymem.cluster.move.SlotMover;
import io.relaymem.config.NodeAddress;
import io.relaymem.server.zone.ZoneChange;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The nodes of a {@link LocalCluster}. Node n always has the ports of its id, and the directory {@code nodeN}. */
public final class LocalMembers implements ClusterMachines {
    private final LocalCluster cluster;
    private final ClusterDirectory directory;

    public LocalMembers(LocalCluster cluster) {
        this.cluster = cluster;
        directory = new ClusterDirectory(cluster.getDirectory());
    }

    @Override
    public ClusterAdmin openAdmin() {
        return cluster.createClusterAdmin();
    }

    @Override
    public Path getAdditionFile() {
        return directory.getAdditionFile();
    }

    @Override
    public void prepareChange() {
        if (cluster.getOptions().proxyPeers()) {
            throw new ClusterException("the members of a cluster with proxyPeers=true cannot change");
        }
        if (FleetDirectory.findEntry(directory).isPresent()) {
            SlotMover.allowChanges(new LocalDeployment(
                    LocalFleet.open(FleetDirectory.ofCluster(directory).root(), cluster.getCredentials())));
        }
    }

    @Override
    public NodeAddress createAddress(int nodeId, @Nullable String host) {
        ClusterOptions options = cluster.getOptions();
        ClusterNode node = options.createNode(nodeId, directory.getDataDirectory(nodeId));
        if (host != null) {
            if (!ClusterOptions.areLoopbackHosts(List.of(host))
                    && ClusterOptions.areLoopbackHosts(options.hosts())
                    && !options.tls()) {
                throw new ClusterException(
                        "--host must be a loopback address in a cluster that was created on one without TLS, got "
                                + host);
            }
            node = node.withHost(host);
        }
        FreePorts.requireFreePorts(node);
        return node.toFleetNode().toAddress();
    }

    @Override
    public void startNode(NodeAddress address, NodeStatus status, ZoneChange zones) {
        int nodeId = address.id();
        directory.runLocked(() -> {
            List<ClusterNode> nodes = new ArrayList<>(directory.readNodes());
            if (!directory.readNodeIds().contains(nodeId)) {
                writeNodeFiles(address, nodes.getFirst().id(), status, zones);
                nodes.add(cluster.getOptions()
                        .createNode(nodeId, directory.getDataDirectory(nodeId))
                        .withHost(address.host()));
                nodes.sort(Comparator.comparingInt(ClusterNode::id));
            }
            directory.writeNodes(nodes);
        });
        cluster.startNode(nodeId);
    }

    @Override
    public void destroyNode(int nodeId) {
        if (cluster.getNodeIds().contains(nodeId)) {
            cluster.stopNode(nodeId);
        }
        directory.runLocked(() -> {
            directory.writeNodes(directory.readNodes().stream()
                    .filter(node -> node.id() != nodeId)
                    .toList());
            deleteNodeFiles(nodeId);
        });
    }

    private void writeNodeFiles(NodeAddress address, int templateId, NodeStatus status, ZoneChange zones) {
        Path nodeDirectory = directory.getNodeDirectory(address.id());
        deleteNodeFiles(address.id());
        try {
            Files.createDirectory(
                    nodeDirectory, PosixFilePermissions.asFileAttribute(PosixFilePermissions.fromString("rwx------")));
        } catch (IOException e) {
            throw ClusterException.fromIoFailure("create " + nodeDirectory, e);
        }
        if (cluster.getOptions().tls()) {
            cluster.getSecurityDirectory().issueCertificate(List.of(address.host(), "localhost"), nodeDirectory);
        }
        zones.writeFile(nodeDirectory.resolve(ZoneChange.FILE_NAME));
        // The tree, unlike the record, still has the file's relative paths.
        ObjectNode config = JsonFiles.readFile(directory.getConfigFile(templateId), ObjectNode.class);
        status.copyAddresses(config.put("node_id", address.id()));
        JsonFiles.replaceFile(directory.getConfigFile(address.id()), config);
    }

    private void deleteNodeFiles(int nodeId) {
        if (directory.findConfig(List.of(nodeId)).isPresent()) {
            ClusterRemover.deleteWitness(directory, nodeId);
        }
        ClusterDirectory.deletePath(directory.getNodeDirectory(nodeId));
    }
}
