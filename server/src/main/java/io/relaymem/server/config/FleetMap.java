package io.relaymem.server.config;

import io.relaymem.api.HashSlots;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * The content of a fleet file: independent clusters, of which exactly one owns each hash slot.
 *
 * @param version the file format; a file without one has version 1
 */
public record FleetMap(@Nullable Integer version, List<FleetCluster> clusters) {
    private static final int VERSION = 1;

    public FleetMap {
        if (version != null && version != VERSION) {
            throw new ConfigException("version must be %d, got %d".formatted(VERSION, version));
        }
        ConfigChecks.requireValue("clusters", clusters);
        clusters = List.copyOf(clusters);
        requireUniqueNamesAndAddresses(clusters);
        requireOneOwnerPerSlot(clusters);
    }

    public static FleetMap of(List<FleetCluster> clusters) {
        return new FleetMap(VERSION, clusters);
    }

    /** Reads {@code file}, or throws a {@link ConfigException} that names the key or line at fault. */
    public static FleetMap readFile(Path file) {
        return RecordFiles.readRecord(file, FleetMap.class, _ -> {});
    }

    public Optional<FleetCluster> findCluster(String name) {
        return clusters.stream().filter(cluster -> cluster.name().equals(name)).findFirst();
    }

    /** Returns, for each slot, the index of its owner in {@code clusters}. */
    public short[] buildSlotTable() {
        short[] clusterIndexBySlot = new short[HashSlots.SLOT_COUNT];
        for (short index = 0; index < clusters.size(); index++) {
            for (SlotRange range : clusters.get(index).slots()) {
                Arrays.fill(clusterIndexBySlot, range.first(), range.last() + 1, index);
            }
        }
        return clusterIndexBySlot;
    }

    private static void requireUniqueNamesAndAddresses(List<FleetCluster> clusters) {
        Set<String> names = new HashSet<>();
        Map<String, String> nodeNamesByAddress = new HashMap<>();
        for (FleetCluster cluster : clusters) {
            if (!names.add(cluster.name())) {
                throw new ConfigException("two clusters have the name \"" + cluster.name() + "\"");
            }
            for (FleetNode node : cluster.nodes()) {
                String nodeName = "node " + node.id() + " of " + cluster.name();
                for (int port : List.of(node.respPort(), node.httpPort(), node.peerPort())) {
                    String address = node.host() + ":" + port;
                    String previous = nodeNamesByAddress.put(address, nodeName);
                    if (previous != null) {
                        throw new ConfigException(previous + " and " + nodeName + " both use " + address);
                    }
                }
            }
        }
    }

    private static void requireOneOwnerPerSlot(List<FleetCluster> clusters) {
        List<Map.Entry<SlotRange, String>> ranges = clusters.stream()
                .flatMap(cluster -> cluster.slots().stream().map(range -> Map.entry(range, cluster.name())))
                .sorted(Comparator.comparingInt(entry -> entry.getKey().first()))
                .toList();
        int nextSlot = 0;
        String previousOwner = "";
        for (Map.Entry<SlotRange, String> entry : ranges) {
            SlotRange range = entry.getKey();
            if (range.first() > nextSlot) {
                break;
            }
            if (range.first() < nextSlot) {
                throw new ConfigException(
                        "slots: %s and %s both own slot %d".formatted(previousOwner, entry.getValue(), range.first()));
            }
            nextSlot = range.last() + 1;
            previousOwner = entry.getValue();
        }
        if (nextSlot < HashSlots.SLOT_COUNT) {
            throw new ConfigException("slots: no cluster owns slot " + nextSlot);
        }
    }
}
