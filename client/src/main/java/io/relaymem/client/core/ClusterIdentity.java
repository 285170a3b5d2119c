package io.relaymem.client.core;

import io.relaymem.client.core.ClusterLayout.SlotRange;
import java.util.List;
import java.util.Optional;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Stream;

/**
 * What a node states about its own cluster in {@code CLUSTER INFO}.
 *
 * @param lineage {@code clusterId}, and the id of the cluster whose backup the node restored, if any
 */
record ClusterIdentity(
        String clusterId, List<SlotRange> slots, List<String> addresses, List<String> lineage, Zones zones) {
    private static final Pattern FIELDS =
            Pattern.compile("relaymem_cluster_id:(\\S+)\r\nrelaymem_slots:(\\S*)\r\nrelaymem_addresses:(\\S+)"
                    + "(?:\r\nrelaymem_restored_from:(\\S+))?");

    /** Returns nothing for a node of a release without these fields. */
    static Optional<ClusterIdentity> parseIdentity(String clusterInfo) {
        Matcher fields = FIELDS.matcher(clusterInfo);
        if (!fields.find()) {
            return Optional.empty();
        }
        List<String> addresses = Stream.of(fields.group(3).split(","))
                .map(Addresses::parseWithoutLookup)
                .map(Addresses::formatAddress)
                .toList();
        return Optional.of(new ClusterIdentity(
                fields.group(1),
                Discovery.parseSlotRanges(fields.group(2)),
                addresses,
                Stream.concat(Stream.of(fields.group(1)), Stream.ofNullable(fields.group(4)))
                        .toList(),
                Zones.parseZones(clusterInfo, addresses)));
    }
}
