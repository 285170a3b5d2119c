package io.relaymem.cluster.fleet;

import com.fasterxml.jackson.databind.node.ObjectNode;
import io.relaymem.admin.ClusterException;
import io.relaymem.admin.NodeStatus;
import io.relaymem.admin.support.JsonFiles;
import io.relaymem.cluster.membership.ClusterMachines;
import io.relaymem.cluster.move.SlotMover;
import io.relaymem.config.FleetCluster;
import io.relaymem.config.FleetMap;
import io.relaymem.config.FleetNode;
import io.relaymem.config.NodeAddress;
import io.relaymem.server.zone.ZoneChange;
import java.nio.file.Path;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The machines of the cluster {@code name} in a {@link RemoteDeployment}. */
public record RemoteMembers(RemoteDeployment deployment, String name) implements ClusterMachines {
    @Override
    public ClusterAdmin openAdmin() {
        return deployment.listAdmins().stream()
                .filter(cluster -> cluster.getName().equals(name))
                .findFirst()
                .orElseThrow(() -> new ClusterException(
                        "%s has no cluster named '%s'".formatted(deployment.getFleetFile(), name)));
    }

    @Override
    public Path getAdditionFile() {
        return deployment.getFleetFile().resolveSibling("adding-node-" + name + ".json");
    }

    @Override
    public void prepareChange() {
        SlotMover.allowChanges(deployment);
    }

    @Override
    public NodeAddress createAddress(int nodeId, @Nullable String host) {
        if (host == null) {
            throw new ClusterException("--host is required on separate machines");
        }
        FleetCluster cluster = openAdmin().cluster();
        FleetNode peer = cluster.listMembers().getFirst();
        NodeAddress address = new NodeAddress(
                nodeId, HostsFile.parseHost(List.of(host)).name(), peer.respPort(), peer.httpPort(), peer.peerPort());
        // Both throw before the cluster changes: for a host that the fleet already has, and for absent or outdated
        // files.
        var _ = FleetMap.readFile(deployment.getFleetFile())
                .withNodes(
                        name,
                        _ -> cluster.withNode(FleetNode.fromAddress(address)).nodes());
        deployment
                .directory()
                .requireSameCluster(peer.host(), NodeStatus.fromJson(openAdmin().fetchJson("/v1/status")));
        return address;
    }

    @Override
    public void startNode(NodeAddress address, NodeStatus status, ZoneChange zones) {
        DeploymentDirectory directory = deployment.directory();
        FleetNode node = FleetNode.fromAddress(address);
        if (!openAdmin().cluster().listMembers().contains(node)) {
            directory.deleteHost(address.host());
            Path configFile = directory.createHost(
                    openAdmin().cluster().listMembers().getFirst().host(), address.host());
            ObjectNode config = JsonFiles.readFile(configFile, ObjectNode.class);
            status.copyAddresses(config.put("node_id", address.id()));
            JsonFiles.replaceFile(configFile, config);
            zones.writeFile(configFile.resolveSibling(ZoneChange.FILE_NAME));
            listNode(node);
        }
        if (openAdmin().queryHealth().findStatus(node.id()).isEmpty()) {
            directory.requireSameCluster(address.host(), status);
            deployment.runAction(RemoteDeployment.Action.JOIN, name, node);
        }
        deployment.distributeMap();
    }

    @Override
    public void destroyNode(int nodeId) {
        for (FleetNode node : openAdmin().cluster().listMembers()) {
            if (node.id() == nodeId) {
                deployment.stopNode(name, node);
                listNode(node.toRemovedNode());
                deployment.directory().deleteHost(node.host());
            }
        }
        deployment.distributeMap();
    }

    private void listNode(FleetNode node) {
        deployment.updateMap(map -> map.withNodes(
                name, _ -> map.findCluster(name).orElseThrow().withNode(node).nodes()));
    }
}
