package io.relaymem.peers.redis;

import static java.nio.charset.StandardCharsets.US_ASCII;

import io.netty.channel.EventLoop;
import io.relaymem.bench.workload.Workload;
import io.relaymem.peers.cluster.CondaPackage;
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

/** Redis as one primary, which serves all requests, and four replicas. docs/peers.md explains the settings. */
public final class RedisPeer implements Peer {
    private static final CondaPackage PACKAGE = new CondaPackage("redis-server", "8.8.0");
    private static final int PRIMARY_INDEX = 0;
    private static final int CORES_PER_IO_THREAD = 8;
    private static final int MAX_IO_THREAD_COUNT = 8;

    @Override
    public String getName() {
        return "Redis " + PACKAGE.version();
    }

    @Override
    public String describeMissingGuarantees() {
        return "automatic failover, linearizable reads (a read can see a write that is not durable), exact search, deduplication of retries, log compaction";
    }

    @Override
    public boolean supportsSearch() {
        return true;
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
        if (nodeIndex == PRIMARY_INDEX) {
            // Three replicas are the majority that syncs, so no read waits for an fsync on the primary's main thread.
            settings.put("appendfsync", "no");
            settings.put("io-threads", chooseIoThreadCount(layout));
        } else {
            settings.put("appendfsync", "always");
            settings.put(
                    "replicaof",
                    NodeLayout.HOST + " "
                            + layout.getClientAddress(PRIMARY_INDEX).getPort());
        }
        List<String> command = new ArrayList<>(List.of(PACKAGE.installProgram().toString()));
        settings.forEach((name, value) -> command.addAll(List.of("--" + name, value.toString())));
        return command;
    }

    private static String chooseIoThreadCount(NodeLayout layout) {
        int count = Math.clamp(layout.machineCpuCount() / CORES_PER_IO_THREAD, 1, MAX_IO_THREAD_COUNT);
        return System.getenv().getOrDefault("RELAYMEM_REDIS_IO_THREADS", Integer.toString(count));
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
                    >= RedisConnection.SYNCED_REPLICA_COUNT;
        }
    }

    @Override
    public BatchConnection openConnection(EventLoop loop, InetSocketAddress address, Workload workload) {
        return new RedisConnection(loop, address, workload.listWeight() + workload.searchWeight() > 0);
    }
}
