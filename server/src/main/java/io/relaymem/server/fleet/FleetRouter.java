package io.relaymem.server.fleet;

import io.relaymem.api.ErrorCode;
import io.relaymem.api.HashSlots;
import io.relaymem.api.RequestException;
import io.relaymem.api.parse.Field;
import io.relaymem.api.parse.RequestKind;
import io.relaymem.config.ConfigException;
import io.relaymem.config.FleetCluster;
import io.relaymem.config.FleetMap;
import io.relaymem.config.FleetNode;
import io.relaymem.config.NodeConfig;
import io.relaymem.config.SlotRange;
import io.relaymem.consensus.view.ClusterView;
import io.relaymem.engine.move.SlotState;
import io.relaymem.engine.move.SlotTable;
import io.relaymem.server.loop.IoLoop;
import io.relaymem.server.status.StatusSource;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.function.Consumer;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Tells a node of a fleet which cluster owns a namespace, and where that cluster serves. Any thread may use it. */
public final class FleetRouter implements AutoCloseable {
    /** The error of a request for which {@link #findOwner} has found no cluster. */
    @SuppressWarnings("StaticAssignmentOfThrowable") // A RequestException is immutable and has no stack trace.
    public static final RequestException SLOT_IN_TRANSIT = new RequestException(
            ErrorCode.REPLICA_BEHIND,
            "the namespace's slot is moving to another cluster, which is not known to serve it yet");

    @SuppressWarnings("StaticAssignmentOfThrowable") // See above.
    private static final RequestException UNCONFIRMED = new RequestException(
            ErrorCode.REPLICA_BEHIND,
            "this restored cluster is asking the other clusters who owns its slots; `relaymem fleet status` says why it waits");

    /** How long a request waits for the end of a seal, or for the fleet file to list the new owner. */
    private static final long MAX_SOURCE_HOLD_MS = 1_000;

    /** A client comes to the target only after the fence, which this node is about to apply, or with an outdated map. */
    private static final long MAX_TARGET_HOLD_MS = 50;

    /** The fleet file, with the other clusters that it lists, by name. */
    private record Fleet(FleetMap map, Map<String, RemoteCluster> clusters) {}

    private final FleetFileReader fileReader;
    private final String ownName;
    private final List<SlotRange> configuredRanges;
    private final BitSet configuredSlots;
    private final StatusSource statusSource;
    private final Supplier<@Nullable SlotTable> tables;
    private final LookupTransport transport;
    private volatile Fleet fleet;
    private volatile SlotOwners owners;
    private volatile boolean isUnconfirmed;
    private int nextClusterIndex;

    /**
     * Reads the fleet file and starts answering the other clusters, or throws {@link ConfigException}. {@code tables} returns null
     * until the node has loaded its data.
     */
    public FleetRouter(
            NodeConfig config,
            StatusSource statusSource,
            Supplier<@Nullable SlotTable> tables,
            Consumer<Throwable> onFatalError) {
        fileReader = new FleetFileReader(config.clusterName(), Objects.requireNonNull(config.fleet()));
        ownName = config.clusterName();
        configuredRanges = config.listSlots();
        configuredSlots = SlotRange.toBitSet(configuredRanges);
        this.statusSource = statusSource;
        this.tables = tables;
        transport = new LookupTransport(config.getNode(config.nodeId()), this::reloadFile, onFatalError);
        fleet = createFleet(fileReader.getInitialMap(), Map.of());
        owners = new SlotOwners(ownName, configuredRanges, SlotTable.UNINITIALIZED, fleet.map);
        transport.start(config, statusSource, this::dispatchReply);
    }

    /** A request without a namespace is for the cluster that receives it. The engine checks the slot again. Throws {@link RequestException} while the slots of a restored cluster are unconfirmed. */
    public boolean isForOtherCluster(RequestKind kind, byte[] namespace) {
        if (isUnconfirmed) {
            throw UNCONFIRMED;
        }
        if (!kind.requiresField(Field.NAMESPACE)) {
            return false;
        }
        SlotTable table = tables.get();
        int slot = HashSlots.computeSlot(namespace);
        if (table == null) {
            return !fleet.map.hasMovableSlots() && !configuredSlots.get(slot);
        }
        return table.isInitialized() ? !table.isOwned(slot) : !configuredSlots.get(slot);
    }

    /**
     * Passes the cluster that owns {@code namespace} to {@code callback}, on the calling {@code loop}. While the slot is changing
     * its owner, that waits briefly. It then gives this node's own cluster if the slot has arrived or stayed, or null if undecided.
     */
    public void findOwner(byte[] namespace, IoLoop loop, Consumer<@Nullable FleetShard> callback) {
        findOwner(HashSlots.computeSlot(namespace), loop, callback, 0);
    }

    /** Returns a node of the cluster {@code name}, preferably its leader, or null if the fleet file does not list it. */
    public @Nullable CompletableFuture<FleetShard> findCluster(String name) {
        RemoteCluster cluster = fleet.clusters.get(name);
        if (cluster == null) {
            transport.requestReload();
        }
        return cluster == null ? null : cluster.findMaster();
    }

    /** Runs {@code callback} on {@code executor} once {@link #listOtherShards} is up to date. */
    public void refreshShards(Executor executor, Runnable callback) {
        transport.requestReload();
        var _ = CompletableFuture.allOf(
                        streamOtherOwners().map(RemoteCluster::findMaster).toArray(CompletableFuture<?>[]::new))
                .thenRunAsync(callback, executor);
    }

    /** Returns the other clusters that have slots, as of their last lookups. */
    public List<FleetShard> listOtherShards() {
        SlotOwners current = getOwners();
        return streamOtherOwners()
                .map(RemoteCluster::getShard)
                .map(shard -> shard.withSlots(current.listSlots(shard.name())))
                .filter(shard -> !shard.slots().isEmpty())
                .toList();
    }

    /** Returns the slots whose clients this cluster does not send elsewhere, which include the sealed ones. */
    public List<SlotRange> listOwnSlots() {
        return getOwners().listSlots(ownName);
    }

    public List<String> listOtherNames() {
        transport.requestReload();
        return List.copyOf(fleet.clusters.keySet());
    }

    public void setUnconfirmed(boolean value) {
        isUnconfirmed = value;
    }

    /** Rereads the fleet file on the calling thread. */
    public synchronized void reloadFile() {
        fileReader.readIfModified().ifPresent(map -> fleet = createFleet(map, fleet.clusters));
    }

    /** Rereads the fleet file in the background, because a move can name a cluster that was added since. */
    public void onSlotsChanged() {
        transport.scheduleReload();
    }

    @Override
    public void close() {
        transport.close();
    }

    private void findOwner(int slot, IoLoop loop, Consumer<@Nullable FleetShard> callback, long heldMs) {
        SlotState state = getTable().entries().getEntry(slot).state();
        String owner = getOwners().findOwner(slot);
        boolean isUndecided = state == SlotState.SEALED || owner == null;
        if (isUndecided ? heldMs < MAX_SOURCE_HOLD_MS : state == SlotState.IMPORTING && heldMs < MAX_TARGET_HOLD_MS) {
            transport.requestReload();
            long delayMs = 1 + heldMs / 16;
            loop.scheduleOnce(() -> findOwner(slot, loop, callback, heldMs + delayMs), delayMs);
            return;
        }
        RemoteCluster remote = isUndecided ? null : fleet.clusters.get(owner);
        if (remote != null) {
            var _ = remote.findMaster().thenAcceptAsync(callback, loop);
        } else {
            loop.execute(() -> callback.accept(!isUndecided && ownName.equals(owner) ? createOwnShard() : null));
        }
    }

    private FleetShard createOwnShard() {
        NodeConfig config = statusSource.getConfig();
        ClusterView view = statusSource.getView();
        return new FleetShard(
                ownName,
                listOwnSlots(),
                config.nodes().stream().map(FleetNode::fromAddress).toList(),
                view.leader() == ClusterView.NO_NODE ? config.nodeId() : view.leader(),
                view.epoch(),
                view.unavailableNodeMask());
    }

    private SlotTable getTable() {
        return Objects.requireNonNullElse(tables.get(), SlotTable.UNINITIALIZED);
    }

    private SlotOwners getOwners() {
        SlotOwners current = owners;
        SlotTable table = getTable();
        FleetMap map = fleet.map;
        if (!current.isDerivedFrom(table, map)) {
            current = new SlotOwners(ownName, configuredRanges, table, map);
            owners = current;
        }
        return current;
    }

    private Stream<RemoteCluster> streamOtherOwners() {
        SlotOwners current = getOwners();
        return fleet.clusters.entrySet().stream()
                .filter(entry -> !current.listSlots(entry.getKey()).isEmpty())
                .map(Map.Entry::getValue);
    }

    private void dispatchReply(RoleDatagram reply) {
        fleet.clusters.values().stream()
                .filter(cluster -> cluster.isSenderOf(reply))
                .forEach(cluster -> cluster.onReply(reply));
    }

    private Fleet createFleet(FleetMap map, Map<String, RemoteCluster> knownClusters) {
        Map<String, RemoteCluster> clusters = new HashMap<>();
        for (FleetCluster cluster : map.clusters()) {
            RemoteCluster known = knownClusters.get(cluster.name());
            if (known != null) {
                known.updateAddresses(cluster);
                clusters.put(cluster.name(), known);
            } else if (!cluster.name().equals(ownName)) {
                clusters.put(cluster.name(), new RemoteCluster((char) nextClusterIndex++, cluster, transport));
            }
        }
        return new Fleet(map, Map.copyOf(clusters));
    }
}
