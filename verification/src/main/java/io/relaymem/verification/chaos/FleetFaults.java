package io.relaymem.verification.chaos;

import static io.relaymem.verification.chaos.ChangingFleet.CLIENT_HOST;
import static io.relaymem.verification.chaos.ChangingFleet.ZONE_HOSTS;

import com.fasterxml.jackson.databind.JsonNode;
import io.relaymem.admin.AdminClient;
import io.relaymem.admin.ClusterException;
import io.relaymem.admin.NodeStatus;
import io.relaymem.admin.local.ClusterOptions;
import io.relaymem.admin.support.Polling;
import io.relaymem.api.Credentials;
import io.relaymem.cluster.LocalCluster;
import io.relaymem.cluster.fleet.ClusterAdmin;
import io.relaymem.cluster.fleet.ClusterHealth;
import io.relaymem.config.FleetNode;
import io.relaymem.verification.CheckedRun;
import io.relaymem.verification.FaultInjector;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Locale;
import java.util.Optional;
import java.util.function.BiPredicate;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.random.RandomGenerator;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** Injects one fault at a time into a fleet that commands change meanwhile, and repairs it. */
final class FleetFaults {
    private static final int MIN_HOLD_MS = 1_000;
    private static final int MAX_HOLD_MS = 3_500;
    private static final int LOSS_PERCENT = 5;

    /** In three of four cases, the node is the leader, and the zone is the leader's. */
    private enum Kind {
        KILL,
        PAUSE,
        OLD_DISK,
        SLOW_NODE,
        PACKET_LOSS,
        NODE_WITHOUT_CLIENTS,
        ZONE_WITHOUT_PEERS,
        ZONE_WITHOUT_CLIENTS,
        CLUSTER_WITHOUT_OTHERS
    }

    private record Target(ClusterAdmin cluster, FleetNode node, boolean isLeader, boolean isMoving) {}

    private final ChangingFleet fleet;
    private final PacketFilter filter;
    private final RandomGenerator random;
    private final Consumer<String> recorder;
    private final List<Kind> remainingKinds = new ArrayList<>();
    private int faultCount;

    FleetFaults(ChangingFleet fleet, PacketFilter filter, RandomGenerator random, Consumer<String> recorder) {
        this.fleet = fleet;
        this.filter = filter;
        this.random = random;
        this.recorder = recorder;
    }

    boolean hasInjectedEachKind() {
        return faultCount >= Kind.values().length;
    }

    /**
     * Returns after the repair.
     *
     * @param isComplete whether a cluster may be hit; a command restarts the nodes of one that it is still adding
     * @param isLeaving whether a command is removing a node of a cluster; it is not restarted, which could race with its deletion
     */
    void injectFault(Predicate<String> isComplete, BiPredicate<String, Integer> isLeaving) {
        if (remainingKinds.isEmpty()) {
            remainingKinds.addAll(List.of(Kind.values()));
        }
        Kind kind = remainingKinds.remove(random.nextInt(remainingKinds.size()));
        Target target = Polling.waitForValue(
                "a cluster whose voters have all recovered", CheckedRun.RECOVERY_TIMEOUT, () -> findTarget(isComplete));
        boolean isNodeLeaving = isLeaving.test(target.cluster.getName(), target.node.id());
        int holdMs = random.nextInt(MIN_HOLD_MS, MAX_HOLD_MS);
        recorder.accept("%s for %d ms, at %s %d of %s%s"
                .formatted(
                        kind.name().toLowerCase(Locale.ROOT).replace('_', ' '),
                        holdMs,
                        target.isLeader ? "leader" : "follower",
                        target.node.id(),
                        target.cluster.getName(),
                        target.isMoving ? ", during a move" : ""));
        try {
            holdFault(kind, target, holdMs, isNodeLeaving);
        } catch (ClusterException e) {
            if (!isNodeLeaving) {
                throw e;
            }
            recorder.accept("the node has left: " + e.getMessage());
        }
        faultCount++;
    }

    /** Prefers a cluster that takes part in a move. */
    private Optional<Target> findTarget(Predicate<String> isComplete) {
        List<ClusterAdmin> clusters = new ArrayList<>(fleet.listAdmins());
        Collections.shuffle(clusters, random);
        return clusters.stream()
                .filter(cluster -> isComplete.test(cluster.getName()))
                .flatMap(cluster -> drawNode(cluster).stream())
                .max(Comparator.comparing(Target::isMoving));
    }

    /** A cluster of three tolerates one fault, so the last must have been recovered. */
    private Optional<Target> drawNode(ClusterAdmin cluster) {
        ClusterHealth health = cluster.queryHealth();
        return health.findLeader().flatMap(leader -> {
            List<Integer> voterIds =
                    leader.listMemberIds().stream().filter(leader::isVoter).toList();
            if (!voterIds.stream()
                    .allMatch(id -> health.findStatus(id)
                            .filter(NodeStatus::isDiskCurrent)
                            .isPresent())) {
                return Optional.empty();
            }
            int nodeId = random.nextInt(4) == 0 ? voterIds.get(random.nextInt(voterIds.size())) : leader.node();
            return Optional.of(new Target(
                    cluster,
                    cluster.cluster().getNode(nodeId),
                    nodeId == leader.node(),
                    isMoving(cluster.cluster().getNode(leader.node()))));
        });
    }

    private static boolean isMoving(FleetNode leader) {
        try {
            JsonNode table = new AdminClient(leader.host(), leader.httpPort(), Credentials.NONE)
                    .get("/v1/slots")
                    .parseJson();
            return table.hasNonNull("outgoing") || !table.path("incoming").isEmpty();
        } catch (ClusterException _) {
            return false;
        }
    }

    private void holdFault(Kind kind, Target target, int holdMs, boolean isLeaving) {
        LocalCluster cluster = fleet.openCluster(target.cluster.getName());
        int nodeId = target.node.id();
        switch (kind) {
            case KILL -> restartNode(cluster, nodeId, isLeaving, () -> Polling.sleepMillis(holdMs));
            case PAUSE -> pauseNode(cluster, nodeId, () -> Polling.sleepMillis(holdMs));
            case OLD_DISK -> {
                pauseNode(cluster, nodeId, cluster.getDisk(nodeId)::saveCopy);
                Polling.sleepMillis(holdMs);
                restartNode(
                        cluster,
                        nodeId,
                        isLeaving,
                        () -> cluster.getDisk(nodeId).restoreCopy());
            }
            case SLOW_NODE -> FaultInjector.starveNode(cluster, nodeId, holdMs);
            default -> {
                filter.dropPackets(
                        listDroppedPackets(kind, target, cluster.getOptions().basePort()));
                try {
                    Polling.sleepMillis(holdMs);
                } finally {
                    filter.heal();
                }
            }
        }
    }

    private static void pauseNode(LocalCluster cluster, int nodeId, Runnable action) {
        cluster.pauseNode(nodeId);
        try {
            action.run();
        } finally {
            cluster.resumeNode(nodeId);
        }
    }

    private static void restartNode(LocalCluster cluster, int nodeId, boolean isLeaving, Runnable action) {
        cluster.killNodes(nodeId);
        if (!isLeaving) {
            action.run();
            cluster.startNode(nodeId);
        }
    }

    private static List<String> listDroppedPackets(Kind kind, Target target, int basePort) {
        String host = target.node.host();
        String clusterPorts = basePort + "-" + (basePort + ClusterOptions.PORT_COUNT - 1);
        return switch (kind) {
            case PACKET_LOSS ->
                expandDirections(
                                "ip FROMaddr %s th FROMport %s".formatted(host, clusterPorts),
                                "ip FROMaddr %s th TOport %s".formatted(host, clusterPorts))
                        .stream()
                        .map(expression -> expression + " numgen random mod 100 < " + LOSS_PERCENT)
                        .toList();
            case NODE_WITHOUT_CLIENTS ->
                expandDirections("tcp TOport { %d, %d }".formatted(target.node.respPort(), target.node.httpPort()));
            case ZONE_WITHOUT_PEERS ->
                expandDirections("ip FROMaddr %s ip TOaddr { %s }"
                        .formatted(
                                host,
                                ZONE_HOSTS.stream()
                                        .filter(other -> !other.equals(host))
                                        .collect(Collectors.joining(", "))));
            case ZONE_WITHOUT_CLIENTS -> expandDirections("ip FROMaddr %s ip TOaddr %s".formatted(CLIENT_HOST, host));
            // Clusters use these ports for moves and lookups. Operators and HTTP clients lose them too.
            default ->
                expandDirections(
                        "udp TOport " + clusterPorts,
                        "tcp TOport { %s }"
                                .formatted(target.cluster.cluster().listMembers().stream()
                                        .map(node -> Integer.toString(node.httpPort()))
                                        .collect(Collectors.joining(", "))));
        };
    }

    /** Returns each of {@code templates} for both directions of its connections. */
    private static List<String> expandDirections(String... templates) {
        return Stream.of(templates)
                .flatMap(template -> Stream.of(
                        template.replace("FROM", "s").replace("TO", "d"),
                        template.replace("FROM", "d").replace("TO", "s")))
                .toList();
    }
}
