package io.relaymem.cluster.repair;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.MissingNode;
import io.relaymem.admin.AdminClient;
import io.relaymem.admin.NodeStatus;
import io.relaymem.cluster.MachineReplacement;
import io.relaymem.cluster.fleet.ClusterAdmin;
import io.relaymem.cluster.fleet.ClusterHealth;
import io.relaymem.cluster.fleet.DeploymentDirectory;
import io.relaymem.cluster.fleet.HostsFile.Host;
import io.relaymem.cluster.support.NodeShellCommand;
import io.relaymem.cluster.zone.ZoneHealth;
import io.relaymem.config.FleetNode;
import io.relaymem.config.NodeAddress;
import io.relaymem.config.NodeConfigFile;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/** The machines of a fleet that {@code fleet configure} has described. A spare host replaces one only where that loses no data. */
public final class RemoteMachines implements Machines {
    private final DeploymentDirectory directory;
    private final List<String> spareNames;
    private final List<Host> unusedHosts;
    private final @Nullable NodeShellCommand installCommand;

    /** {@code healths} shows which of {@code spareHosts} an earlier run has used. */
    public RemoteMachines(
            Path fleetFile,
            List<ClusterHealth> healths,
            List<Host> spareHosts,
            @Nullable NodeShellCommand installCommand) {
        spareNames = spareHosts.stream().map(Host::name).toList();
        this.installCommand = installCommand;
        directory = new DeploymentDirectory(fleetFile);
        unusedHosts = new ArrayList<>(spareHosts);
        for (ClusterHealth health : healths) {
            for (FleetNode node : health.cluster().listMembers()) {
                String latestHost =
                        findLatestAddress(health, node.id()).path("host").asText();
                unusedHosts.removeIf(
                        host -> host.name().equals(node.host()) || host.name().equals(latestHost));
            }
        }
    }

    @Override
    public RepairStep planReturn(ClusterAdmin cluster, ClusterHealth health, int nodeId) {
        String host = cluster.cluster().getNode(nodeId).host();
        String startText = "start node " + nodeId + " at " + host;
        if (!health.needsOnlyPresence()) {
            return RepairStep.ofOperator(startText + " with its disk, which may hold the only copy of a write");
        }
        JsonNode latestAddress = findLatestAddress(health, nodeId);
        String latestHost = latestAddress.path("host").asText();
        String zone = new ZoneHealth(health).zones().findZone(nodeId);
        String newHost = spareNames.contains(latestHost) ? latestHost : takeHost(zone);
        if (newHost == null) {
            return RepairStep.ofOperator(
                    startText + ", even with an empty disk; or, if that machine is gone, list a new one"
                            + (zone == null ? "" : " of zone " + zone) + " in --spare-hosts");
        }
        Runnable action = () -> {
            announceMachine(
                    cluster,
                    health,
                    nodeId,
                    newHost,
                    latestAddress.path("generation").asInt());
            if (installCommand != null) {
                installCommand.runForNode(
                        cluster.getName(),
                        nodeId,
                        newHost,
                        Map.of(
                                "RELAYMEM_FILES",
                                directory.getHostDirectory(newHost).toString()));
            }
        };
        return new RepairStep(
                "replace the machine of node %d by %s, whose files are %s"
                        .formatted(nodeId, newHost, directory.getHostDirectory(newHost)),
                action,
                installCommand != null);
    }

    /** The node id keeps its zone, so a host that is listed with another zone cannot take it. */
    private @Nullable String takeHost(@Nullable String zone) {
        Optional<Host> host = unusedHosts.stream()
                .filter(spare -> zone == null || spare.zone() == null || zone.equals(spare.zone()))
                .findFirst();
        host.ifPresent(unusedHosts::remove);
        return host.map(Host::name).orElse(null);
    }

    /** A second announcement would supersede the files of an earlier run, which may be installed already. */
    private void announceMachine(
            ClusterAdmin cluster, ClusterHealth health, int nodeId, String newHost, int latestGeneration) {
        String oldHost = cluster.cluster().getNode(nodeId).host();
        NodeStatus status = health.findBestStatus().orElseThrow();
        directory.requireSameCluster(oldHost, status);
        Path configFile = directory.createHost(oldHost, newHost);
        NodeAddress address = NodeConfigFile.readConfig(configFile).getNode(nodeId);
        if (!address.host().equals(newHost) || address.generation() != latestGeneration) {
            FleetNode peer = cluster.cluster().getNode(status.node());
            address = new MachineReplacement(newHost, false)
                    .replaceMachine(new AdminClient(peer.host(), peer.httpPort(), cluster.credentials()), configFile);
        }
        directory.recordAddress(cluster.getName(), address);
    }

    /** Returns a missing node if no node of the cluster answers. */
    private static JsonNode findLatestAddress(ClusterHealth health, int nodeId) {
        return health.statuses().stream()
                .map(NodeStatus::json)
                .map(status -> status.path("nodes").path(nodeId - 1))
                .max(Comparator.comparingInt(node -> node.path("generation").asInt()))
                .orElse(MissingNode.getInstance());
    }
}
