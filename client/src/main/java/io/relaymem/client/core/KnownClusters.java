package io.relaymem.client.core;

import io.relaymem.api.HashSlots;
import io.relaymem.client.core.ClusterLayout.SlotRange;
import java.util.BitSet;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.SequencedMap;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** Decides whether a node belongs to a client's cluster or fleet, since an address can pass to another. Thread-safe. */
public final class KnownClusters {
    private static final int MAX_UNLISTED_COUNT = 1_024;

    /** What the latest layout that listed a cluster stated, and what its admitted nodes did. */
    private static final class Cluster {
        List<String> addresses = List.of();
        List<SlotRange> slots = List.of();

        @Nullable
        String clusterId;

        /** The admitted ids and the sources of their backups. Only a restore adds any. */
        final Set<String> lineage = new HashSet<>();

        boolean hasMajorityOf(List<String> otherAddresses) {
            return 2 * otherAddresses.stream().filter(addresses::contains).count() > otherAddresses.size();
        }

        /** Slots may have moved since the layout was read, but a cluster that was created anew claims all of them. */
        boolean mayOwn(List<SlotRange> ranges) {
            BitSet claimed = SlotRange.toBitSet(ranges);
            BitSet listed = SlotRange.toBitSet(slots);
            return claimed.cardinality() == HashSlots.SLOT_COUNT ? claimed.equals(listed) : claimed.intersects(listed);
        }

        void recordIdentity(ClusterIdentity identity) {
            clusterId = identity.clusterId();
            lineage.addAll(identity.lineage());
        }
    }

    /** The most recently listed first. A cluster without slots is not listed, and may get slots again. */
    private final SequencedMap<String, Cluster> clustersByKey = new LinkedHashMap<>();

    private final Predicate<String> acceptsClusterId;
    private volatile Zones zones = Zones.NONE;

    public KnownClusters() {
        this(_ -> true);
    }

    /** {@code acceptsClusterId} is a further condition for each id that is new to the client. */
    public KnownClusters(Predicate<String> acceptsClusterId) {
        this.acceptsClusterId = acceptsClusterId;
    }

    /** Returns what the admitted nodes have stated. */
    Zones getZones() {
        return zones;
    }

    /** Requires that {@code layouts} is the reply of an admitted node, which has stated {@code source}. */
    synchronized void recordLayout(List<ClusterLayout> layouts, @Nullable ClusterIdentity source) {
        boolean isFirst = clustersByKey.isEmpty();
        Set<String> keys = layouts.stream().map(ClusterLayout::key).collect(Collectors.toSet());
        for (ClusterLayout layout : layouts) {
            List<String> addresses =
                    layout.nodes().stream().map(Addresses::formatAddress).toList();
            // A cluster that is restored, or that joins a fleet, may get another key.
            Cluster cluster = clustersByKey.remove(
                    clustersByKey.containsKey(layout.key())
                            ? layout.key()
                            : findKey(other -> other.hasMajorityOf(addresses) && other.slots.equals(layout.slots()))
                                    .filter(key -> !keys.contains(key))
                                    .orElse(layout.key()));
            cluster = cluster == null ? new Cluster() : cluster;
            cluster.addresses = addresses;
            cluster.slots = layout.slots();
            clustersByKey.putFirst(layout.key(), cluster);
            if (isFirst && source != null && cluster.mayOwn(source.slots())) {
                cluster.recordIdentity(source);
            }
        }
        while (clustersByKey.size() > layouts.size() + MAX_UNLISTED_COUNT) {
            clustersByKey.pollLastEntry();
        }
    }

    private Optional<String> findKey(Predicate<Cluster> condition) {
        return clustersByKey.entrySet().stream()
                .filter(entry -> condition.test(entry.getValue()))
                .map(Map.Entry::getKey)
                .findFirst();
    }

    /** Admits any cluster before the first layout, and then those that {@link #admitCluster} admits. */
    synchronized boolean admitSource(ClusterIdentity identity) {
        if (!clustersByKey.isEmpty()) {
            return admitCluster(identity).isPresent();
        }
        boolean isAdmitted = acceptsClusterId.test(identity.clusterId());
        if (isAdmitted) {
            zones = zones.mergeZones(identity.zones());
        }
        return isAdmitted;
    }

    /**
     * Returns the key of the cluster with the id of {@code identity}, if that is admitted. A new id needs a majority of its
     * nodes at the addresses of a known cluster, and that cluster's slots. Except at the first contact with a cluster of
     * the fleet, a restore must also relate it to the known one.
     */
    synchronized Optional<String> admitCluster(ClusterIdentity identity) {
        Optional<String> key = findKey(cluster -> identity.clusterId().equals(cluster.clusterId))
                .or(() -> findKey(cluster -> cluster.hasMajorityOf(identity.addresses()))
                        .filter(candidate -> admitsNewId(clustersByKey.get(candidate), identity)));
        key.map(clustersByKey::get).ifPresent(cluster -> {
            cluster.recordIdentity(identity);
            zones = zones.mergeZones(identity.zones());
        });
        return key;
    }

    private boolean admitsNewId(@Nullable Cluster cluster, ClusterIdentity identity) {
        return cluster != null
                && cluster.mayOwn(identity.slots())
                && (cluster.lineage.isEmpty() || identity.lineage().stream().anyMatch(cluster.lineage::contains))
                && acceptsClusterId.test(identity.clusterId());
    }
}
