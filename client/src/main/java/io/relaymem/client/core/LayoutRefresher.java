package io.relaymem.client.core;

import io.relaymem.api.RequestException;
import io.relaymem.client.ClientOptions;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.TimeUnit;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * The current layout of a client's fleet. It repeats the discovery, which blocks and resolves names, on its own thread:
 * periodically, soon after a failure, and at once when slots have moved. Thread-safe.
 */
public final class LayoutRefresher {
    private static final long PERIOD_NANOS = TimeUnit.SECONDS.toNanos(30);
    private static final long MIN_DELAY_NANOS = TimeUnit.SECONDS.toNanos(1);
    private static final long MAX_DELAY_NANOS = TimeUnit.SECONDS.toNanos(8);

    /** A node's failure reaches all clients at once, and they and the other nodes are busiest right after it. */
    private static final long MIN_REQUEST_DELAY_NANOS = TimeUnit.SECONDS.toNanos(1);

    private static final long MIN_URGENT_DELAY_NANOS = TimeUnit.MILLISECONDS.toNanos(5);
    private static final long OPEN_CONNECTION_TIMEOUT_MS = 500;

    /** An open connection saves a TLS handshake, but may lead to a node with an old layout. So one in this many is new. */
    private static final int NEW_CONNECTION_PERIOD = 8;

    private final List<InetSocketAddress> seeds;
    private final ClientOptions options;
    private final KnownClusters knownClusters;
    private final Thread thread = Thread.ofVirtual().name("relaymem-discovery").unstarted(this::runLoop);
    private volatile List<ClusterLayout> clusters;

    /** The first core that follows this layout. Its connections carry the discovery. */
    private volatile @Nullable ClientCore firstCore;

    /** Guarded by this object, as are the next three fields. */
    private boolean requested;

    private long requestNanos;
    private @Nullable InetSocketAddress urgentSource;
    private CompletableFuture<@Nullable Void> nextRefresh = new CompletableFuture<>();
    private long delayNanos = MIN_DELAY_NANOS;
    private long urgentDelayNanos = MIN_URGENT_DELAY_NANOS;
    private int refreshCount;

    private LayoutRefresher(
            List<InetSocketAddress> seeds,
            List<ClusterLayout> clusters,
            ClientOptions options,
            KnownClusters knownClusters) {
        this.seeds = seeds;
        this.clusters = clusters;
        this.options = options;
        this.knownClusters = knownClusters;
    }

    /** Starts from {@code clusters}, the result of a discovery. {@link #close} ends the thread. */
    public static LayoutRefresher startRefresher(
            List<InetSocketAddress> seeds,
            List<ClusterLayout> clusters,
            ClientOptions options,
            KnownClusters knownClusters) {
        knownClusters.recordLayout(clusters, /* source= */ null);
        LayoutRefresher refresher = new LayoutRefresher(seeds, clusters, options, knownClusters);
        refresher.thread.start();
        return refresher;
    }

    public void close() {
        thread.interrupt();
    }

    /** Returns another instance after each refresh. */
    public List<ClusterLayout> getClusters() {
        return clusters;
    }

    public KnownClusters getKnownClusters() {
        return knownClusters;
    }

    synchronized void addCore(ClientCore core) {
        if (firstCore == null) {
            firstCore = core;
        }
    }

    synchronized void requestRefresh() {
        if (!requested) {
            requested = true;
            requestNanos = System.nanoTime();
            notifyAll();
        }
    }

    /** Asks {@code source}, which knows of moved slots. The future completes after the attempt, even if that fails. */
    public synchronized CompletableFuture<@Nullable Void> refreshFrom(InetSocketAddress source) {
        urgentSource = source;
        notifyAll();
        return nextRefresh;
    }

    /** Returns the latest known nodes in random order, and then the seeds, whose names may lead to newer nodes. */
    public List<InetSocketAddress> listAddresses() {
        List<InetSocketAddress> addresses = new ArrayList<>();
        clusters.forEach(cluster -> addresses.addAll(cluster.nodes()));
        Collections.shuffle(addresses);
        addresses.addAll(seeds);
        return addresses.stream().distinct().toList();
    }

    private void runLoop() {
        try {
            while (true) {
                refreshWhenDue();
            }
        } catch (InterruptedException _) {
            // The client was closed. No later refresh may be waited for.
            getNextRefresh().complete(null);
        }
    }

    private synchronized CompletableFuture<@Nullable Void> getNextRefresh() {
        return nextRefresh;
    }

    private void refreshWhenDue() throws InterruptedException {
        InetSocketAddress source;
        boolean wasRequested;
        CompletableFuture<@Nullable Void> refresh;
        synchronized (this) {
            waitUntilDue();
            source = urgentSource;
            wasRequested = requested;
            refresh = nextRefresh;
            urgentSource = null;
            requested = false;
            nextRefresh = new CompletableFuture<>();
        }
        try {
            Set<List<?>> previous = summarizeLayout();
            boolean unchanged = tryRefreshLayout(source) && previous.equals(summarizeLayout());
            delayNanos = wasRequested && unchanged ? Math.min(2 * delayNanos, MAX_DELAY_NANOS) : MIN_DELAY_NANOS;
            urgentDelayNanos = source != null && previous.equals(summarizeLayout())
                    ? Math.min(2 * urgentDelayNanos, MIN_DELAY_NANOS)
                    : MIN_URGENT_DELAY_NANOS;
        } finally {
            refresh.complete(null);
        }
    }

    private synchronized void waitUntilDue() throws InterruptedException {
        long startNanos = System.nanoTime();
        // Clients that start together must not ask together.
        double factor = ThreadLocalRandom.current().nextDouble(0.5, 1);
        while (true) {
            long waitNanos = urgentSource != null ? urgentDelayNanos : requested ? delayNanos : PERIOD_NANOS;
            long remainingNanos = startNanos + (long) (factor * waitNanos) - System.nanoTime();
            if (requested && urgentSource == null) {
                long requestDueNanos = requestNanos + (long) (factor * MIN_REQUEST_DELAY_NANOS);
                remainingNanos = Math.max(remainingNanos, requestDueNanos - System.nanoTime());
            }
            if (Thread.interrupted()) {
                throw new InterruptedException();
            } else if (remainingNanos <= 0) {
                return;
            }
            TimeUnit.NANOSECONDS.timedWait(this, remainingNanos);
        }
    }

    /** Omits the order of the nodes, which changes with each election. */
    private Set<List<?>> summarizeLayout() {
        return clusters.stream()
                .map(cluster -> List.of(Set.copyOf(cluster.nodes()), cluster.slots()))
                .collect(Collectors.toSet());
    }

    private boolean tryRefreshLayout(@Nullable InetSocketAddress source) {
        if ((source != null || ++refreshCount % NEW_CONNECTION_PERIOD != 0) && tryQueryOpenConnection(source)) {
            return true;
        }
        List<InetSocketAddress> addresses = new ArrayList<>(listAddresses());
        if (source != null) {
            addresses.addFirst(source);
        }
        try {
            clusters = Discovery.discoverClusters(addresses, options, knownClusters);
            return true;
        } catch (RequestException _) {
            // The requests themselves report that no node answers.
            return false;
        }
    }

    private boolean tryQueryOpenConnection(@Nullable InetSocketAddress source) {
        ClientCore core = firstCore;
        String replies = core == null
                ? null
                : core.fetchTopology(source)
                        .completeOnTimeout(null, OPEN_CONNECTION_TIMEOUT_MS, TimeUnit.MILLISECONDS)
                        .join();
        try {
            if (replies != null) {
                clusters = Discovery.readLayout(replies, knownClusters);
            }
            return replies != null;
        } catch (IOException | IllegalArgumentException | RequestException _) {
            return false;
        }
    }
}
