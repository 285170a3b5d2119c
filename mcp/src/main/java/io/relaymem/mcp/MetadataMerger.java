package io.relaymem.mcp;

import com.fasterxml.jackson.core.JsonProcessingException;
import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ArrayNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import java.io.UncheckedIOException;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Adds the metadata of a repeated fact to the stored metadata. */
final class MetadataMerger {
    private MetadataMerger() {}

    /** Objects gain keys and arrays gain elements. Any other given value wins, and a warning quotes the stored one. */
    static String mergeMetadata(@Nullable String stored, ObjectNode given, Consumer<String> warnings) {
        if (stored == null) {
            return given.toString();
        }
        ObjectNode original = parseObject(stored);
        ObjectNode merged = original.deepCopy();
        // Parsing both sides gives equal numbers the same node type.
        mergeObject(merged, parseObject(given.toString()), "metadata", warnings);
        return merged.equals(original) ? stored : merged.toString();
    }

    private static void mergeObject(ObjectNode target, ObjectNode given, String path, Consumer<String> warnings) {
        given.forEachEntry((key, value) -> {
            JsonNode previous = target.get(key);
            if (previous instanceof ObjectNode previousObject && value instanceof ObjectNode object) {
                mergeObject(previousObject, object, path + "/" + key, warnings);
            } else if (previous instanceof ArrayNode array && value.isArray()) {
                List<JsonNode> elements = array.valueStream().toList();
                array.addAll(value.valueStream()
                        .filter(element -> !elements.contains(element))
                        .toList());
            } else if (!value.equals(previous)) {
                target.set(key, value);
                if (previous != null) {
                    warnings.accept("The previous value of " + path + "/" + key + " was " + previous + ".");
                }
            }
        });
    }

    private static ObjectNode parseObject(String json) {
        try {
            return MemoryTools.JSON.readValue(json, ObjectNode.class);
        } catch (JsonProcessingException e) {
            throw new UncheckedIOException(e);
        }
    }
}
