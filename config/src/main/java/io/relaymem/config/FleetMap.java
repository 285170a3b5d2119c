package io.relaymem.config;

import io.relaymem.api.HashSlots;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.function.UnaryOperator;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The content of a fleet file: independent clusters, of which exactly one owns each hash slot.
 *
 * @param version the file format; a file without one has version 1. From version 2, slots may have moved, and a cluster may have none.
 */
public record FleetMap(@Nullable Integer version, List<FleetCluster> clusters) {
    private static final int VERSION = 1;
    private static final int MOVABLE_VERSION = 2;

    public FleetMap {
        if (version != null && version != VERSION && version != MOVABLE_VERSION) {
            throw new ConfigException("version must be %d or %d, got %d".formatted(VERSION, MOVABLE_VERSION, version));
        }
        ConfigChecks.requireValue("clusters", clusters);
        clusters = List.copyOf(clusters);
        if (!Objects.equals(version, MOVABLE_VERSION)
                && clusters.stream().anyMatch(cluster -> cluster.slots().isEmpty())) {
            throw new ConfigException("slots must have at least one range");
        }
        requireUniqueNamesAndAddresses(clusters);
        requireOneOwnerPerSlot(clusters);
    }

    public static FleetMap of(List<FleetCluster> clusters) {
        return new FleetMap(VERSION, clusters);
    }

    public static FleetMap ofMovableSlots(List<FleetCluster> clusters) {
        return new FleetMap(MOVABLE_VERSION, clusters);
    }

    /** Reads {@code file}, or throws a {@link ConfigException} that names the key or line at fault. */
    public static FleetMap readFile(Path file) {
        return RecordFiles.readRecord(file, FleetMap.class, _ -> {});
    }

    public Optional<FleetCluster> findCluster(String name) {
        return clusters.stream().filter(cluster -> cluster.name().equals(name)).findFirst();
    }

    /** Returns whether the slots may differ from those with which the clusters were created. */
    public boolean hasMovableSlots() {
        return Objects.equals(version, MOVABLE_VERSION);
    }

    /** Returns this map in the format that release 1da26b19 refuses. */
    public FleetMap withMovableSlots() {
        return new FleetMap(MOVABLE_VERSION, clusters);
    }

    public FleetMap withClusters(List<FleetCluster> newClusters) {
        return new FleetMap(Objects.requireNonNullElse(version, VERSION), newClusters);
    }

    public FleetMap withAddedCluster(FleetCluster cluster) {
        return new FleetMap(
                MOVABLE_VERSION,
                Stream.concat(clusters.stream(), Stream.of(cluster)).toList());
    }

    /** Returns this map with the nodes of the cluster {@code name} changed, if it has one. */
    public FleetMap withNodes(String name, UnaryOperator<List<FleetNode>> change) {
        return withClusters(clusters.stream()
                .map(cluster -> cluster.name().equals(name)
                        ? new FleetCluster(name, cluster.slots(), change.apply(cluster.nodes()))
                        : cluster)
                .toList());
    }

    public FleetMap withMovedSlots(List<SlotRange> ranges, String targetName) {
        BitSet movedSlots = SlotRange.toBitSet(ranges);
        List<FleetCluster> updated = new ArrayList<>();
        for (FleetCluster cluster : clusters) {
            BitSet slots = SlotRange.toBitSet(cluster.slots());
            if (cluster.name().equals(targetName)) {
                slots.or(movedSlots);
            } else {
                slots.andNot(movedSlots);
            }
            updated.add(new FleetCluster(cluster.name(), SlotRange.fromBitSet(slots), cluster.nodes()));
        }
        return new FleetMap(MOVABLE_VERSION, updated);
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
            for (FleetNode node : cluster.listMembers()) {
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
