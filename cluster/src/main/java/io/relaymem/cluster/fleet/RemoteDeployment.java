package io.relaymem.cluster.fleet;

import io.relaymem.admin.ClusterException;
import io.relaymem.api.Credentials;
import io.relaymem.cluster.fleet.HostsFile.Host;
import io.relaymem.cluster.move.FleetDeployment;
import io.relaymem.cluster.support.NodeShellCommand;
import io.relaymem.cluster.support.ParallelTasks;
import io.relaymem.config.FleetCluster;
import io.relaymem.config.FleetMap;
import io.relaymem.config.FleetNode;
import io.relaymem.config.PathChecks;
import io.relaymem.config.PrivateFiles;
import java.nio.file.Path;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.function.UnaryOperator;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * A fleet on separate machines, whose files {@code fleet configure} wrote. Whatever must happen on a host is left to {@code
 * command}, with the step in {@code RELAYMEM_ACTION}; without one, it is printed.
 *
 * @param newHosts the machines of a cluster that is added
 */
public record RemoteDeployment(
        DeploymentDirectory directory,
        Credentials credentials,
        List<Host> newHosts,
        @Nullable NodeShellCommand command,
        Consumer<String> progress)
        implements FleetDeployment {
    private static final int CONCURRENCY = 20;

    enum Action {
        INSTALL("install the directory %s as /etc/relaymem, and run `relaymem fleet init-node`"),
        START("once all are installed, start the node of %s"),
        JOIN("install the directory %s as /etc/relaymem, and start the node without `init-node`"),
        UPDATE("copy %s/fleet.json to /etc/relaymem"),
        STOP("stop the node of %s, and delete its data");

        final String instruction;

        Action(String instruction) {
            this.instruction = instruction;
        }

        String getLabel() {
            return name().toLowerCase(Locale.ROOT);
        }
    }

    @Override
    public Path getFleetFile() {
        return directory.fleetFile();
    }

    @Override
    public List<ClusterAdmin> listAdmins() {
        return ClusterAdmin.listAdmins(FleetMap.readFile(getFleetFile()), credentials);
    }

    @Override
    public void updateMap(UnaryOperator<FleetMap> change) {
        directory.updateMap(change);
    }

    @Override
    public void startCluster(String name) {
        FleetMap map = FleetMap.readFile(getFleetFile());
        FleetCluster cluster = map.findCluster(name).orElseGet(() -> writeCluster(name, map));
        List<String> hostNames =
                cluster.listMembers().stream().map(FleetNode::host).toList();
        if (!Set.copyOf(hostNames).equals(newHosts.stream().map(Host::name).collect(Collectors.toSet()))) {
            throw new ClusterException(
                    "the addition of %s on %s is incomplete; repeat it with those hosts, or run `relaymem fleet remove-cluster %s`"
                            .formatted(name, String.join(", ", hostNames), name));
        }
        // init-node refuses a disk that it has formatted, and any disk once a node of the cluster runs.
        Path marker = Path.of("installed");
        List<FleetNode> uninstalled = cluster.listMembers().stream()
                .filter(node -> !PathChecks.isPresent(
                        directory.getHostDirectory(node.host()).resolve(marker)))
                .toList();
        runAction(
                Action.INSTALL,
                List.of(cluster),
                uninstalled::contains,
                node -> PrivateFiles.writeText(
                        directory.getHostDirectory(node.host()).resolve(marker), ""));
        runAction(Action.START, List.of(cluster), _ -> true, _ -> {});
    }

    @Override
    public void distributeMap() {
        List<FleetCluster> clusters = FleetMap.readFile(getFleetFile()).clusters();
        Set<FleetNode> updatedNodes = ConcurrentHashMap.newKeySet();
        try {
            runAction(Action.UPDATE, clusters, _ -> true, updatedNodes::add);
        } catch (ClusterException e) {
            // A dead host must not block its own removal. An outdated file costs only redirects.
            progress.accept("%s; copy %s to these hosts later: %s"
                    .formatted(
                            e.getMessage(),
                            getFleetFile(),
                            clusters.stream()
                                    .flatMap(cluster -> cluster.listMembers().stream())
                                    .filter(node -> !updatedNodes.contains(node))
                                    .map(FleetNode::host)
                                    .collect(Collectors.joining(", "))));
        }
    }

    @Override
    public void destroyCluster(FleetCluster cluster) {
        ParallelTasks.runAll(cluster.listMembers(), CONCURRENCY, node -> stopNode(cluster.name(), node));
        cluster.listMembers().forEach(node -> directory.deleteHost(node.host()));
    }

    /** A failure is only reported, because the machine may be dead. */
    void stopNode(String clusterName, FleetNode node) {
        try {
            runAction(Action.STOP, clusterName, node);
        } catch (ClusterException e) {
            progress.accept(e.getMessage() + "; stop that node and delete its data later");
        }
    }

    private FleetCluster writeCluster(String name, FleetMap map) {
        FleetCluster cluster = FleetConfigurator.fromConfig(
                        directory.readConfig(map.clusters()
                                .getFirst()
                                .listMembers()
                                .getFirst()
                                .host()),
                        newHosts.size())
                .writeAddedCluster(name, newHosts, map, getFleetFile().resolveSibling(""));
        updateMap(current -> current.withAddedCluster(cluster));
        return cluster;
    }

    /** Every selected host is tried before a failure is thrown. */
    private void runAction(
            Action action,
            List<FleetCluster> clusters,
            Predicate<FleetNode> isSelected,
            Consumer<FleetNode> onSuccess) {
        if (command == null) {
            String names = clusters.size() == 1 ? clusters.getFirst().name() : "the fleet";
            progress.accept("On each HOST of %s: %s"
                    .formatted(names, action.instruction.formatted(directory.getHostDirectory("HOST"))));
            return;
        }
        List<Map.Entry<String, FleetNode>> nodes = clusters.stream()
                .flatMap(cluster ->
                        cluster.listMembers().stream().filter(isSelected).map(node -> Map.entry(cluster.name(), node)))
                .toList();
        progress.accept("Running the action '%s' for %d hosts".formatted(action.getLabel(), nodes.size()));
        ParallelTasks.runAll(nodes, CONCURRENCY, entry -> {
            runAction(action, entry.getKey(), entry.getValue());
            onSuccess.accept(entry.getValue());
        });
    }

    void runAction(Action action, String clusterName, FleetNode node) {
        Path files = directory.getHostDirectory(node.host());
        if (command == null) {
            progress.accept("On %s: %s".formatted(node.host(), action.instruction.formatted(files)));
        } else {
            command.runForNode(
                    clusterName,
                    node.id(),
                    node.host(),
                    Map.of("RELAYMEM_ACTION", action.getLabel(), "RELAYMEM_FILES", files.toString()));
        }
    }
}
