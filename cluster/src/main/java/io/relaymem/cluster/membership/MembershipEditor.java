package io.relaymem.cluster.membership;

import com.fasterxml.jackson.databind.node.JsonNodeFactory;
import io.relaymem.admin.ClusterException;
import io.relaymem.admin.NodeStatus;
import io.relaymem.admin.support.FileLocks;
import io.relaymem.admin.support.JsonFiles;
import io.relaymem.api.cluster.ClusterLimits;
import io.relaymem.api.cluster.Phase;
import io.relaymem.cluster.fleet.ClusterHealth;
import io.relaymem.config.FleetNode;
import io.relaymem.config.NodeAddress;
import io.relaymem.config.PathChecks;
import io.relaymem.server.zone.ZoneChange;
import io.relaymem.server.zone.Zones;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Collection;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Adds, removes and moves the nodes of a serving cluster. One command runs at a time, and a file lets the next run complete an addition. */
public final class MembershipEditor {
    private static final Duration PROGRESS_INTERVAL = Duration.ofSeconds(2);

    private final ClusterMachines machines;
    private final Consumer<String> progress;

    /** The content of {@link ClusterMachines#getAdditionFile}. {@code replacedId} is null unless a node is moved. */
    private record Addition(
            NodeAddress address,
            @Nullable String zone,
            @Nullable Integer replacedId) {}

    public MembershipEditor(ClusterMachines machines, Consumer<String> progress) {
        this.machines = machines;
        this.progress = progress;
    }

    /** Returns {@code additionFile} and its lock. */
    public static List<Path> listFiles(Path additionFile) {
        return List.of(additionFile, additionFile.resolveSibling(additionFile.getFileName() + ".lock"));
    }

    /**
     * Adds a voter, and then removes {@code replacedId} if that is given.
     *
     * @param zone null for that of the replaced node, or else the one with the fewest nodes
     * @param timeout how long the new node may take to catch up
     */
    public void addNode(@Nullable String host, @Nullable String zone, @Nullable Integer replacedId, Duration timeout) {
        runLocked(() -> {
            Addition addition = readAddition().orElseGet(() -> planAddition(host, zone, replacedId));
            int nodeId = addition.address.id();
            if (!Objects.equals(replacedId, addition.replacedId)
                    || (host != null && !host.equalsIgnoreCase(addition.address.host()))) {
                throw new ClusterException(
                        "the addition of node %d at %s is incomplete; repeat that command, or run `relaymem cluster remove-node --node %d`"
                                .formatted(nodeId, addition.address.host(), nodeId));
            }
            JsonFiles.replaceFile(machines.getAdditionFile(), addition);
            progress.accept("Adding node %d at %s as a learner".formatted(nodeId, addition.address.host()));
            NodeStatus status = NodeStatus.fromJson(machines.openAdmin()
                    .postCommand(
                            "/v1/members/add",
                            JsonFiles.toTree(addition.address).without("generation")));
            Map<Integer, String> zones =
                    new TreeMap<>(Zones.parseStatus(status.json()).zonesByNodeId());
            if (addition.zone != null) {
                zones.put(nodeId, addition.zone);
            }
            ZoneChange zoneChange =
                    new ZoneChange(zones, Zones.parseStatus(status.json()).drainedZones());
            machines.startNode(addition.address, status, zoneChange);
            waitUntilVoter(nodeId, timeout);
            sendZones(zoneChange);
            if (replacedId != null) {
                removeMember(replacedId);
            }
            deleteAddition();
        });
    }

    /** Removes a voter or a learner, running or not. */
    public void removeNode(int nodeId) {
        runLocked(() -> {
            int highestId = fetchStatus().json().path("nodes").size();
            boolean isAdded = readAddition()
                    .filter(addition -> addition.address.id() == nodeId)
                    .isPresent();
            if (nodeId >= 1 && nodeId <= highestId) {
                removeMember(nodeId);
            } else if (!isAdded) {
                throw new ClusterException("node must be 1 to %d, got %d".formatted(highestId, nodeId));
            }
            if (isAdded) {
                deleteAddition();
            }
        });
    }

    private Addition planAddition(@Nullable String host, @Nullable String zone, @Nullable Integer replacedId) {
        NodeStatus status = fetchStatus();
        List<Integer> memberIds = status.listMemberIds();
        if (replacedId != null && !memberIds.contains(replacedId)) {
            throw new ClusterException("node must be one of the members %s, got %d".formatted(memberIds, replacedId));
        }
        List<FleetNode> listed = machines.openAdmin().cluster().listMembers();
        int nodeId = IntStream.rangeClosed(1, ClusterLimits.MAX_NODE_COUNT)
                .filter(id -> !memberIds.contains(id) && listed.stream().noneMatch(node -> node.id() == id))
                .findFirst()
                .orElseThrow(() -> new ClusterException(
                        "a cluster has at most %d nodes; remove one first".formatted(ClusterLimits.MAX_NODE_COUNT)));
        return new Addition(
                machines.createAddress(nodeId, host),
                chooseZone(Zones.parseStatus(status.json()), zone, replacedId),
                replacedId);
    }

    private static @Nullable String chooseZone(
            Zones zones, @Nullable String requestedZone, @Nullable Integer replacedId) {
        Collection<String> nodeZones = zones.zonesByNodeId().values();
        if (requestedZone != null) {
            Zones.requireName(requestedZone);
            if (nodeZones.isEmpty()) {
                throw new ClusterException(
                        "--zone needs a cluster with zones; set them with `relaymem fleet set-zones`");
            }
            return requestedZone;
        }
        return replacedId != null
                ? zones.findZone(replacedId)
                : nodeZones.stream()
                        .min(Comparator.comparingInt(zone -> Collections.frequency(nodeZones, zone)))
                        .orElse(null);
    }

    private void removeMember(int nodeId) {
        progress.accept("Removing node " + nodeId);
        NodeStatus status = NodeStatus.fromJson(machines.openAdmin()
                .withoutNode(nodeId)
                .postCommand(
                        "/v1/members/remove",
                        JsonNodeFactory.instance.objectNode().put("id", nodeId)));
        machines.destroyNode(nodeId);
        Map<Integer, String> zones =
                new TreeMap<>(Zones.parseStatus(status.json()).zonesByNodeId());
        zones.remove(nodeId);
        sendZones(ZoneChange.ofZones(zones));
        progress.accept("Node " + nodeId + " is removed");
    }

    private void waitUntilVoter(int nodeId, Duration timeout) {
        long deadlineNanos = System.nanoTime() + timeout.toNanos();
        Predicate<ClusterHealth> isPromoted =
                health -> health.listHealthyNodeIds().contains(nodeId)
                        && health.findLeader().isPresent()
                        && health.statuses().stream()
                                .filter(NodeStatus::servesRecalls)
                                .allMatch(status -> status.isVoter(nodeId));
        while (true) {
            ClusterHealth health = machines.openAdmin().pollHealth(PROGRESS_INTERVAL, isPromoted);
            if (isPromoted.test(health)) {
                break;
            }
            String state = health.findStatus(nodeId)
                    .map(status -> "is catching up, at index %d, with %d MiB downloaded"
                            .formatted(
                                    status.appliedIndex(),
                                    status.json()
                                                    .at("/recovery/downloaded_bytes")
                                                    .asLong()
                                            >> 20))
                    .orElse(health.errorsByNodeId().get(nodeId));
            if (System.nanoTime() - deadlineNanos >= 0) {
                throw new ClusterException(
                        "after %d s, node %d %s; repeat the command, or run `relaymem cluster remove-node --node %d`"
                                .formatted(timeout.toSeconds(), nodeId, state, nodeId));
            }
            progress.accept("Node " + nodeId + " " + state);
        }
        progress.accept("Node " + nodeId + " is a voter");
    }

    /** A node that is down keeps its zones, and `fleet status` then warns of the difference. */
    private void sendZones(ZoneChange change) {
        if (change.zones() != null && !change.zones().isEmpty()) {
            var _ = machines.openAdmin().postToLoadedNodes("/v1/zones", JsonFiles.toTree(change));
        }
    }

    private NodeStatus fetchStatus() {
        return NodeStatus.fromJson(machines.openAdmin().fetchJson("/v1/status"));
    }

    private Optional<Addition> readAddition() {
        return Optional.of(machines.getAdditionFile())
                .filter(PathChecks::isPresent)
                .map(file -> JsonFiles.readFile(file, Addition.class));
    }

    private void deleteAddition() {
        try {
            Files.deleteIfExists(machines.getAdditionFile());
        } catch (IOException e) {
            throw ClusterException.fromIoFailure("delete " + machines.getAdditionFile(), e);
        }
    }

    private void runLocked(Runnable change) {
        NodeStatus status = fetchStatus();
        if (status.getClusterVersion() < 2
                || !Set.of(Phase.RAFT, Phase.FINALIZED).contains(status.phase())) {
            throw new ClusterException(
                    "the members can change only in the phases raft and finalized, at cluster version 2; this cluster is in %s, at version %d"
                            .formatted(status.formatPhase(), status.getClusterVersion()));
        }
        Path lockFile = listFiles(machines.getAdditionFile()).getLast();
        try {
            FileLocks.runLocked(lockFile, () -> {
                machines.prepareChange();
                change.run();
            });
        } catch (IOException e) {
            throw ClusterException.fromIoFailure("lock " + lockFile, e);
        }
    }
}
