package io.relaymem.peers.cluster;

import static io.relaymem.peers.cluster.NodeLayout.NODE_COUNT;

import io.netty.channel.EventLoop;
import io.relaymem.admin.support.Polling;
import io.relaymem.bench.BenchException;
import io.relaymem.bench.spi.CpuAssignment;
import io.relaymem.bench.spi.Driver;
import io.relaymem.bench.spi.DriverOptions;
import io.relaymem.bench.spi.Target;
import io.relaymem.bench.workload.Action;
import io.relaymem.bench.workload.Workload;
import io.relaymem.peers.driver.BatchConnection;
import io.relaymem.peers.driver.BatchingDriver;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.apache.commons.io.FileUtils;

/** Five processes of a peer in a temporary directory, as a target of the load generator. */
public final class PeerCluster implements Target {
    private static final Duration LEADER_TIMEOUT = Duration.ofMinutes(1);
    private static final Duration REQUEST_TIMEOUT = Duration.ofSeconds(10);
    private static final int REPORTED_LOG_CHARACTERS = 2_000;

    private final Peer peer;
    private final String name;
    private final Workload workload;
    private final CpuAssignment cpus;
    private final NodeLayout layout;
    private final Map<Integer, Process> processes = new ConcurrentHashMap<>();

    private PeerCluster(Peer peer, String name, Workload workload, CpuAssignment cpus, int basePort) {
        this.peer = peer;
        this.name = name;
        this.workload = workload;
        this.cpus = cpus;
        try {
            layout = new NodeLayout(Files.createTempDirectory("relaymem-peer-"), basePort, countNodeCpus(cpus));
        } catch (IOException e) {
            throw new BenchException("cannot create the data directory: " + e, e);
        }
    }

    /** Nodes that share all CPUs with each other and the generator count a sixth of them. */
    private static int countNodeCpus(CpuAssignment cpus) {
        return cpus.nodes().isEmpty()
                ? Runtime.getRuntime().availableProcessors() / (NODE_COUNT + 1)
                : cpus.getNodeCpus(0).getCpuCount();
    }

    /** Returns once a node accepts writes. */
    public static PeerCluster startCluster(
            Peer peer, String name, Workload workload, CpuAssignment cpus, int basePort) {
        workload.events().forEach(event -> requireSupport(peer, event.action()));
        PeerCluster cluster = new PeerCluster(peer, name, workload, cpus, basePort);
        // The load generator installs its own hook only after this method has returned.
        Thread shutdownHook = new Thread(cluster::close);
        Runtime.getRuntime().addShutdownHook(shutdownHook);
        try {
            cluster.startStoppedNodes();
            cluster.waitForLeader();
            return cluster;
        } catch (RuntimeException e) {
            cluster.close();
            throw e;
        } finally {
            Runtime.getRuntime().removeShutdownHook(shutdownHook);
        }
    }

    private static void requireSupport(Peer peer, Action action) {
        boolean supported = switch (action) {
            case HANDOFF, RESTART -> true;
            case KILL_FOLLOWER -> peer.hasConsensus() || !peer.servesRecallsOnFollowers();
            case KILL_LEADER -> peer.hasConsensus();
            default -> false;
        };
        if (!supported) {
            throw new BenchException(
                    "the event " + action.name().toLowerCase(Locale.ROOT) + " is not supported for " + peer.getName());
        }
    }

    private synchronized void startStoppedNodes() {
        IntStream.range(0, NODE_COUNT).forEach(nodeIndex -> processes.computeIfAbsent(nodeIndex, this::startNode));
    }

    private Process startNode(int nodeIndex) {
        try {
            return new ProcessBuilder(cpus.getNodeCpus(nodeIndex).wrapCommand(peer.prepareCommand(layout, nodeIndex)))
                    .directory(Files.createDirectories(layout.getDataDirectory(nodeIndex))
                            .toFile())
                    .redirectErrorStream(true)
                    .redirectOutput(getLogFile(nodeIndex).toFile())
                    .start();
        } catch (IOException e) {
            throw new BenchException("cannot start node " + nodeIndex + " of " + name + ": " + e.getMessage(), e);
        }
    }

    private Path getLogFile(int nodeIndex) {
        return layout.directory().resolve("node" + nodeIndex + ".log");
    }

    private int waitForLeader() {
        return Polling.waitForValue(
                "a leader of " + name,
                LEADER_TIMEOUT,
                () -> processes.keySet().stream().filter(this::isLeader).findFirst());
    }

    private boolean isLeader(int nodeIndex) {
        try {
            if (!Objects.requireNonNull(processes.get(nodeIndex)).isAlive()) {
                String log = Files.readString(getLogFile(nodeIndex));
                throw new BenchException("node " + nodeIndex + " of " + name + " exited:\n"
                        + log.substring(Math.max(0, log.length() - REPORTED_LOG_CHARACTERS)));
            }
            return peer.isLeader(layout, nodeIndex);
        } catch (IOException e) {
            // A node that is starting does not listen yet.
            return false;
        }
    }

    @Override
    public String getName() {
        return name;
    }

    @Override
    public List<Long> getProcessIds() {
        return processes.values().stream().flatMap(ProcessTrees::listProcessIds).toList();
    }

    @Override
    public Driver openDriver(EventLoop loop, DriverOptions driverOptions) {
        int leader = waitForLeader();
        List<Integer> servingNodes = peer.servesRecallsOnFollowers()
                ? IntStream.range(0, NODE_COUNT).boxed().toList()
                : List.of(leader);
        List<List<BatchConnection>> connections = servingNodes.stream()
                .map(layout::getClientAddress)
                .map(address -> Stream.generate(() -> peer.openConnection(loop, address, workload))
                        .limit(Math.ceilDiv(driverOptions.connectionCount(), servingNodes.size()))
                        .toList())
                .toList();
        return new BatchingDriver(
                loop, connections, servingNodes.indexOf(leader), driverOptions.pipelineDepth(), REQUEST_TIMEOUT);
    }

    @Override
    public String applyAction(Action action) {
        return switch (action) {
            case KILL_LEADER -> killNode(waitForLeader());
            case KILL_FOLLOWER -> {
                int leader = waitForLeader();
                yield killNode(processes.keySet().stream()
                        .filter(nodeIndex -> nodeIndex != leader)
                        .findFirst()
                        .orElseThrow());
            }
            case RESTART -> {
                startStoppedNodes();
                yield "restarted the killed nodes";
            }
            default -> "skipped";
        };
    }

    private String killNode(int nodeIndex) {
        ProcessTrees.killProcesses(Objects.requireNonNull(processes.remove(nodeIndex)));
        return "killed node " + nodeIndex;
    }

    @Override
    public synchronized void close() {
        processes.keySet().forEach(this::killNode);
        FileUtils.deleteQuietly(layout.directory().toFile());
    }
}
