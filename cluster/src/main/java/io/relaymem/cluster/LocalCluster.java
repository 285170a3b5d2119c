package io.relaymem.cluster;

import io.relaymem.admin.AdminClient;
import io.relaymem.admin.AdminException;
import io.relaymem.admin.ClusterException;
import io.relaymem.admin.DigestReport;
import io.relaymem.admin.MigrationTarget;
import io.relaymem.admin.NodeStatus;
import io.relaymem.admin.local.ClusterDirectory;
import io.relaymem.admin.local.ClusterNode;
import io.relaymem.admin.local.ClusterOptions;
import io.relaymem.admin.local.FleetDirectory;
import io.relaymem.admin.local.NodeProcess;
import io.relaymem.admin.support.Polling;
import io.relaymem.api.Credentials;
import io.relaymem.api.cluster.MigrationStep;
import io.relaymem.api.cluster.Phase;
import io.relaymem.cluster.ClusterStatus.ProcessState;
import io.relaymem.cluster.fault.NodeDisk;
import io.relaymem.cluster.fault.PeerNetwork;
import io.relaymem.cluster.fleet.ClusterAdmin;
import io.relaymem.cluster.process.LaunchOptions;
import io.relaymem.cluster.process.NodeSupervisor;
import io.relaymem.cluster.security.SecurityDirectory;
import io.relaymem.config.FleetCluster;
import io.relaymem.config.FleetNode;
import io.relaymem.config.NodeConfig;
import io.relaymem.config.SettingsChange;
import io.relaymem.consensus.port.HardState;
import io.relaymem.server.config.StorageConfigs;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * A cluster of node processes on this machine. All of its state is in its directory, so any number of threads and
 * processes may manage it at once, and the nodes outlive the process that started them.
 */
public final class LocalCluster implements MigrationTarget, AutoCloseable {
    private static final Duration SERVING_TIMEOUT = Duration.ofSeconds(60);
    private static final Duration SETTINGS_REPORT_TIMEOUT = Duration.ofSeconds(3);
    private static final Duration CONFIRMATION_TIMEOUT = Duration.ofSeconds(15);
    private static final Duration RETRY_TIMEOUT = Duration.ofSeconds(30);

    private final ClusterDirectory directory;
    private final ClusterOptions options;
    private final Credentials credentials;
    private final NodeSupervisor supervisor;
    private final @Nullable PeerNetwork network;

    private LocalCluster(ClusterDirectory directory, boolean ownsProxy, Credentials overrides, LaunchOptions launch) {
        this.directory = directory;
        this.options = directory.readOptions();
        this.credentials = directory.readCredentials(overrides);
        this.supervisor = new NodeSupervisor(directory, options, credentials, launch);
        this.network = ownsProxy && options.proxyPeers() ? new PeerNetwork(options, directory.readNodes()) : null;
    }

    /**
     * Starts all stopped nodes, and returns when every node serves. If {@code path} has no cluster, it is created with
     * {@code creationOptions}; otherwise those are ignored. After a failure, the nodes of a new cluster are stopped,
     * unless any ran before the call. Those of an existing one keep running, because recovery needs them.
     */
    public static LocalCluster start(Path path, ClusterOptions creationOptions) {
        return start(path, creationOptions, LaunchOptions.DEFAULTS);
    }

    /** Like {@link #start(Path, ClusterOptions)}; {@code launch} also applies to later starts through the result. */
    public static LocalCluster start(Path path, ClusterOptions creationOptions, LaunchOptions launch) {
        ClusterDirectory directory = new ClusterDirectory(path);
        directory.runLocked(() -> {
            FleetDirectory.requireListedShare(
                    directory, directory.hasCluster() ? directory.readOptions() : creationOptions);
            if (!directory.hasCluster()) {
                // Another build may know only the first cluster version.
                new ClusterFormatter(directory, creationOptions)
                        .formatEmptyCluster(launch.launcher() == null ? HardState.FORMATTED : HardState.INITIAL);
            }
        });
        LocalCluster cluster = new LocalCluster(directory, true, Credentials.NONE, launch);
        boolean wasStopped = cluster.getNodeIds().stream().noneMatch(cluster::isRunning);
        try {
            cluster.startAllNodes(creationOptions.phase());
            return cluster;
        } catch (RuntimeException e) {
            cluster.close();
            if (wasStopped && cluster.isInitializing()) {
                cluster.stop();
            }
            throw e;
        }
    }

    /** Attaches to an existing cluster without starting anything. */
    public static LocalCluster open(Path path) {
        return open(path, Credentials.NONE);
    }

    /** The token and the TLS context of {@code overrides}, where present, replace those of the directory. */
    public static LocalCluster open(Path path, Credentials overrides) {
        return new LocalCluster(new ClusterDirectory(path), false, overrides, LaunchOptions.DEFAULTS);
    }

    public static boolean isClusterDirectory(Path path) {
        return new ClusterDirectory(path).hasCluster();
    }

    /** Like {@link #open}, but returns nothing if {@code path} has no cluster. */
    public static Optional<LocalCluster> findCluster(Path path) {
        return new ClusterDirectory(path).hasCluster() ? Optional.of(open(path)) : Optional.empty();
    }

    public Path getDirectory() {
        return directory.root();
    }

    public ClusterOptions getOptions() {
        return options;
    }

    /** Returns the operator's credentials, which are empty for a cluster without tokens and TLS. */
    public Credentials getCredentials() {
        return credentials;
    }

    public SecurityDirectory getSecurityDirectory() {
        return new SecurityDirectory(directory.getCredentialFiles(options).root());
    }

    public List<Integer> getNodeIds() {
        return directory.readNodeIds();
    }

    /** Reads {@code cluster.json}, which changes when a node starts or is replaced. */
    public List<ClusterNode> getNodes() {
        return directory.readNodes();
    }

    public ClusterNode getNode(int nodeId) {
        List<ClusterNode> nodes = getNodes();
        return nodes.stream().filter(node -> node.id() == nodeId).findFirst().orElseThrow(() -> {
            String expected = nodes.getLast().id() == nodes.size() ? "1 to " + nodes.size() : "one of " + getNodeIds();
            return new ClusterException("node must be " + expected + ", got " + nodeId);
        });
    }

    public Path getConfigFile(int nodeId) {
        return directory.getConfigFile(nodeId);
    }

    public Path getLogFile(int nodeId) {
        return directory.getLogFile(nodeId);
    }

    public Path getConsoleFile(int nodeId) {
        return directory.getConsoleFile(nodeId);
    }

    /** Returns whether the node has a process, paused or not. */
    public boolean isRunning(int nodeId) {
        return directory.findProcess(getNode(nodeId)).isPresent();
    }

    public ProcessState getProcessState(int nodeId) {
        return supervisor.getState(getNode(nodeId));
    }

    /** Starts the node unless it is running. Returns when it answers status requests, before it has caught up. */
    public void startNode(int nodeId) {
        startNodes(nodeId);
    }

    /** Makes this object start the node with another build's {@code relaymem} script from now on, or with this build if that is null. */
    public void setLauncher(int nodeId, @Nullable Path launcher) {
        supervisor.setLauncher(nodeId, launcher);
    }

    /** Like {@link #startNode}, for several nodes in parallel. */
    public void startNodes(int... nodeIds) {
        supervisor.startNodes(
                resolveNodes(nodeIds).stream().map(ClusterNode::id).toList());
    }

    /** Sends SIGKILL to those of the nodes that are running, and waits until they have exited. */
    public void killNodes(int... nodeIds) {
        supervisor.killNodes(resolveNodes(nodeIds));
    }

    public void pauseNode(int nodeId) {
        requireProcess(nodeId).pause();
    }

    public void resumeNode(int nodeId) {
        requireProcess(nodeId).resume();
    }

    public NodeDisk getDisk(int nodeId) {
        return new NodeDisk(
                directory.getDataDirectory(nodeId),
                StorageConfigs.readFromFile(directory.getConfigFile(nodeId)).getWitnessFile(),
                () -> supervisor.getState(getNode(nodeId)));
    }

    public PeerNetwork getNetwork() {
        if (network == null) {
            throw new ClusterException(
                    "the peer network needs a cluster that this process started with proxyPeers=true");
        }
        return network;
    }

    public AdminClient getAdmin(int nodeId) {
        return createAdmin(getNode(nodeId));
    }

    /** Returns the client for the commands that also work on separate machines. */
    public ClusterAdmin createClusterAdmin() {
        NodeConfig config = directory.requireConfig();
        List<FleetNode> nodes = directory.readFleetNodes();
        return new ClusterAdmin(
                new FleetCluster(config.clusterName(), config.listSlots(), nodes),
                config.clusterId().toString(),
                credentials,
                !getNodeIds().equals(options.listNodeIds()));
    }

    /** See {@link ClusterDirectory#requireOwnAddresses}. */
    public void requireOwnAddresses() {
        directory.requireOwnAddresses(credentials);
    }

    /** Queries the nodes that are neither stopped nor paused. */
    public ClusterStatus getClusterStatus() {
        List<String> failures = new ArrayList<>();
        return new ClusterStatus(
                getNodes().stream()
                        .map(node -> queryMember(
                                node, reason -> failures.add("node " + node.id() + " is unresponsive: " + reason)))
                        .toList(),
                failures);
    }

    /** Returns the status of each node that answers. */
    public List<NodeStatus> getStatuses() {
        return getClusterStatus().getStatuses();
    }

    /** Returns the id of the node that accepts writes. */
    public int waitForLeader(Duration timeout) {
        return Polling.waitForValue(
                        "a node that accepts writes",
                        timeout,
                        () -> getClusterStatus().findLeader())
                .node();
    }

    /** Waits until one node accepts writes, and every running, unpaused node follows it and serves recalls. */
    public void waitUntilServing(Duration timeout) {
        waitUntilServing(timeout, this::getClusterStatus);
    }

    /** Waits briefly until a restored cluster of a fleet has confirmed its slots, and otherwise returns why it has not. */
    public Optional<String> waitForConfirmedSlots() {
        Supplier<Optional<String>> problem = () -> NodeStatus.findUnconfirmedRestore(getStatuses());
        return Polling.pollUntil(CONFIRMATION_TIMEOUT, () -> problem.get().isEmpty())
                ? Optional.empty()
                : problem.get();
    }

    @Override
    public NodeStatus migrate(MigrationStep step) {
        return callAnyNode(admin -> admin.migrate(step));
    }

    @Override
    public DigestReport checkDigests() {
        return callAnyNode(AdminClient::checkDigests);
    }

    /** Changes the settings in force, and then the directory's files. Waits briefly until every node reports both. */
    public NodeStatus changeSettings(SettingsChange change) {
        NodeStatus status = callAnyNode(admin -> admin.changeSettings(change));
        long maxMemoryBytes = status.getMaxMemoryBytes();
        new SettingsFiles(directory).storeMaxMemory(maxMemoryBytes);
        if (change.vectorType() != null) {
            new SettingsFiles(directory).storeVectorType(change.vectorType());
        }
        Polling.pollUntil(
                SETTINGS_REPORT_TIMEOUT,
                () -> getStatuses().stream()
                        .allMatch(node -> node.getMaxMemoryBytes() == maxMemoryBytes
                                && node.getFileMaxMemoryBytes() == maxMemoryBytes));
        return status;
    }

    /** Stops all nodes and keeps their files. */
    public void stop() {
        supervisor.stopNodes(getNodeIds());
    }

    /** Sends SIGTERM to the node if it is running, and waits until it has passed on its leadership, drained and exited. */
    public void stopNode(int nodeId) {
        supervisor.stopNodes(List.of(getNode(nodeId).id()));
    }

    /** Stops all nodes, and deletes their files and witnesses. Repeated calls have no effect. */
    public synchronized void destroy() {
        close();
        if (!directory.hasCluster()) {
            return;
        }
        supervisor.killNodes(getNodes());
        ClusterRemover.deleteCluster(directory, getNodeIds());
    }

    /** Closes the peer proxy, if there is one. The nodes keep running. */
    @Override
    public void close() {
        if (network != null) {
            network.close();
        }
    }

    private boolean isInitializing() {
        return Files.exists(directory.getInitializationMarker());
    }

    private void startAllNodes(Phase requestedPhase) {
        // A restarted node grants no lease until its last grant may have expired.
        Duration timeout = SERVING_TIMEOUT.plusMillis(2 * options.leaseMs());
        supervisor.startNodes(getNodeIds());
        waitUntilServing(timeout, this::requireAllRunning);
        reconcileMaxMemory();
        if (isInitializing()) {
            listInitialSteps(requestedPhase).forEach(this::migrate);
            waitUntilServing(timeout, this::requireAllRunning);
            directory.runLocked(directory::deleteInitializationMarker);
        }
    }

    /** A cluster that is created from a backup gets the requested limit, unless a command has changed it. Otherwise the files follow the setting. */
    private void reconcileMaxMemory() {
        long maxMemoryBytes = callAnyNode(AdminClient::getStatus).getMaxMemoryBytes();
        if (maxMemoryBytes == options.maxMemoryBytes()) {
            return;
        }
        if (directory.isMaxMemoryOfBackup(maxMemoryBytes)) {
            changeSettings(new SettingsChange(options.maxMemoryBytes(), null));
        } else {
            new SettingsFiles(directory).storeMaxMemory(maxMemoryBytes);
        }
    }

    /**
     * Returns the steps to the initial phase that an interrupted start has not run. A cluster that has been used since
     * takes them only if {@code requestedPhase} is that phase again.
     */
    private List<MigrationStep> listInitialSteps(Phase requestedPhase) {
        NodeStatus status = callAnyNode(AdminClient::getStatus);
        return requestedPhase == options.phase()
                        || status.json().at("/memory/memories").asLong() == 0
                ? MigrationTarget.listSteps(status.phase(), options.phase())
                : List.of();
    }

    private void waitUntilServing(Duration timeout, Supplier<ClusterStatus> statusSource) {
        if (!Polling.pollUntil(timeout, () -> statusSource.get().isServing())) {
            throw new ClusterException("the cluster does not serve after " + timeout.toSeconds() + " s: "
                    + getClusterStatus().summarizeStates());
        }
    }

    private ClusterStatus requireAllRunning() {
        ClusterStatus status = getClusterStatus();
        for (ClusterStatus.Member member : status.members()) {
            if (member.processState() == ProcessState.STOPPED) {
                throw supervisor.createExitException(member.node().id());
            }
        }
        return status;
    }

    private ClusterStatus.Member queryMember(ClusterNode node, Consumer<String> failureListener) {
        ProcessState state = supervisor.getState(node);
        return new ClusterStatus.Member(
                node,
                state,
                state == ProcessState.RUNNING
                        ? createAdmin(node).findStatus(failureListener).orElse(null)
                        : null);
    }

    private <T> T callAnyNode(Function<AdminClient, T> idempotentCall) {
        return Polling.retryAdminCall(RETRY_TIMEOUT, () -> idempotentCall.apply(selectAdmin()));
    }

    /** Returns the client of a node that answers, and preferably serves. */
    public AdminClient selectAdmin() {
        ClusterStatus status = getClusterStatus();
        boolean isAnyRunning =
                status.members().stream().anyMatch(member -> member.processState() == ProcessState.RUNNING);
        return NodeStatus.findMostAdvanced(status.getStatuses())
                .map(nodeStatus -> getAdmin(nodeStatus.node()))
                .orElseThrow(() -> new AdminException(
                        AdminException.UNREACHABLE, "no node answers: " + status.summarizeStates(), isAnyRunning));
    }

    private List<ClusterNode> resolveNodes(int... nodeIds) {
        return Arrays.stream(nodeIds).mapToObj(this::getNode).toList();
    }

    private NodeProcess requireProcess(int nodeId) {
        return directory
                .findProcess(getNode(nodeId))
                .orElseThrow(() -> new ClusterException("node " + nodeId + " is not running"));
    }

    private AdminClient createAdmin(ClusterNode node) {
        return directory.createAdmin(node, credentials);
    }
}
