package io.relaymem.cluster.zone;

import com.google.common.collect.Iterables;
import io.relaymem.admin.AdminClient;
import io.relaymem.admin.ClusterException;
import io.relaymem.admin.NodeStatus;
import io.relaymem.admin.support.Polling;
import io.relaymem.cluster.fleet.ClusterAdmin;
import io.relaymem.cluster.fleet.ClusterHealth;
import io.relaymem.cluster.support.ParallelTasks;
import io.relaymem.config.FleetCluster;
import io.relaymem.config.FleetNode;
import io.relaymem.server.zone.ZoneChange;
import io.relaymem.server.zone.Zones;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.ConcurrentSkipListSet;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.stream.Collectors;

/**
 * Sets and drains the zones of running clusters, and balances their leaders. Each method does all that it can, is safe to
 * repeat, and then throws {@link ClusterException} with whatever remains.
 */
public final class FleetZones {
    private static final int CONCURRENCY = 10;
    private static final Duration LEADER_TIMEOUT = Duration.ofSeconds(30);
    private static final Duration FOLLOWER_TIMEOUT = Duration.ofSeconds(3);

    /** A node ends each relaymem client's connection at its next command, and the client then rereads the zones within this time. */
    private static final Duration CLIENT_REFRESH_TIME = Duration.ofSeconds(3);

    private static final Duration CLIENT_TIMEOUT = Duration.ofSeconds(40);

    private final List<ClusterAdmin> clusters;
    private final Consumer<String> progress;
    private final Set<String> failures = new ConcurrentSkipListSet<>();

    /** One cluster, as it was when it was queried. */
    private record Member(ClusterAdmin admin, ZoneHealth state) {
        Member(ClusterAdmin admin) {
            this(admin, new ZoneHealth(admin.queryHealth()));
        }

        AdminClient openNode(int nodeId) {
            FleetNode node = admin.cluster().getNode(nodeId);
            return new AdminClient(node.host(), node.httpPort(), admin.credentials());
        }
    }

    public FleetZones(List<ClusterAdmin> clusters, Consumer<String> progress) {
        this.clusters = clusters;
        this.progress = progress;
    }

    /** Gives each cluster the zones that {@code zonesByNodeId} returns for it. */
    public void setZones(Function<FleetCluster, Map<Integer, String>> zonesByNodeId) {
        // All changes are validated before the first is sent.
        Map<String, ZoneChange> changesByName = clusters.stream()
                .collect(Collectors.toMap(
                        ClusterAdmin::getName, admin -> ZoneChange.ofZones(zonesByNodeId.apply(admin.cluster()))));
        forEachMember(
                queryMembers(),
                member -> sendChange(member, Objects.requireNonNull(changesByName.get(member.admin.getName()))));
        requireNoFailures();
    }

    /**
     * Waits until no leader is in {@code zone} and its clients have left, and returns the nodes whose clients did not. Fails if
     * a cluster could not continue without the drained zones.
     */
    public List<String> drainZone(String zone) {
        List<Member> members = queryMembers();
        Set<String> drainedZones = collectDrainedZones(members, zone);
        drainedZones.add(zone);
        for (Member member : members) {
            if (member.state.hasZones()
                    && drainedZones.containsAll(
                            member.state.zones().zonesByNodeId().values())) {
                throw new ClusterException("cluster %s has no node outside the zones %s, so nothing was drained"
                        .formatted(member.admin.getName(), drainedZones));
            }
        }
        forEachMember(members, member -> sendChange(member, new ZoneChange(null, List.copyOf(drainedZones))));
        forEachMember(members, member -> waitUntilDrained(member.admin, drainedZones));
        requireNoFailures();
        Map<String, AdminClient> nodesByName = new HashMap<>();
        for (Member member : members) {
            member.state.health().statuses().stream()
                    .map(NodeStatus::node)
                    .filter(nodeId -> zone.equals(member.state.zones().findZone(nodeId)))
                    .forEach(nodeId ->
                            nodesByName.put(member.admin.getName() + " node " + nodeId, member.openNode(nodeId)));
        }
        progress.accept("Waiting %d to %d s for the clients to leave zone %s"
                .formatted(CLIENT_REFRESH_TIME.toSeconds(), CLIENT_TIMEOUT.toSeconds(), zone));
        Polling.sleepFor(CLIENT_REFRESH_TIME);
        return IdleNodes.waitUntilIdle(nodesByName, CLIENT_TIMEOUT.minus(CLIENT_REFRESH_TIME));
    }

    /** Lets clients and leaders use {@code zone} again, and balances the leaders. */
    public void undoDrain(String zone) {
        List<Member> members = queryMembers();
        Set<String> drainedZones = collectDrainedZones(members, zone);
        drainedZones.remove(zone);
        forEachMember(members, member -> sendChange(member, new ZoneChange(null, List.copyOf(drainedZones))));
        balanceLeaders();
    }

    /** Transfers leaders until the zones that are not drained have equally many. */
    public void balanceLeaders() {
        List<Member> allMembers = queryMembers();
        allMembers.stream()
                .filter(member -> member.state.findLeaderZone().isEmpty())
                .forEach(member -> failures.add(member.admin.getName()
                        + (member.state.health().findLeader().isEmpty() ? " has no leader" : " has no zones")));
        List<Member> members = allMembers.stream()
                .filter(member -> member.state.findLeaderZone().isPresent())
                .toList();
        List<String> leaderZones = LeaderBalance.chooseLeaderZones(
                members.stream().map(member -> createCandidate(member.state)).toList());
        forEachMember(members, member -> transferLeader(member, leaderZones.get(members.indexOf(member))));
        requireNoFailures();
    }

    private static LeaderBalance.Candidate createCandidate(ZoneHealth state) {
        return new LeaderBalance.Candidate(
                state.findLeaderZone().orElseThrow(),
                state.listHealthyNodesOutside(state.zones().drainedZones()).stream()
                        .map(state.zones()::findZone)
                        .filter(Objects::nonNull)
                        .distinct()
                        .toList());
    }

    private void transferLeader(Member member, String zone) {
        ZoneHealth state = member.state;
        if (state.findLeaderZone().orElseThrow().equals(zone)) {
            return;
        }
        int targetId = state.health().listHealthyNodeIds().stream()
                .filter(nodeId -> zone.equals(state.zones().findZone(nodeId)))
                .findFirst()
                .orElseThrow();
        Polling.retryAdminCall(LEADER_TIMEOUT, () -> member.openNode(targetId).transferLeadership(targetId));
        progress.accept("%s: moved the leader to node %d in zone %s".formatted(member.admin.getName(), targetId, zone));
    }

    /** Returns the zones that any node has drained. Throws if no node knows {@code zone}. */
    private static Set<String> collectDrainedZones(List<Member> members, String zone) {
        List<Zones> reports = members.stream()
                .flatMap(member -> member.state.health().statuses().stream())
                .map(status -> Zones.parseStatus(status.json()))
                .toList();
        Set<String> drainedZones = reports.stream()
                .flatMap(zones -> zones.drainedZones().stream())
                .collect(Collectors.toCollection(TreeSet::new));
        Set<String> knownZones = reports.stream()
                .flatMap(zones -> zones.zonesByNodeId().values().stream())
                .collect(Collectors.toCollection(TreeSet::new));
        if (reports.isEmpty()) {
            throw new ClusterException("no node reported its status; the first "
                    + Iterables.getFirst(
                            members.getFirst().state.health().errorsByNodeId().values(), ""));
        }
        if (!knownZones.contains(zone) && !drainedZones.contains(zone)) {
            throw new ClusterException(
                    knownZones.isEmpty()
                            ? "no node has a zone; set them with `relaymem fleet set-zones`"
                            : "no node is in zone '%s'; the zones are %s"
                                    .formatted(zone, String.join(", ", knownZones)));
        }
        return drainedZones;
    }

    /** The nodes transfer the leadership by themselves. */
    private void waitUntilDrained(ClusterAdmin admin, Set<String> drainedZones) {
        if (!new ZoneHealth(admin.queryHealth()).hasZones()) {
            throw new ClusterException("has no zones");
        }
        ZoneHealth state = Polling.waitForValue(
                "a leader outside " + drainedZones,
                LEADER_TIMEOUT,
                () -> Optional.of(new ZoneHealth(admin.queryHealth()))
                        .filter(current -> current.findLeaderZone()
                                .filter(zone -> !drainedZones.contains(zone))
                                .isPresent()));
        progress.accept(admin.getName() + ": the leader is in zone "
                + state.findLeaderZone().orElseThrow());
        // The followers learn of a new leader a moment after it accepts writes.
        if (!Polling.pollUntil(
                FOLLOWER_TIMEOUT, () -> new ZoneHealth(admin.queryHealth()).toleratesLossOf(drainedZones))) {
            throw new ClusterException(
                    "has no healthy majority outside " + drainedZones + ", so do not stop those nodes");
        }
    }

    private void sendChange(Member member, ZoneChange change) {
        ClusterHealth health = member.state.health();
        health.errorsByNodeId().forEach((nodeId, error) -> addNodeFailure(member, nodeId, error));
        for (NodeStatus status : health.statuses()) {
            if (!status.json().has("zones")) {
                addNodeFailure(member, status.node(), "runs a build without zones");
                continue;
            }
            try {
                member.openNode(status.node())
                        .post("/v1/zones", change.formatJson())
                        .requireSuccess();
            } catch (ClusterException e) {
                addNodeFailure(member, status.node(), "failed with " + e.getMessage());
            }
        }
    }

    private void addNodeFailure(Member member, int nodeId, String problem) {
        failures.add(member.admin.getName() + " node " + nodeId + " " + problem);
    }

    private List<Member> queryMembers() {
        return ParallelTasks.mapAll(clusters, CONCURRENCY, Member::new);
    }

    private void forEachMember(List<Member> members, Consumer<Member> step) {
        ParallelTasks.runAll(members, CONCURRENCY, member -> {
            try {
                step.accept(member);
            } catch (ClusterException e) {
                failures.add(member.admin.getName() + ": " + e.getMessage());
            }
        });
    }

    private void requireNoFailures() {
        if (!failures.isEmpty()) {
            throw new ClusterException(
                    "the command is incomplete; repeat it once this is corrected: " + String.join("; ", failures));
        }
    }
}
