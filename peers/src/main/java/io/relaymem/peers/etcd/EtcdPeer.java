package io.relaymem.peers.etcd;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.netty.channel.EventLoop;
import io.relaymem.bench.workload.Workload;
import io.relaymem.peers.cluster.CondaPackage;
import io.relaymem.peers.cluster.NodeLayout;
import io.relaymem.peers.cluster.Peer;
import io.relaymem.peers.driver.BatchConnection;
import java.io.IOException;
import java.io.InputStream;
import java.net.InetSocketAddress;
import java.net.URI;
import java.net.URLConnection;
import java.time.Duration;
import java.util.List;

/** Five etcd members with the default election timing. */
public final class EtcdPeer implements Peer {
    private static final CondaPackage PACKAGE = new CondaPackage("etcd", "3.4.16");
    private static final int METRICS_TIMEOUT_MS = 1_000;
    private static final Duration ATTEMPT_TIMEOUT = Duration.ofSeconds(8);

    /** A follower does not report that it forwarded a write to a dead leader, so only a timeout causes the retry. */
    private static final Duration FAILOVER_ATTEMPT_TIMEOUT = Duration.ofMillis(250);

    /** How long the short timeout applies after a write found its node unavailable. */
    private static final Duration FAILOVER_DURATION = Duration.ofSeconds(2);

    private volatile long failoverEndNanos = System.nanoTime();

    @Override
    public String getName() {
        return "etcd " + PACKAGE.version();
    }

    @Override
    public String describeMissingGuarantees() {
        return "recall by tag or vector, deduplication of retries";
    }

    @Override
    public boolean supportsSearch() {
        return false;
    }

    @Override
    public boolean hasConsensus() {
        return true;
    }

    @Override
    public List<String> prepareCommand(NodeLayout layout, int nodeIndex) {
        String clientUrl = formatClientUrl(layout, nodeIndex);
        String peerUrl = "http://" + layout.formatReplicationAddress(nodeIndex);
        return List.of(
                PACKAGE.installProgram().toString(),
                "--name=node" + nodeIndex,
                "--data-dir=data",
                "--listen-client-urls=" + clientUrl,
                "--advertise-client-urls=" + clientUrl,
                "--listen-peer-urls=" + peerUrl,
                "--initial-advertise-peer-urls=" + peerUrl,
                "--initial-cluster="
                        + NodeLayout.joinNodes(i -> "node" + i + "=http://" + layout.formatReplicationAddress(i)),
                "--quota-backend-bytes=" + (8L << 30),
                "--max-txn-ops=1024",
                "--auto-compaction-retention=5m",
                "--experimental-backend-bbolt-freelist-type=map",
                "--pre-vote",
                "--logger=zap",
                "--log-level=error");
    }

    private static String formatClientUrl(NodeLayout layout, int nodeIndex) {
        return "http://" + NodeLayout.HOST + ":"
                + layout.getClientAddress(nodeIndex).getPort();
    }

    @Override
    public boolean isLeader(NodeLayout layout, int nodeIndex) throws IOException {
        URLConnection connection = URI.create(formatClientUrl(layout, nodeIndex) + "/metrics")
                .toURL()
                .openConnection();
        connection.setReadTimeout(METRICS_TIMEOUT_MS);
        try (InputStream metrics = connection.getInputStream()) {
            return new String(metrics.readAllBytes(), UTF_8).contains("\netcd_server_is_leader 1");
        }
    }

    @Override
    public BatchConnection openConnection(EventLoop loop, InetSocketAddress address, Workload workload) {
        return new EtcdConnection(
                loop,
                address,
                this::getAttemptTimeout,
                () -> failoverEndNanos = System.nanoTime() + FAILOVER_DURATION.toNanos());
    }

    private Duration getAttemptTimeout() {
        return System.nanoTime() - failoverEndNanos < 0 ? FAILOVER_ATTEMPT_TIMEOUT : ATTEMPT_TIMEOUT;
    }
}
