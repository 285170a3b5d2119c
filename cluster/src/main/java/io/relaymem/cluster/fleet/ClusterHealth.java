package io.relaymem.cluster.fleet;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.JsonNodeFactory;
import com.fasterxml.jackson.databind.node.ObjectNode;
import io.relaymem.admin.NodeStatus;
import io.relaymem.api.cluster.Phase;
import io.relaymem.cluster.zone.ZoneHealth;
import io.relaymem.config.FleetCluster;
import io.relaymem.config.FleetNode;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.TreeMap;

/**
 * What the nodes of one cluster of a fleet report at one time.
 *
 * @param statuses the statuses of the nodes that answered
 * @param errorsByNodeId why each other node gave no status
 */
public record ClusterHealth(FleetCluster cluster, List<NodeStatus> statuses, Map<Integer, String> errorsByNodeId) {
    /** Begins the error of a node that sent no reply. */
    static final String UNREACHABLE_PREFIX = "is unreachable at ";

    private static final List<String> VIEW_FIELDS = List.of("phase", "owner", "epoch");

    public Optional<NodeStatus> findLeader() {
        return NodeStatus.findLeader(statuses);
    }

    /** Returns the leader's status or, without a leader, the most advanced one. */
    public Optional<NodeStatus> findBestStatus() {
        return findLeader().or(() -> NodeStatus.findMostAdvanced(statuses));
    }

    /** Returns how many committed entries the slowest reachable follower has not applied, as the leader sees it. */
    public Optional<Long> findLag() {
        return findLeader()
                .map(leader -> leader.json()
                        .path("peers")
                        .valueStream()
                        .filter(peer -> peer.path("reachable").asBoolean())
                        .mapToLong(peer -> peer.path("lag_entries").asLong())
                        .reduce(0, Math::max));
    }

    /** Returns how many more nodes can fail before writes stop, or nothing if they have stopped. */
    public Optional<Integer> findToleratedFailureCount() {
        int majority = computeMajority();
        return findLeader()
                .map(_ -> Math.max(
                        0, cluster.listMembers().size() - listNodeProblems().size() - majority));
    }

    /** A node that lags or loads still reports an earlier version. */
    public Optional<Integer> findClusterVersion() {
        return statuses.stream().map(NodeStatus::getClusterVersion).max(Integer::compare);
    }

    /** Returns the distinct builds of the nodes that answered. */
    public List<String> listBuilds() {
        return statuses.stream().map(NodeStatus::getBuild).distinct().sorted().toList();
    }

    /** Requires that a node gave no status. */
    public String describeFirstError() {
        int nodeId = Collections.min(errorsByNodeId.keySet());
        return "node " + nodeId + " " + errorsByNodeId.get(nodeId);
    }

    public int computeMajority() {
        return cluster.listMembers().size() / 2 + 1;
    }

    /** Returns whether the nodes that answered form a quorum once all others are present, even with empty disks. */
    public boolean needsOnlyPresence() {
        return statuses.stream().filter(status -> !status.isDiskStale()).count() > computeMajority();
    }

    public List<Integer> listUnreachableIds() {
        return errorsByNodeId.entrySet().stream()
                .filter(entry -> entry.getValue().startsWith(UNREACHABLE_PREFIX))
                .map(Map.Entry::getKey)
                .sorted()
                .toList();
    }

    public Optional<NodeStatus> findStatus(int nodeId) {
        return statuses.stream().filter(status -> status.node() == nodeId).findFirst();
    }

    /** Returns the nodes that answered, serve, and count in quorums. */
    public List<Integer> listHealthyNodeIds() {
        return statuses.stream()
                .filter(status -> findNodeProblem(status).isEmpty())
                .map(NodeStatus::node)
                .toList();
    }

    /** Returns everything that distinguishes the cluster from a fully working one. */
    public List<String> listProblems() {
        List<String> problems = listFailures();
        problems.addAll(NodeStatus.listWarnings(statuses));
        return problems;
    }

    /** Returns why the cluster or any of its nodes does not serve. */
    public List<String> listFailures() {
        List<String> problems = new ArrayList<>();
        if (findLeader().isEmpty()) {
            problems.add("no node accepts writes");
            statuses.stream()
                    .flatMap(status -> status.findQuorumProblem().stream())
                    .findFirst()
                    .ifPresent(problems::add);
        }
        problems.addAll(listNodeProblems());
        List<Integer> listedIds =
                cluster.listMembers().stream().map(FleetNode::id).toList();
        findLeader()
                .filter(leader ->
                        leader.hasChangedMembership() && !leader.listMemberIds().equals(listedIds))
                .ifPresent(leader -> problems.add(
                        "the members are %s, but the files list %s; repeat an interrupted command, or use the current fleet file"
                                .formatted(leader.listMemberIds(), listedIds)));
        NodeStatus.findOriginConflict(statuses).ifPresent(problems::add);
        NodeStatus.findUnconfirmedRestore(statuses).ifPresent(problems::add);
        return problems;
    }

    public ObjectNode toJson() {
        ObjectNode json = JsonNodeFactory.instance.objectNode().put("name", cluster.name());
        JsonNode view = findBestStatus()
                .filter(status -> status.phase() != Phase.UNKNOWN)
                .map(NodeStatus::json)
                .orElseGet(json::objectNode);
        VIEW_FIELDS.forEach(field -> json.set(field, view.get(field)));
        json.put("leader", findLeader().map(NodeStatus::node).orElse(null))
                .put("lag", findLag().orElse(null))
                .put("node_count", cluster.listMembers().size())
                .put(
                        "serving_node_count",
                        statuses.stream().filter(NodeStatus::servesRecalls).count())
                .put("tolerated_failures", findToleratedFailureCount().orElse(null))
                .put("cluster_version", findClusterVersion().orElse(null));
        listBuilds().forEach(json.putArray("builds")::add);
        ZoneHealth zones = new ZoneHealth(this);
        zones.putFields(json);
        listProblems().forEach(json.putArray("problems")::add);
        zones.listProblems().forEach(json.putArray("zone_warnings")::add);
        return json;
    }

    private List<String> listNodeProblems() {
        Map<Integer, String> problemsByNodeId = new TreeMap<>(errorsByNodeId);
        statuses.forEach(
                status -> findNodeProblem(status).ifPresent(problem -> problemsByNodeId.put(status.node(), problem)));
        return problemsByNodeId.entrySet().stream()
                .map(entry -> "node " + entry.getKey() + " " + entry.getValue())
                .toList();
    }

    private Optional<String> findNodeProblem(NodeStatus status) {
        if (!status.isDiskCurrent()) {
            return Optional.of("is recovering (disk " + status.getDiskStatus() + ")");
        }
        if (status.isUnavailable()) {
            return Optional.of("has a stalled disk or a full log, or is stopping");
        }
        if (!status.servesRecalls()) {
            return Optional.of("does not serve");
        }
        return findLeader()
                .filter(leader -> !Objects.equals(status.leader(), leader.node()))
                .map(_ -> "does not follow the leader");
    }
}
