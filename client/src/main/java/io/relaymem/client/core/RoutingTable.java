package io.relaymem.client.core;

import io.relaymem.api.HashSlots;
import java.net.InetSocketAddress;
import java.util.Arrays;
import java.util.Collection;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Maps slots to clusters and addresses to nodes, as the latest layout and the redirects since then state. */
final class RoutingTable {
    /** A redirect to an unlisted address waits this long for a layout that tells the cluster of that address. */
    private static final long UNLISTED_TARGET_DELAY_NANOS = TimeUnit.MILLISECONDS.toNanos(200);

    private static final int MAX_CACHED_TARGET_COUNT = 1_024;

    private final ClientCore core;
    private final ClusterRouter[] routersBySlot = new ClusterRouter[HashSlots.SLOT_COUNT];
    private final Map<String, ClusterRouter> routersByKey = new HashMap<>();
    private final Map<InetSocketAddress, RemoteNode> nodesByAddress = new HashMap<>();

    /** A former leader redirects all its held writes at once, and parsing an address may need DNS. */
    private final Map<String, CompletableFuture<InetSocketAddress>> redirectAddresses = new HashMap<>();

    private final Map<InetSocketAddress, Long> firstRedirectNanosByTarget = new HashMap<>();
    private List<ClusterLayout> clusters = List.of();

    RoutingTable(ClientCore core) {
        this.core = core;
    }

    Collection<RemoteNode> getNodes() {
        return nodesByAddress.values();
    }

    ClusterRouter findRouter(Call call) {
        if (routersByKey.size() == 1) {
            // One cluster owns every slot, so its requests need no checksum.
            return routersBySlot[0];
        }
        // Any cluster answers a listing, so it must not follow what redirects to an outdated address have suggested.
        return call.request.hasSlot()
                ? routersBySlot[call.getSlot()]
                : Objects.requireNonNull(routersByKey.get(
                        ClusterLayout.findOwner(clusters, call.getSlot()).key()));
    }

    /** Does nothing if {@code layout} is the instance of the last call. Queued calls of a removed cluster go to {@code action}. */
    @SuppressWarnings("ReferenceEquality")
    void applyLayout(List<ClusterLayout> layout, Consumer<Call> action, long nowNanos) {
        if (layout == clusters) {
            return;
        }
        // Ordered, because the first node of a new cluster is its presumed leader.
        Map<InetSocketAddress, ClusterRouter> listedRouters = new LinkedHashMap<>();
        for (ClusterLayout cluster : layout) {
            ClusterRouter router =
                    routersByKey.computeIfAbsent(cluster.key(), key -> new ClusterRouter(core, key, nowNanos));
            if (listedRouters.isEmpty()) {
                // The owner of an unlisted slot is learnt from this cluster's redirect.
                Arrays.fill(routersBySlot, router);
            }
            cluster.nodes().forEach(address -> listedRouters.putIfAbsent(resolveFromNodes(address), router));
            cluster.slots().forEach(range -> Arrays.fill(routersBySlot, range.first(), range.last() + 1, router));
        }
        removeOutdatedNodes(listedRouters);
        listedRouters.forEach((address, router) -> findOrAddNode(address, router, nowNanos));
        clusters = layout;
        redirectAddresses.clear();
        for (ClusterRouter router : List.copyOf(routersByKey.values())) {
            if (!router.hasNodes()
                    && layout.stream().noneMatch(cluster -> cluster.key().equals(router.getKey()))) {
                routersByKey.remove(router.getKey());
                router.removeQueuedCalls(action);
            }
        }
    }

    /** A node that still answers stays, because the layout may be old, unless its whole cluster has another key now. */
    private void removeOutdatedNodes(Map<InetSocketAddress, ClusterRouter> listedRouters) {
        for (RemoteNode node : List.copyOf(nodesByAddress.values())) {
            ClusterRouter router = node.getRouter();
            ClusterRouter listedRouter = listedRouters.get(node.getAddress());
            if (!router.equals(listedRouter)
                    && (!node.isResponsive() || (listedRouter != null && !listedRouters.containsValue(router)))) {
                nodesByAddress.remove(node.getAddress());
                router.removeNode(node);
            }
        }
    }

    private RemoteNode findOrAddNode(InetSocketAddress address, ClusterRouter router, long nowNanos) {
        return nodesByAddress.computeIfAbsent(address, _ -> router.addNode(address, nowNanos));
    }

    /**
     * Returns the node at {@code address}, and routes the slot of {@code call} to its cluster. Returns null if the call
     * should wait for the next layout. An address that no layout lists is finally taken for one of the source's cluster.
     */
    @Nullable
    RemoteNode followRedirect(Call call, RemoteNode source, InetSocketAddress address, long nowNanos) {
        RemoteNode target = nodesByAddress.get(address);
        if ((target == null || !target.getRouter().equals(source.getRouter())) && core.tryRefreshLayoutFrom(source)) {
            if (firstRedirectNanosByTarget.size() == MAX_CACHED_TARGET_COUNT) {
                firstRedirectNanosByTarget.clear();
            }
            if (target == null
                    && nowNanos - firstRedirectNanosByTarget.computeIfAbsent(address, _ -> nowNanos)
                            < UNLISTED_TARGET_DELAY_NANOS) {
                return null;
            }
        }
        if (target == null
                && !source.getRouter()
                        .equals(routersByKey.get(source.getRouter().getKey()))) {
            // The source's cluster has been removed.
            return null;
        }
        target = findOrAddNode(address, source.getRouter(), nowNanos);
        if (routersByKey.size() > 1) {
            routersBySlot[call.getSlot()] = target.getRouter();
        }
        return target;
    }

    /** Returns null until the name in {@code target} is resolved, which happens on another thread. */
    @Nullable
    InetSocketAddress resolveRedirect(String target) {
        InetSocketAddress address =
                redirectAddresses.computeIfAbsent(target, this::startLookup).getNow(null);
        if (address != null && address.isUnresolved()) {
            redirectAddresses.remove(target);
            return null;
        }
        return address;
    }

    private CompletableFuture<InetSocketAddress> startLookup(String target) {
        InetSocketAddress address = resolveFromNodes(Addresses.parseWithoutLookup(target));
        return address.isUnresolved()
                ? CompletableFuture.supplyAsync(
                        () -> Addresses.parseAddress(target),
                        Thread.ofPlatform().daemon().name("relaymem-lookup")::start)
                : CompletableFuture.completedFuture(address);
    }

    /** Replaces an unresolved {@code address} by that of a known node of the same name, if there is one. */
    private InetSocketAddress resolveFromNodes(InetSocketAddress address) {
        if (!address.isUnresolved()) {
            return address;
        }
        String name = Addresses.formatAddress(address);
        return nodesByAddress.values().stream()
                .filter(node -> Addresses.formatAddress(node.getAddress()).equals(name))
                .max(Comparator.comparing(RemoteNode::isResponsive))
                .map(RemoteNode::getAddress)
                .orElse(address);
    }
}
