package io.relaymem.client;

import io.relaymem.api.RequestException;
import io.relaymem.client.core.ClusterLayout;
import io.relaymem.client.core.Discovery;
import java.net.InetSocketAddress;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;

/** Repeats the discovery, which blocks and resolves names, on its own thread: periodically, and soon after a failure. */
final class LayoutRefresher {
    private static final Duration MIN_INTERVAL = Duration.ofSeconds(1);
    private static final Duration MAX_INTERVAL = Duration.ofSeconds(30);

    private final List<InetSocketAddress> seeds;
    private final ClientOptions options;
    private final Consumer<List<ClusterLayout>> listener;
    private final Semaphore requests = new Semaphore(0);
    private final Thread thread = Thread.ofVirtual().name("relaymem-discovery").unstarted(this::runLoop);
    private volatile List<ClusterLayout> clusters;

    LayoutRefresher(
            List<InetSocketAddress> seeds,
            List<ClusterLayout> clusters,
            ClientOptions options,
            Consumer<List<ClusterLayout>> listener) {
        this.seeds = seeds;
        this.clusters = clusters;
        this.options = options;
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
            while (true) {
                Thread.sleep(MIN_INTERVAL);
                var _ = requests.tryAcquire(MAX_INTERVAL.minus(MIN_INTERVAL).toMillis(), TimeUnit.MILLISECONDS);
                requests.drainPermits();
                refreshLayout();
            }
        } catch (InterruptedException _) {
            // The client was closed.
        }
    }

    private void refreshLayout() {
        try {
            clusters = Discovery.discoverClusters(listAddresses(), options);
            listener.accept(clusters);
        } catch (RequestException _) {
            // The requests themselves report that no node answers.
        }
    }
}
