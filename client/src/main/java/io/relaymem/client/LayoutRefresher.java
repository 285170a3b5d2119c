package io.relaymem.client;

import io.relaymem.api.RequestException;
import io.relaymem.client.core.ClusterLayout;
import io.relaymem.client.core.Discovery;
import io.relaymem.client.core.KnownClusters;
import java.net.InetSocketAddress;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Set;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;

/** Repeats the discovery, which blocks and resolves names, on its own thread: periodically, and soon after a failure. */
final class LayoutRefresher {
    private static final long PERIOD_MS = 30_000;
    private static final long MIN_DELAY_MS = 1_000;

    /** While a node is merely down, its clients must not cost the others a TLS handshake every second. */
    private static final long MAX_DELAY_MS = 8_000;

    private final List<InetSocketAddress> seeds;
    private final ClientOptions options;
    private final KnownClusters knownClusters;
    private final Consumer<List<ClusterLayout>> listener;
    private final Semaphore requests = new Semaphore(0);
    private final Thread thread = Thread.ofVirtual().name("relaymem-discovery").unstarted(this::runLoop);
    private volatile List<ClusterLayout> clusters;

    LayoutRefresher(
            List<InetSocketAddress> seeds,
            List<ClusterLayout> clusters,
            ClientOptions options,
            KnownClusters knownClusters,
            Consumer<List<ClusterLayout>> listener) {
        this.seeds = seeds;
        this.clusters = clusters;
        this.options = options;
        this.knownClusters = knownClusters;
        this.listener = listener;
    }

    void startThread() {
        thread.start();
    }

    void stopThread() {
        thread.interrupt();
    }

    void requestRefresh() {
        requests.release();
    }

    /** Returns the latest known nodes in random order, and then the seeds, whose names may lead to newer nodes. */
    List<InetSocketAddress> listAddresses() {
        List<InetSocketAddress> addresses = new ArrayList<>();
        clusters.forEach(cluster -> addresses.addAll(cluster.nodes()));
        Collections.shuffle(addresses);
        addresses.addAll(seeds);
        return addresses.stream().distinct().toList();
    }

    private void runLoop() {
        try {
            long delayMs = MIN_DELAY_MS;
            while (true) {
                Thread.sleep(delayMs);
                boolean requested = requests.tryAcquire(PERIOD_MS - delayMs, TimeUnit.MILLISECONDS);
                requests.drainPermits();
                Set<InetSocketAddress> previousAddresses = Set.copyOf(listAddresses());
                boolean unchanged = tryRefreshLayout() && previousAddresses.containsAll(listAddresses());
                delayMs = requested && unchanged ? Math.min(2 * delayMs, MAX_DELAY_MS) : MIN_DELAY_MS;
            }
        } catch (InterruptedException _) {
            // The client was closed.
        }
    }

    private boolean tryRefreshLayout() {
        try {
            clusters = Discovery.discoverClusters(listAddresses(), options, knownClusters);
            listener.accept(clusters);
            return true;
        } catch (RequestException _) {
            // The requests themselves report that no node answers.
            return false;
        }
    }
}
