package io.relaymem.bench.relaymem;

import com.google.common.primitives.Ints;
import io.netty.channel.EventLoop;
import io.relaymem.admin.DigestReport;
import io.relaymem.admin.NodeStatus;
import io.relaymem.admin.local.ClusterNode;
import io.relaymem.admin.local.ClusterOptions;
import io.relaymem.api.Limits;
import io.relaymem.api.cluster.MigrationStep;
import io.relaymem.api.cluster.Phase;
import io.relaymem.bench.BenchException;
import io.relaymem.bench.delay.ZoneAddresses;
import io.relaymem.bench.spi.ClientZone;
import io.relaymem.bench.spi.Driver;
import io.relaymem.bench.spi.DriverOptions;
import io.relaymem.bench.spi.ReplicaComparison;
import io.relaymem.bench.spi.Target;
import io.relaymem.bench.workload.Action;
import io.relaymem.bench.workload.Workload;
import io.relaymem.client.RelaymemClient;
import io.relaymem.client.core.ClusterLayout;
import io.relaymem.cluster.FreePorts;
import io.relaymem.cluster.LocalCluster;
import io.relaymem.cluster.backup.StorageClient;
import io.relaymem.cluster.process.LaunchOptions;
import io.relaymem.cluster.zone.LocalZones;
import java.io.IOException;
import java.net.InetAddress;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.HashSet;
import java.util.List;
import java.util.Locale;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.apache.commons.io.FileUtils;
import org.jspecify.annotations.Nullable;

/** A cluster whose processes run on this machine, so that they can be measured, killed and paused. */
public final class ClusterTarget implements Target {
    private static final Duration LEADER_TIMEOUT = Duration.ofSeconds(10);
    private static final Duration CATCH_UP_TIMEOUT = Duration.ofMinutes(2);
    private static final Duration RECOVERY_TIMEOUT = Duration.ofMinutes(30);
    private static final long MIN_MEMORY_BYTES = 200L << 20;

    private final LocalCluster cluster;
    private final ClientProtocol protocol;
    private final boolean temporary;
    private final @Nullable Path launcher;
    private final EndpointTarget endpoint;
    private final Set<Integer> killedNodes = new HashSet<>();
    private final Set<Integer> pausedNodes = new HashSet<>();

    private ClusterTarget(LocalCluster cluster, ClientProtocol protocol, boolean temporary, @Nullable Path launcher) {
        this.cluster = cluster;
        this.protocol = protocol;
        this.temporary = temporary;
        this.launcher = launcher;
        endpoint = new EndpointTarget(
                cluster.getNodes().stream().map(ClusterNode::getRespAddress).toList(), cluster.getCredentials());
    }

    /** Uses the running {@code cluster}, and leaves it running. */
    public static Target attachCluster(LocalCluster cluster, ClientProtocol protocol) {
        cluster.requireOwnAddresses();
        return new ClusterTarget(cluster, protocol, false, null);
    }

    /** Starts a cluster for {@code workload} in a temporary directory; {@link #close} removes it. */
    public static ClusterTarget startCluster(
            Workload workload, ClientProtocol protocol, LaunchOptions launch, @Nullable Integer ioThreadCount) {
        ClusterOptions.Builder options = ClusterOptions.builder()
                .basePort(FreePorts.findBasePort())
                .phase(Phase.valueOf(workload.phase().toUpperCase(Locale.ROOT)))
                .maxMemoryBytes(Math.max(MIN_MEMORY_BYTES, workload.estimateDataBytes() * 6 / 5))
                .dimension(workload.dimension() == 0 ? Limits.DEFAULT_DIMENSION : workload.dimension());
        options.tls(workload.tls());
        if (workload.getZoneCount() > 0) {
            options.hosts(IntStream.range(0, options.build().nodeCount())
                    .mapToObj(index -> ZoneAddresses.getNodeAddress(index % workload.getZoneCount(), index + 1)
                            .getHostAddress())
                    .toList());
        }
        if (ioThreadCount != null) {
            options.ioThreadCount(ioThreadCount);
        }
        ClusterTarget target = startCluster(createDirectory(), options.build(), launch, protocol);
        target.assignZones(workload.getZoneCount());
        return target;
    }

    /** The nodes of a build without zones stay as they are. */
    private void assignZones(int zoneCount) {
        if (zoneCount > 0 && cluster.getAdmin(1).getStatus().json().has("zones")) {
            LocalZones.assignZones(
                    List.of(cluster),
                    cluster.getNodeIds().stream()
                            .map(nodeId -> ClientZone.formatSimulatedName((nodeId - 1) % zoneCount))
                            .toList(),
                    _ -> {});
        }
    }

    /** After a failed start or the exit of this JVM, neither a node, {@code directory} nor a witness remains. */
    static ClusterTarget startCluster(
            Path directory, ClusterOptions options, LaunchOptions launch, ClientProtocol protocol) {
        CompletableFuture<Optional<ClusterTarget>> startResult = new CompletableFuture<>();
        // The hook waits for the start, which would otherwise spawn further nodes after it.
        Runtime.getRuntime().addShutdownHook(new Thread(() -> startResult.join().ifPresent(ClusterTarget::close)));
        try {
            ClusterTarget target = startNodes(directory, options, launch, protocol);
            startResult.complete(Optional.of(target));
            return target;
        } finally {
            startResult.complete(Optional.empty());
        }
    }

    private static ClusterTarget startNodes(
            Path directory, ClusterOptions options, LaunchOptions launch, ClientProtocol protocol) {
        try {
            if (launch.launcher() != null) {
                ExternalBuild.createCluster(launch.launcher(), directory, options, launch.countLoops(options, 1));
            }
            return new ClusterTarget(LocalCluster.start(directory, options, launch), protocol, true, launch.launcher());
        } catch (RuntimeException e) {
            LocalCluster.findCluster(directory).ifPresent(LocalCluster::destroy);
            FileUtils.deleteQuietly(directory.toFile());
            throw e;
        }
    }

    static Path createDirectory() {
        try {
            return Files.createTempDirectory("relaymem-bench-");
        } catch (IOException e) {
            throw new BenchException("cannot create a temporary directory: " + e, e);
        }
    }

    @Override
    public String getName() {
        return endpoint.getName() + " (" + protocol + (launcher == null ? "" : ", " + launcher) + ")";
    }

    @Override
    public List<Long> getProcessIds() {
        return cluster.getNodes().stream().map(ClusterNode::pid).toList();
    }

    @Override
    public Driver openDriver(EventLoop loop, DriverOptions driverOptions) {
        // Like common HTTP clients, the driver does not pipeline.
        DriverOptions httpOptions = new DriverOptions(
                driverOptions.connectionCount(),
                1,
                /* probes= */ false,
                driverOptions.zoneIndex(),
                driverOptions.shared());
        return openPipelinedDriver(
                loop,
                protocol,
                protocol == ClientProtocol.HTTP ? httpOptions : driverOptions,
                /* decodeMemories= */ true);
    }

    @Override
    public Driver openPlainDriver(EventLoop loop, DriverOptions driverOptions, int clientCount) {
        return protocol == ClientProtocol.RESP
                ? endpoint.openPlainDriver(loop, driverOptions, clientCount)
                : Target.super.openPlainDriver(loop, driverOptions, clientCount);
    }

    @Override
    public Driver openApiDriver(EventLoop loop, DriverOptions driverOptions) {
        return protocol == ClientProtocol.RESP
                ? endpoint.openApiDriver(loop, driverOptions)
                : Target.super.openApiDriver(loop, driverOptions);
    }

    @Override
    public RelaymemClient connectClient() {
        return endpoint.connectClient();
    }

    Driver openPipelinedDriver(
            EventLoop loop, ClientProtocol driverProtocol, DriverOptions driverOptions, boolean decodeMemories) {
        if (driverProtocol == ClientProtocol.RESP) {
            return endpoint.openDriver(loop, driverOptions);
        }
        ClusterLayout layout = ClusterLayout.ofAllSlots(
                cluster.getNodes().stream().map(ClusterNode::getHttpAddress).toList());
        return new ClientDriver(
                loop,
                List.of(layout),
                cluster.getCredentials(),
                driverOptions,
                driverOptions.findZone(layout.nodes()),
                options -> new HttpProtocol(options, decodeMemories));
    }

    @Override
    public synchronized String applyAction(Action action) {
        return switch (action) {
            case HANDOFF -> performHandoff();
            case STOP_LEADER -> "stopped the leader, node " + stopNode(findLeader());
            case KILL_LEADER -> "killed the leader, node " + killNode(findLeader());
            case KILL_FOLLOWER -> "killed a follower, node " + killNode(findFollower());
            case KILL_LEADER_ZONE -> "killed the leader's zone, nodes " + killZone(findLeader());
            case KILL_FOLLOWER_ZONE -> "killed a zone of followers, nodes " + killZone(findNodeOutsideLeaderZone());
            case PAUSE_LEADER -> "paused the leader, node " + pauseNode(findLeader());
            case PAUSE_FOLLOWER -> "paused a follower, node " + pauseNode(findFollower());
            case WIPE_LEADER -> "wiped the leader, node " + wipeNode(findLeader());
            case WIPE_FOLLOWER -> "wiped a follower, node " + wipeNode(findFollower());
            case BAD_INPUT -> new BadClients(cluster.getNode(findLeader())).sendBadInput();
            case RESTART -> "restarted " + restoreNodes(killedNodes, cluster::startNodes);
            case WAIT_UNTIL_SERVING -> waitUntilServing();
            case COMPACT_LEADER -> compactLeader();
            case RESUME ->
                "resumed " + restoreNodes(pausedNodes, ids -> IntStream.of(ids).forEach(cluster::resumeNode));
        };
    }

    private String performHandoff() {
        Phase phase = cluster.getAdmin(findLeader()).getStatus().phase();
        if (phase == Phase.RAFT || phase == Phase.FINALIZED) {
            return "skipped the handoff, because Raft already owns writes";
        }
        if (phase == Phase.LEGACY) {
            cluster.migrate(MigrationStep.START);
        }
        cluster.migrate(MigrationStep.HANDOFF);
        return "handed off to Raft";
    }

    private String waitUntilServing() {
        cluster.waitUntilServing(RECOVERY_TIMEOUT);
        return "waited until every node served";
    }

    private String compactLeader() {
        long byteCount = new StorageClient(cluster.getAdmin(findLeader()), /* local= */ false)
                .compactFiles()
                .byteCount();
        return "compacted the leader to " + byteCount + " bytes";
    }

    private int findLeader() {
        return cluster.waitForLeader(LEADER_TIMEOUT);
    }

    private int findFollower() {
        int leader = findLeader();
        return cluster.getStatuses().stream()
                .map(NodeStatus::node)
                .filter(node -> node != leader)
                .findFirst()
                .orElseThrow(() -> new BenchException("the cluster has no running follower"));
    }

    /** Zones are assigned in turn, so the node with the lowest id is in the largest. */
    private int findNodeOutsideLeaderZone() {
        List<Integer> leaderZone = listZoneNodes(findLeader());
        return cluster.getNodeIds().stream()
                .filter(nodeId -> !leaderZone.contains(nodeId))
                .findFirst()
                .orElseThrow();
    }

    private List<Integer> listZoneNodes(int nodeId) {
        InetAddress address = cluster.getNode(nodeId).getRespAddress().getAddress();
        return cluster.getNodes().stream()
                .filter(node -> ZoneAddresses.areInOneZone(
                        address, node.getRespAddress().getAddress()))
                .map(ClusterNode::id)
                .toList();
    }

    private List<Integer> killZone(int nodeId) {
        List<Integer> nodeIds = listZoneNodes(nodeId);
        killedNodes.addAll(nodeIds);
        cluster.killNodes(Ints.toArray(nodeIds));
        return nodeIds;
    }

    private int stopNode(int nodeId) {
        killedNodes.add(nodeId);
        cluster.stopNode(nodeId);
        return nodeId;
    }

    private int killNode(int nodeId) {
        killedNodes.add(nodeId);
        cluster.killNodes(nodeId);
        return nodeId;
    }

    private int pauseNode(int nodeId) {
        pausedNodes.add(nodeId);
        cluster.pauseNode(nodeId);
        return nodeId;
    }

    private int wipeNode(int nodeId) {
        cluster.getDisk(killNode(nodeId)).wipe();
        return nodeId;
    }

    private static String restoreNodes(Set<Integer> nodeIds, Consumer<int[]> restorer) {
        String description = nodeIds.isEmpty()
                ? "no node"
                : nodeIds.stream().map(nodeId -> "node " + nodeId).collect(Collectors.joining(" and "));
        restorer.accept(nodeIds.stream().mapToInt(Integer::intValue).toArray());
        nodeIds.clear();
        return description;
    }

    @Override
    public Optional<Long> findEpoch() {
        return cluster.getStatuses().stream().map(NodeStatus::epoch).max(Long::compare);
    }

    @Override
    public ReplicaComparison compareReplicas() {
        cluster.waitUntilServing(CATCH_UP_TIMEOUT);
        DigestReport digests = cluster.checkDigests();
        if (digests.hasDifference()) {
            return ReplicaComparison.DIFFERENT;
        }
        long runningCount =
                cluster.getNodeIds().stream().filter(cluster::isRunning).count();
        // The user may have stopped a node of an attached cluster; in a temporary one it has crashed.
        return digests.countEqual() == (temporary ? cluster.getNodeIds().size() : runningCount)
                ? ReplicaComparison.EQUAL
                : ReplicaComparison.INCOMPLETE;
    }

    @Override
    public synchronized void deleteNamespaces(List<String> namespaces) {
        if (!temporary) {
            // An interrupted run must not leave the user's nodes paused or stopped.
            applyAction(Action.RESUME);
            applyAction(Action.RESTART);
            endpoint.deleteNamespaces(namespaces);
        }
    }

    @Override
    public synchronized void close() {
        if (temporary) {
            cluster.destroy();
        }
    }
}
