package io.relaymem.server.fleet;

import io.relaymem.api.HashSlots;
import io.relaymem.api.parse.RequestKind;
import io.relaymem.server.config.FleetMap;
import io.relaymem.server.config.NodeConfig;
import io.relaymem.server.status.StatusSource;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** Tells a node of a fleet which cluster owns a namespace, and where that cluster serves. Any thread may use it. */
public final class FleetRouter implements AutoCloseable {
    private final FleetFileReader fileReader;
    private final short[] clusterIndexBySlot;
    private final int ownIndex;
    private final LookupTransport transport;

    /** In the order of the fleet file. The element at {@code ownIndex} is never queried. */
    private final List<RemoteCluster> clusters;

    /** Reads the fleet file and starts answering the other clusters, or throws {@link ConfigException}. */
    public FleetRouter(NodeConfig config, StatusSource statusSource, Consumer<Throwable> onFatalError) {
        fileReader = new FleetFileReader(config.clusterName(), Objects.requireNonNull(config.fleet()));
        FleetMap map = fileReader.getInitialMap();
        clusterIndexBySlot = map.buildSlotTable();
        ownIndex = map.clusters().indexOf(map.findCluster(config.clusterName()).orElseThrow());
        transport = new LookupTransport(config.getNode(config.nodeId()), this::reloadAddresses, onFatalError);
        clusters = IntStream.range(0, map.clusters().size())
                .mapToObj(index -> new RemoteCluster(index, map.clusters().get(index), transport))
                .toList();
        transport.start(config, statusSource, this::dispatchReply);
    }

    /** A request without a slot is for the cluster that receives it. */
    public boolean isForOtherCluster(RequestKind kind, byte[] namespace) {
        return kind.hasSlot(namespace) && clusterIndexBySlot[HashSlots.computeSlot(namespace)] != ownIndex;
    }

    /** Passes the other cluster that owns {@code namespace} to {@code callback}, on {@code executor}. */
    public void findOwner(byte[] namespace, Executor executor, Consumer<Shard> callback) {
        RemoteCluster owner = clusters.get(clusterIndexBySlot[HashSlots.computeSlot(namespace)]);
        var _ = owner.findMaster().thenAcceptAsync(callback, executor);
    }

    /** Runs {@code callback} on {@code executor} once {@link #listOtherShards} is up to date. */
    public void refreshShards(Executor executor, Runnable callback) {
        var _ = CompletableFuture.allOf(
                        streamOtherClusters().map(RemoteCluster::findMaster).toArray(CompletableFuture<?>[]::new))
                .thenRunAsync(callback, executor);
    }

    /** Returns all clusters but this node's own, as of their last lookups. */
    public List<Shard> listOtherShards() {
        return streamOtherClusters().map(RemoteCluster::getShard).toList();
    }

    @Override
    public void close() {
        transport.close();
    }

    private Stream<RemoteCluster> streamOtherClusters() {
        return IntStream.range(0, clusters.size())
                .filter(index -> index != ownIndex)
                .mapToObj(clusters::get);
    }

    private void dispatchReply(RoleDatagram reply) {
        int index = RemoteCluster.getClusterIndex(reply);
        if (index < clusters.size()) {
            clusters.get(index).onReply(reply);
        }
    }

    private void reloadAddresses() {
        fileReader.readIfModified().ifPresent(map -> {
            for (RemoteCluster cluster : clusters) {
                cluster.updateAddresses(
                        map.findCluster(cluster.getShard().name()).orElseThrow());
            }
        });
    }
}
