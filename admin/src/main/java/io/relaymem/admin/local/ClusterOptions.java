package io.relaymem.admin.local;

import com.fasterxml.jackson.annotation.JsonIgnore;
import com.fasterxml.jackson.annotation.JsonInclude;
import com.fasterxml.jackson.databind.node.ObjectNode;
import io.relaymem.admin.ClusterException;
import io.relaymem.admin.support.JsonFiles;
import io.relaymem.api.cluster.Owner;
import io.relaymem.api.cluster.Phase;
import io.relaymem.config.NodeSettings;
import java.net.InetAddress;
import java.nio.file.Path;
import java.util.List;
import java.util.Locale;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * The settings with which a cluster is created. They are stored in its directory and apply to every later start.
 *
 * @param hosts one IP address for all nodes, or one for each
 * @param phase the phase that the first start establishes
 * @param vectorType null for the default, which the previous release can read
 * @param snapshotTriggerBytes the log growth that starts a snapshot at once, or 0 for the node's default policy
 * @param ioThreadCount the event loops of each node, or null if each start chooses them by the CPUs
 * @param tokens whether clients need tokens; always true if a host is not a loopback address
 * @param tls whether all ports use TLS
 * @param proxyPeers whether peer connections pass through a proxy in the starting process
 * @param jvmOptions options that follow, and so override, the default JVM options of a node
 * @param fleet null if the cluster owns every slot
 */
public record ClusterOptions(
        int nodeCount,
        int basePort,
        List<String> hosts,
        Phase phase,
        long maxMemoryBytes,
        long leaseMs,
        int dimension,
        @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable String vectorType,
        long snapshotTriggerBytes,
        @Nullable Integer ioThreadCount,
        boolean tokens,
        boolean tls,
        boolean proxyPeers,
        List<String> jvmOptions,
        @Nullable FleetShare fleet) {
    /** The number of consecutive ports that belong to one cluster. */
    public static final int PORT_COUNT = 100;

    public static final int MAX_BASE_PORT = 65_536 - PORT_COUNT;
    private static final int HTTP_PORT_OFFSET = 10;
    private static final int PEER_PORT_OFFSET = 20;
    private static final int PROXY_PORT_OFFSET = 30;

    public ClusterOptions {
        hosts = List.copyOf(hosts);
        jvmOptions = List.copyOf(jvmOptions);
        require(nodeCount == 3 || nodeCount == 5 || nodeCount == 7, "nodes must be 3, 5 or 7, got " + nodeCount);
        require(
                basePort >= 1 && basePort <= MAX_BASE_PORT,
                "base-port must be 1 to " + MAX_BASE_PORT + ", got " + basePort);
        require(
                hosts.size() == 1 || hosts.size() == nodeCount,
                "hosts must have 1 or " + nodeCount + " addresses, got " + hosts.size());
        require(
                phase.getOwner() != Owner.NONE,
                "phase must be legacy, shadow, raft or finalized, got "
                        + phase.name().toLowerCase(Locale.ROOT));
        tokens |= !areLoopbackHosts(hosts);
    }

    /** Throws {@link ClusterException} unless all {@code hosts} are IP addresses. */
    public static boolean areLoopbackHosts(List<String> hosts) {
        hosts.forEach(ClusterOptions::validateHost);
        return hosts.stream().map(InetAddress::ofLiteral).allMatch(InetAddress::isLoopbackAddress);
    }

    public static Builder builder() {
        return new Builder();
    }

    @JsonIgnore
    public String getClusterName() {
        return fleet == null ? "c1" : fleet.clusterName();
    }

    /** Returns these options for a cluster that joins this one's fleet. */
    public ClusterOptions forAddedCluster(FleetShare share, int addedBasePort) {
        ObjectNode json = JsonFiles.toTree(this).put("base_port", addedBasePort);
        return JsonFiles.MAPPER.convertValue(
                json.putPOJO("phase", Phase.RAFT).putPOJO("fleet", share), ClusterOptions.class);
    }

    /** Returns the number of nodes on this machine, including those of the fleet's other clusters. */
    public int countLocalNodes() {
        return nodeCount * (fleet == null ? 1 : fleet.clusterCount());
    }

    public List<Integer> listNodeIds() {
        return IntStream.rangeClosed(1, nodeCount).boxed().toList();
    }

    /** Returns the addresses of a node that has not been started yet. */
    public ClusterNode createNode(int nodeId, Path dataDirectory) {
        int respPort = basePort + nodeId;
        String host = hosts.get((nodeId - 1) % hosts.size());
        return new ClusterNode(
                nodeId, 0, host, respPort, respPort + HTTP_PORT_OFFSET, respPort + PEER_PORT_OFFSET, dataDirectory);
    }

    /** Returns the port that {@code sourceId} dials to reach {@code targetId} if {@code proxyPeers} is set. */
    public int getProxyPort(int sourceId, int targetId) {
        return basePort + PROXY_PORT_OFFSET + (sourceId - 1) * nodeCount + targetId;
    }

    public static void validateHost(String host) {
        try {
            require(
                    !InetAddress.ofLiteral(host).isAnyLocalAddress(),
                    "hosts must not contain the wildcard address " + host);
        } catch (IllegalArgumentException e) {
            throw new ClusterException("hosts must be IP addresses such as 127.0.0.1, got '" + host + "'", e);
        }
    }

    private static void require(boolean condition, String message) {
        if (!condition) {
            throw new ClusterException(message);
        }
    }

    /** Holds the default of every option. */
    public static final class Builder {
        private int nodeCount = 5;
        private int basePort = 7400;
        private List<String> hosts = List.of("127.0.0.1");
        private Phase phase = Phase.LEGACY;
        private long maxMemoryBytes = NodeSettings.DEFAULT.maxMemoryBytes();
        private long leaseMs = NodeSettings.DEFAULT.leaseMs();
        private int dimension = NodeSettings.DEFAULT.dimension();
        private @Nullable String vectorType;
        private long snapshotTriggerBytes;
        private @Nullable Integer ioThreadCount;
        private boolean tokens;
        private boolean tls;
        private boolean proxyPeers;
        private List<String> jvmOptions = List.of();
        private @Nullable FleetShare fleet;

        private Builder() {}

        public Builder nodeCount(int value) {
            nodeCount = value;
            return this;
        }

        public Builder basePort(int value) {
            basePort = value;
            return this;
        }

        public Builder hosts(List<String> value) {
            hosts = value;
            return this;
        }

        public Builder phase(Phase value) {
            phase = value;
            return this;
        }

        public Builder maxMemoryBytes(long value) {
            maxMemoryBytes = value;
            return this;
        }

        public Builder leaseMs(long value) {
            leaseMs = value;
            return this;
        }

        public Builder dimension(int value) {
            dimension = value;
            return this;
        }

        public Builder vectorType(@Nullable String value) {
            vectorType = value;
            return this;
        }

        public Builder snapshotTriggerBytes(long value) {
            snapshotTriggerBytes = value;
            return this;
        }

        public Builder ioThreadCount(int value) {
            ioThreadCount = value;
            return this;
        }

        public Builder tokens(boolean value) {
            tokens = value;
            return this;
        }

        public Builder tls(boolean value) {
            tls = value;
            return this;
        }

        public Builder proxyPeers(boolean value) {
            proxyPeers = value;
            return this;
        }

        public Builder jvmOptions(List<String> value) {
            jvmOptions = value;
            return this;
        }

        public Builder fleet(FleetShare value) {
            fleet = value;
            return this;
        }

        public ClusterOptions build() {
            return new ClusterOptions(
                    nodeCount,
                    basePort,
                    hosts,
                    phase,
                    maxMemoryBytes,
                    leaseMs,
                    dimension,
                    vectorType,
                    snapshotTriggerBytes,
                    ioThreadCount,
                    tokens,
                    tls,
                    proxyPeers,
                    jvmOptions,
                    fleet);
        }
    }
}
