package io.relaymem.peers.redis;

import static java.nio.charset.StandardCharsets.US_ASCII;

import io.netty.channel.EventLoop;
import io.relaymem.bench.workload.Workload;
import io.relaymem.peers.cluster.NodeLayout;
import io.relaymem.peers.cluster.Peer;
import io.relaymem.peers.driver.BatchConnection;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.net.Socket;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** Redis or Valkey as one primary and four replicas, and a picocli mixin. See docs/internals/peers.md. */
public final class RedisPeer implements Peer {
    private static final int PRIMARY_INDEX = 0;

    private final RedisProduct product;

    @Option(
            names = "--io-threads",
            paramLabel = "N",
            defaultValue = "${env:RELAYMEM_REDIS_IO_THREADS}",
            description =
                    "I/O threads of each node that serves clients, including its main thread. Default: its CPUs less one.")
    private @Nullable Integer ioThreadCount;

    @Option(
            names = "--replica-recalls",
            description = "Spread recalls over all five nodes. A write then waits for all four replicas.")
    private boolean replicaRecalls;

    public RedisPeer(RedisProduct product) {
        this.product = product;
    }

    @Override
    public String getName() {
        return product.formatName()
                + (replicaRecalls ? ", replica recalls" : "")
                + (ioThreadCount == null ? "" : ", io-threads " + ioThreadCount);
    }

    @Override
    public String describeMissingGuarantees() {
        return "automatic failover, linearizable reads (a read can see a write that is not durable), "
                + (replicaRecalls ? "monotonic reads, writes while any replica is down, " : "")
                + (supportsSearch() ? "exact search" : "search")
                + ", deduplication of retries, log compaction";
    }

    @Override
    public boolean supportsSearch() {
        return product.hasVectorSets;
    }

    @Override
    public boolean servesRecallsOnFollowers() {
        return replicaRecalls;
    }

    @Override
    public boolean hasConsensus() {
        return false;
    }

    @Override
    public List<String> prepareCommand(NodeLayout layout, int nodeIndex) {
        Map<String, Object> settings = new LinkedHashMap<>();
        settings.put("bind", NodeLayout.HOST);
        settings.put("port", layout.getClientAddress(nodeIndex).getPort());
        settings.put("appendonly", "yes");
        // A fork for a snapshot or a log rewrite would pause the main thread.
        settings.put("save", "");
        settings.put("auto-aof-rewrite-percentage", 0);
        settings.put("repl-diskless-sync-delay", 0);
        settings.put("latency-tracking", "no");
        if (nodeIndex == PRIMARY_INDEX || replicaRecalls) {
            settings.put("io-threads", Objects.requireNonNullElse(ioThreadCount, layout.countIoThreads()));
        }
        if (nodeIndex == PRIMARY_INDEX) {
            // Three replicas are the majority that syncs, so no read waits for an fsync on the primary's main thread.
            settings.put("appendfsync", "no");
        } else {
            settings.put("appendfsync", "always");
            settings.put(
                    "replicaof",
                    NodeLayout.HOST + " "
                            + layout.getClientAddress(PRIMARY_INDEX).getPort());
        }
        List<String> command =
                new ArrayList<>(List.of(product.getPackage().installProgram().toString()));
        settings.forEach((name, value) -> command.addAll(List.of("--" + name, value.toString())));
        return command;
    }

    /** Returns how many replicas must have applied a write, so that no later recall misses it. */
    private int countAppliedReplicas() {
        return replicaRecalls ? NodeLayout.NODE_COUNT - 1 : RedisConnection.SYNCED_REPLICA_COUNT;
    }

    @Override
    public boolean isLeader(NodeLayout layout, int nodeIndex) throws IOException {
        try (Socket socket = new Socket()) {
            socket.connect(layout.getClientAddress(nodeIndex));
            socket.getOutputStream().write("INFO replication\r\nQUIT\r\n".getBytes(US_ASCII));
            String information = new String(socket.getInputStream().readAllBytes(), US_ASCII);
            return information
                            .lines()
                            .filter(line -> line.contains("state=online"))
                            .count()
                    >= countAppliedReplicas();
        }
    }

    @Override
    public BatchConnection openConnection(EventLoop loop, InetSocketAddress address, Workload workload) {
        return new RedisConnection(
                loop, address, workload.listWeight() + workload.searchWeight() > 0, countAppliedReplicas());
    }
}
