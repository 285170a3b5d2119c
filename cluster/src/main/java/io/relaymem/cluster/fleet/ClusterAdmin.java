package io.relaymem.cluster.fleet;

import com.fasterxml.jackson.databind.JsonNode;
import com.google.common.base.Suppliers;
import io.relaymem.admin.AdminClient;
import io.relaymem.admin.AdminException;
import io.relaymem.admin.ClusterException;
import io.relaymem.admin.DigestReport;
import io.relaymem.admin.MigrationTarget;
import io.relaymem.admin.NodeIdentity;
import io.relaymem.admin.NodeStatus;
import io.relaymem.admin.support.Polling;
import io.relaymem.api.Credentials;
import io.relaymem.api.ErrorCode;
import io.relaymem.api.cluster.MigrationStep;
import io.relaymem.cluster.backup.BackupSource;
import io.relaymem.cluster.backup.StorageClient;
import io.relaymem.cluster.support.ParallelTasks;
import io.relaymem.config.FleetCluster;
import io.relaymem.config.FleetMap;
import io.relaymem.config.FleetNode;
import io.relaymem.config.SettingsChange;
import io.relaymem.config.SlotRange;
import java.time.Duration;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Operates one cluster of a fleet through its HTTP ports alone, so its nodes may run on any machine.
 *
 * @param clusterId the id that its nodes must report; if it is null, the one that a majority of them report
 * @param mayHaveChanged whether its nodes may report other slots or members than {@code cluster} has, as a loading node does after a change
 */
public record ClusterAdmin(
        FleetCluster cluster, @Nullable String clusterId, Credentials credentials, boolean mayHaveChanged)
        implements MigrationTarget {
    /** Long enough for a second attempt after a node was paused during the first. */
    private static final Duration RETRY_TIMEOUT = Duration.ofSeconds(45);

    /** The pause between two queries of a cluster that a command waits for. */
    private static final Duration POLL_INTERVAL = Duration.ofMillis(200);

    /** Limits the open sockets of a command that queries a whole fleet. */
    public static final int QUERY_CONCURRENCY = 100;

    public ClusterAdmin(FleetCluster cluster, @Nullable String clusterId, Credentials credentials) {
        this(cluster, clusterId, credentials, false);
    }

    public static List<ClusterAdmin> listAdmins(FleetMap map, Credentials credentials) {
        return map.clusters().stream()
                .map(cluster -> new ClusterAdmin(cluster, null, credentials, map.hasMovableSlots()))
                .toList();
    }

    /** Returns the cluster that {@code status}, the status of any of its nodes, describes. */
    public static ClusterAdmin fromStatus(NodeStatus status, Credentials credentials) {
        JsonNode json = status.json();
        List<FleetNode> nodes = json.path("nodes")
                .valueStream()
                .map(node -> new FleetNode(
                        node.path("id").asInt(),
                        null,
                        node.path("host").asText(),
                        node.path("resp_port").asInt(),
                        node.path("http_port").asInt(),
                        node.path("peer_port").asInt(),
                        null,
                        !status.listMemberIds().contains(node.path("id").asInt())))
                .toList();
        List<SlotRange> slots = SlotRange.parseSlots(json.path("slots").asText(SlotRange.ALL.toString()));
        return new ClusterAdmin(
                new FleetCluster(json.path("cluster").asText(), slots, nodes),
                status.getClusterId(),
                credentials,
                json.path("has_moved_slots").asBoolean() || status.hasChangedMembership());
    }

    public static List<ClusterHealth> queryFleetHealth(List<ClusterAdmin> clusters) {
        return ParallelTasks.mapAll(clusters, QUERY_CONCURRENCY, ClusterAdmin::queryHealth);
    }

    public String getName() {
        return cluster.name();
    }

    /** Returns a client of the other nodes only. */
    public ClusterAdmin withoutNode(int nodeId) {
        return nodeId > cluster.nodes().size()
                ? this
                : new ClusterAdmin(
                        cluster.withNode(cluster.getNode(nodeId).toRemovedNode()), clusterId, credentials, true);
    }

    public ClusterHealth queryHealth() {
        Map<Integer, String> errorsByNodeId = new ConcurrentHashMap<>();
        List<Optional<NodeStatus>> replies = ParallelTasks.mapAll(
                cluster.listMembers(),
                cluster.nodes().size(),
                node -> queryNode(node, error -> errorsByNodeId.put(node.id(), error)));
        List<NodeStatus> statuses = replies.stream().flatMap(Optional::stream).toList();
        String expectedId = findClusterId(statuses).orElse(null);
        statuses.forEach(status -> createIdentity(status.node(), expectedId)
                .findMismatch(status)
                .ifPresent(error -> errorsByNodeId.put(status.node(), error)));
        return new ClusterHealth(
                cluster,
                statuses.stream()
                        .filter(status -> !errorsByNodeId.containsKey(status.node()))
                        .toList(),
                errorsByNodeId);
    }

    /** Returns the first health that {@code isFinal}, or the last one before {@code timeout}. */
    public ClusterHealth pollHealth(Duration timeout, Predicate<ClusterHealth> isFinal) {
        long deadlineNanos = System.nanoTime() + timeout.toNanos();
        ClusterHealth health = queryHealth();
        while (!isFinal.test(health) && System.nanoTime() - deadlineNanos < 0) {
            Polling.sleepFor(POLL_INTERVAL);
            health = queryHealth();
        }
        return health;
    }

    @Override
    public NodeStatus migrate(MigrationStep step) {
        return Polling.retryAdminCall(RETRY_TIMEOUT, () -> selectNode().migrate(step));
    }

    @Override
    public DigestReport checkDigests() {
        return Polling.retryAdminCall(RETRY_TIMEOUT, () -> selectNode().checkDigests());
    }

    public NodeStatus changeSettings(SettingsChange change) {
        return Polling.retryAdminCall(RETRY_TIMEOUT, () -> selectNode().changeSettings(change));
    }

    public NodeStatus finalizeUpgrade() {
        return Polling.retryAdminCall(RETRY_TIMEOUT, () -> selectNode().finalizeUpgrade());
    }

    /** Sends an idempotent request to the best node that answers, also repeatedly, and returns the successful reply. */
    public JsonNode postCommand(String path, JsonNode body) {
        return Polling.retryAdminCall(
                RETRY_TIMEOUT,
                () -> selectNode().postCommand(path, body.toString()).requireSuccess());
    }

    /** Like {@link #postCommand}, for a GET request. */
    public JsonNode fetchJson(String path) {
        return Polling.retryAdminCall(
                RETRY_TIMEOUT, () -> selectNode().get(path).requireSuccess());
    }

    /** Sends an idempotent request to each node that serves recalls, and returns their replies, of which there is at least one. */
    public List<JsonNode> postToServingNodes(String path, JsonNode body) {
        return postToNodes(path, body, NodeStatus::servesRecalls);
    }

    /** Like {@link #postToServingNodes}, also to the nodes that answer but do not serve now. */
    public List<JsonNode> postToLoadedNodes(String path, JsonNode body) {
        return postToNodes(path, body, status -> !status.isLoading());
    }

    private List<JsonNode> postToNodes(String path, JsonNode body, Predicate<NodeStatus> isSelected) {
        return Polling.retryAdminCall(RETRY_TIMEOUT, () -> {
            ClusterHealth health = queryAnsweringCluster();
            List<NodeStatus> selected =
                    health.statuses().stream().filter(isSelected).toList();
            if (selected.isEmpty()) {
                throw new AdminException(ErrorCode.NO_QUORUM.name(), "no node serves recalls", true);
            }
            return ParallelTasks.mapAll(
                    selected,
                    selected.size(),
                    status -> createClient(status.node(), () -> requireClusterId(health))
                            .post(path, body.toString())
                            .requireSuccess());
        });
    }

    /** Applies {@code task} to each of {@code clusters}. All finish before a failure is thrown, with the name of its cluster. */
    public static <T> List<T> mapClusters(List<ClusterAdmin> clusters, Function<ClusterAdmin, T> task) {
        return ParallelTasks.mapAll(clusters, QUERY_CONCURRENCY, cluster -> {
            try {
                return task.apply(cluster);
            } catch (ClusterException e) {
                throw new ClusterException("cluster " + cluster.getName() + ": " + e.getMessage(), e);
            }
        });
    }

    /** Returns every node by its name in reports. */
    public Map<String, StorageClient> openAllNodes() {
        Supplier<String> expectedId =
                Suppliers.memoize(() -> clusterId != null ? clusterId : requireClusterId(queryHealth()));
        Map<String, StorageClient> clients = new LinkedHashMap<>();
        cluster.listMembers()
                .forEach(node -> clients.put(
                        getName() + " node " + node.id(),
                        new StorageClient(createClient(node.id(), expectedId), false)));
        return clients;
    }

    public BackupSource selectBackupSource() {
        ClusterHealth health = queryAnsweringCluster();
        return BackupSource.ofCluster(
                health.statuses(), nodeId -> createClient(nodeId, () -> requireClusterId(health)), false);
    }

    private Optional<NodeStatus> queryNode(FleetNode node, Consumer<String> errorHandler) {
        try {
            NodeStatus status = new AdminClient(node.host(), node.httpPort(), credentials).getStatus();
            Optional<String> mismatch = createIdentity(node.id(), clusterId).findMismatch(status);
            if (mismatch.isEmpty()) {
                return Optional.of(status);
            }
            errorHandler.accept(mismatch.get());
        } catch (ClusterException e) {
            boolean isUnreachable =
                    e instanceof AdminException error && error.getCode().equals(AdminException.UNREACHABLE);
            errorHandler.accept(
                    isUnreachable
                            ? ClusterHealth.UNREACHABLE_PREFIX + node.formatHttpAddress()
                            : "failed with " + e.getMessage());
        }
        return Optional.empty();
    }

    private AdminClient selectNode() {
        ClusterHealth health = queryAnsweringCluster();
        return createClient(health.findBestStatus().orElseThrow().node(), () -> requireClusterId(health));
    }

    private ClusterHealth queryAnsweringCluster() {
        ClusterHealth health = queryHealth();
        if (health.statuses().isEmpty()) {
            throw new ClusterException("no node answers; " + health.describeFirstError());
        }
        return health;
    }

    private Optional<String> findClusterId(List<NodeStatus> statuses) {
        List<String> reportedIds =
                statuses.stream().map(NodeStatus::getClusterId).toList();
        return Optional.ofNullable(clusterId)
                .or(() -> reportedIds.stream()
                        .filter(id -> Collections.frequency(reportedIds, id)
                                > cluster.listMembers().size() / 2)
                        .findFirst());
    }

    private String requireClusterId(ClusterHealth health) {
        return findClusterId(health.statuses())
                .orElseThrow(() -> new AdminException(
                        AdminException.UNREACHABLE,
                        "no majority of the listed nodes reports one cluster_id: "
                                + String.join("; ", health.listProblems()),
                        true));
    }

    private NodeIdentity createIdentity(int nodeId, @Nullable String expectedId) {
        return new NodeIdentity(
                cluster.name(),
                expectedId,
                mayHaveChanged ? null : cluster.slots(),
                nodeId,
                cluster.nodes().size());
    }

    private AdminClient createClient(int nodeId, Supplier<String> expectedId) {
        FleetNode node = cluster.getNode(nodeId);
        return new AdminClient(
                node.host(), node.httpPort(), credentials, () -> createIdentity(nodeId, expectedId.get()));
    }
}
