package io.relaymem.client.core;

import io.relaymem.client.core.ClusterLayout.SlotRange;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Predicate;

/** Decides whether a node belongs to a client's cluster or fleet, since an address can pass to another. Thread-safe. */
public final class KnownClusters {
    private final Map<List<SlotRange>, String> clusterIdsBySlots = new HashMap<>();
    private final Map<List<SlotRange>, List<String>> addressesBySlots = new HashMap<>();

    /** The ids of the admitted clusters and of the sources of their backups. Only a restore adds any. */
    private final Map<List<SlotRange>, Set<String>> lineageBySlots = new HashMap<>();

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

    /** Requires that {@code clusters} is the reply of an admitted node. */
    synchronized void recordLayout(List<ClusterLayout> clusters) {
        for (ClusterLayout cluster : clusters) {
            addressesBySlots.put(
                    cluster.slots(),
                    cluster.nodes().stream().map(Addresses::formatAddress).toList());
        }
    }

    /**
     * Admits any cluster before the first layout, and then the known id of the same slots. A new id needs a majority of
     * its nodes at the known addresses. Except at the first contact with a cluster of the fleet, a restore must also
     * relate it to the known one.
     */
    synchronized boolean admitCluster(ClusterIdentity identity) {
        List<String> knownAddresses = addressesBySlots.getOrDefault(identity.slots(), List.of());
        long knownCount =
                identity.addresses().stream().filter(knownAddresses::contains).count();
        Set<String> lineage = lineageBySlots.getOrDefault(identity.slots(), Set.of());
        boolean isRelated = lineage.isEmpty() || identity.lineage().stream().anyMatch(lineage::contains);
        boolean isAdmitted = identity.clusterId().equals(clusterIdsBySlots.get(identity.slots()))
                || ((addressesBySlots.isEmpty()
                                || (isRelated
                                        && 2 * knownCount > identity.addresses().size()))
                        && acceptsClusterId.test(identity.clusterId()));
        if (isAdmitted) {
            zones = zones.mergeZones(identity.zones());
            clusterIdsBySlots.put(identity.slots(), identity.clusterId());
            lineageBySlots
                    .computeIfAbsent(identity.slots(), _ -> new HashSet<>())
                    .addAll(identity.lineage());
        }
        return isAdmitted;
    }
}
