package io.relaymem.client.core;

import io.relaymem.client.core.ClusterLayout.SlotRange;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Predicate;

/** Decides whether a node belongs to a client's cluster or fleet, since an address can pass to another. Thread-safe. */
public final class KnownClusters {
    private final Map<List<SlotRange>, String> clusterIdsBySlots = new HashMap<>();
    private final Map<List<SlotRange>, List<String>> addressesBySlots = new HashMap<>();
    private final Predicate<String> acceptsClusterId;

    public KnownClusters() {
        this(_ -> true);
    }

    /** {@code acceptsClusterId} is a further condition for each id that is new to the client. */
    public KnownClusters(Predicate<String> acceptsClusterId) {
        this.acceptsClusterId = acceptsClusterId;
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
     * its nodes at the known addresses: that is a restored cluster, or the first contact with a cluster of the fleet.
     */
    synchronized boolean admitCluster(ClusterIdentity identity) {
        List<String> knownAddresses = addressesBySlots.getOrDefault(identity.slots(), List.of());
        long knownCount =
                identity.addresses().stream().filter(knownAddresses::contains).count();
        boolean isAdmitted = identity.clusterId().equals(clusterIdsBySlots.get(identity.slots()))
                || ((addressesBySlots.isEmpty()
                                || 2 * knownCount > identity.addresses().size())
                        && acceptsClusterId.test(identity.clusterId()));
        if (isAdmitted) {
            clusterIdsBySlots.put(identity.slots(), identity.clusterId());
        }
        return isAdmitted;
    }
}
