package io.relaymem.cluster.move;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.JsonNodeFactory;
import com.fasterxml.jackson.databind.node.ObjectNode;
import io.relaymem.cluster.fleet.ClusterAdmin;
import io.relaymem.config.SlotRange;
import java.util.BitSet;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;

/** One cluster's reply to {@code GET /v1/slots}. Its log, not the fleet file, is the authority on its slots. */
public record SlotReport(JsonNode json) {
    public static SlotReport fetchReport(ClusterAdmin cluster) {
        return new SlotReport(cluster.fetchJson("/v1/slots"));
    }

    public String getClusterName() {
        return json.path("cluster").asText();
    }

    public BitSet getOwnedSlots() {
        return SlotRange.toBitSet(
                streamRanges("owned").map(SlotReport::parseRange).toList());
    }

    public ObjectNode toRow() {
        return JsonNodeFactory.instance
                .objectNode()
                .put("name", getClusterName())
                .put("slot_count", getOwnedSlots().cardinality())
                .put(
                        "bytes",
                        streamRanges("owned")
                                .mapToLong(range -> range.path("bytes").asLong())
                                .sum())
                .put("slots", SlotRange.formatSlots(SlotRange.fromBitSet(getOwnedSlots())))
                .put("move", describeOutgoingMove().orElse(null));
    }

    /** Returns the owned ranges, as {@code POST /v1/slots/owners} takes them. */
    List<ObjectNode> listOwnerHints() {
        return streamRanges("owned")
                .map(range ->
                        range.<ObjectNode>deepCopy().retain("slots", "version").put("owner", getClusterName()))
                .toList();
    }

    /** Describes the move that this cluster is the source of, until its slots are erased here, or the check that precedes any move after a restore. */
    public Optional<String> describeOutgoingMove() {
        if (json.path("unconfirmed").asBoolean()) {
            return Optional.of("restored, and asking the other clusters who owns its slots"
                    + (json.hasNonNull("problem") ? "; " + json.get("problem").asText() : ""));
        }
        JsonNode move = json.path("outgoing");
        if (!move.isObject()) {
            return streamRanges("purging").findAny().map(_ -> "erasing moved slots");
        }
        String slots = SlotRange.formatSlots(
                move.path("slots").valueStream().map(SlotReport::parseBounds).toList());
        return Optional.of("%s to %s: %s, %d of %d MiB%s"
                .formatted(
                        slots,
                        move.path("to").asText(),
                        move.path("phase").asText(),
                        Math.min(
                                        move.path("copied_bytes").asLong(),
                                        move.path("total_bytes").asLong())
                                >> 20,
                        move.path("total_bytes").asLong() >> 20,
                        move.hasNonNull("problem") ? "; " + move.get("problem").asText() : ""));
    }

    /** Returns the target that must answer before this cluster's sealed slots are served again. */
    Optional<String> findTargetOfSeal() {
        return streamRanges("sealed").findAny().map(_ -> json.at("/outgoing/to").asText());
    }

    /** Returns the clusters from which this one has begun to copy slots. */
    List<String> listSourceNames() {
        return json.path("incoming").findValuesAsText("from");
    }

    /** Returns the ranges that this cluster does not own, but whose {@code owner} at their {@code version} it knows. */
    Stream<JsonNode> streamForeignRanges() {
        return json.path("ranges")
                .valueStream()
                .filter(range -> range.hasNonNull("owner")
                        && !range.path("state").asText().equals("owned"));
    }

    String getLastFailure() {
        return json.path("last_failure").asText("it was aborted");
    }

    private Stream<JsonNode> streamRanges(String state) {
        return json.path("ranges")
                .valueStream()
                .filter(range -> range.path("state").asText().equals(state));
    }

    static SlotRange parseRange(JsonNode range) {
        return parseBounds(range.path("slots"));
    }

    private static SlotRange parseBounds(JsonNode bounds) {
        return new SlotRange(bounds.path(0).asInt(), bounds.path(1).asInt());
    }
}
