package io.relaymem.cluster.move;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.JsonNodeFactory;
import io.relaymem.admin.ClusterException;
import io.relaymem.api.HashSlots;
import io.relaymem.cluster.fleet.ClusterAdmin;
import io.relaymem.config.SlotRange;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.concurrent.atomic.LongAccumulator;
import org.jspecify.annotations.Nullable;

/** The bytes of each hash slot of a fleet, its requests in the last minute, and the clusters that could take it. */
public final class FleetLoad {
    /** The age of the oldest request that a node reports. */
    private static final long MAX_COUNT_AGE_MS = 65_000;

    /**
     * One cluster.
     *
     * @param usedBytes what counts towards its {@code maxMemoryBytes}: its slots' bytes, their overhead and request ids
     */
    public record Member(String name, BitSet slots, long usedBytes, long maxMemoryBytes) {}

    private final List<Member> members;
    private final long[] bytesBySlot;
    private final long[] requestsBySlot;

    FleetLoad(List<Member> members, long[] bytesBySlot, long[] requestsBySlot) {
        this.members = members;
        this.bytesBySlot = bytesBySlot;
        this.requestsBySlot = requestsBySlot;
    }

    /**
     * Asks every serving node. The requests of a slot that has just moved are known to both of its clusters. A restart loses a node's
     * counts, so those of all nodes cover only the time since the last one.
     */
    public static FleetLoad measureLoad(List<ClusterAdmin> clusters) {
        LongAccumulator lowestUptimeMs = new LongAccumulator(Math::min, Long.MAX_VALUE);
        FleetLoad load = measureLoad(clusters, null, lowestUptimeMs);
        return lowestUptimeMs.get() > MAX_COUNT_AGE_MS
                ? load
                : measureLoad(clusters, lowestUptimeMs.get(), lowestUptimeMs);
    }

    private static FleetLoad measureLoad(
            List<ClusterAdmin> clusters, @Nullable Long maxAgeMs, LongAccumulator lowestUptimeMs) {
        long[] bytesBySlot = new long[HashSlots.SLOT_COUNT];
        long[] requestsBySlot = new long[HashSlots.SLOT_COUNT];
        List<Member> members = ClusterAdmin.mapClusters(clusters, cluster -> {
            BitSet slots = SlotReport.fetchReport(cluster).getOwnedSlots();
            List<JsonNode> replies = cluster.postToServingNodes(
                    "/v1/usage/slots",
                    JsonNodeFactory.instance
                            .objectNode()
                            .put("max_age_ms", maxAgeMs)
                            .removeNulls());
            if (!slots.isEmpty()) {
                replies.forEach(reply ->
                        lowestUptimeMs.accumulate(reply.path("uptime_ms").asLong()));
            }
            synchronized (requestsBySlot) {
                slots.stream()
                        .forEach(slot -> bytesBySlot[slot] =
                                replies.getFirst().path("bytes").path(slot).asLong());
                for (JsonNode reply : replies) {
                    Arrays.setAll(
                            requestsBySlot,
                            slot -> requestsBySlot[slot]
                                    + reply.path("requests").path(slot).asLong());
                }
            }
            JsonNode memory = cluster.fetchJson("/v1/status").path("memory");
            return new Member(
                    cluster.getName(),
                    slots,
                    memory.path("logical_bytes").asLong(),
                    memory.path("max_bytes").asLong());
        });
        return new FleetLoad(members, bytesBySlot, requestsBySlot);
    }

    public List<Member> listMembers() {
        return members;
    }

    public long sumBytes(BitSet slots) {
        return slots.stream().mapToLong(this::getBytes).sum();
    }

    public long sumRequests(BitSet slots) {
        return slots.stream().mapToLong(this::getRequests).sum();
    }

    long getBytes(int slot) {
        return bytesBySlot[slot];
    }

    long getRequests(int slot) {
        return requestsBySlot[slot];
    }

    /** Returns the moves that give {@code slots} to {@code targetName}, one for each of their other owners. */
    public List<PlannedMove> planMove(BitSet slots, String targetName) {
        BitSet missingSlots = (BitSet) slots.clone();
        List<PlannedMove> moves = new ArrayList<>();
        for (Member member : members) {
            missingSlots.andNot(member.slots);
            BitSet ownSlots = (BitSet) slots.clone();
            ownSlots.and(member.slots);
            if (!ownSlots.isEmpty() && !member.name.equals(targetName)) {
                moves.add(PlannedMove.of(member.name, targetName, ownSlots, this));
            }
        }
        if (!missingSlots.isEmpty()) {
            throw new ClusterException("none of the selected clusters owns the slots "
                    + SlotRange.formatSlots(SlotRange.fromBitSet(missingSlots)));
        }
        return moves;
    }
}
