package io.relaymem.mcp;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.databind.node.ArrayNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import io.relaymem.client.Memory;
import io.relaymem.client.MemoryJson;
import java.util.List;

/** Encodes the memories of one recall. They enter an agent's context, so those beyond a budget are abbreviated. */
final class RecallEncoder {
    private static final int MAX_COMPLETE_BYTES = 40_000;
    private static final int MAX_ABBREVIATED_CODE_POINTS = 100;
    private static final double SCORE_SCALE = 1e7;

    private final ArrayNode memories = MemoryTools.JSON.createArrayNode();
    private int completeBytes;
    private int abbreviatedCount;

    void addListedMemory(Memory listed) {
        addMemory(listed, encodeMemory(listed));
    }

    void addMatch(MemorySearch.Match match) {
        ObjectNode encoded = encodeMemory(match.memory());
        match.similarity()
                .ifPresentOrElse(
                        similarity -> encoded.put("score", Math.round(similarity * SCORE_SCALE) / SCORE_SCALE),
                        () -> encoded.put("match", "words").remove("score"));
        addMemory(match.memory(), encoded);
    }

    private static ObjectNode encodeMemory(Memory recalled) {
        return MemoryJson.encodeMemory(recalled)
                .putPOJO("tags", EmbeddingTags.removeReservedTags(recalled.tags()))
                .without("vector");
    }

    /** The first memory is always complete, so that a recall with a limit of 1 can return any. */
    private void addMemory(Memory recalled, ObjectNode encoded) {
        int encodedBytes = encoded.toString().getBytes(UTF_8).length;
        if (memories.isEmpty() || completeBytes + encodedBytes <= MAX_COMPLETE_BYTES) {
            completeBytes += encodedBytes;
        } else {
            int[] prefix = recalled.text()
                    .codePoints()
                    .limit(MAX_ABBREVIATED_CODE_POINTS)
                    .toArray();
            encoded.retain("id", "score", "match")
                    .put("text", new String(prefix, 0, prefix.length))
                    .put("abbreviated", true);
            abbreviatedCount++;
        }
        memories.add(encoded);
    }

    ArrayNode getMemories() {
        return memories;
    }

    List<String> listWarnings() {
        return abbreviatedCount == 0
                ? List.of()
                : List.of("Memories abbreviated to bound the result's size: " + abbreviatedCount
                        + ". To read one, recall with the filter {\"id\":ID}.");
    }
}
