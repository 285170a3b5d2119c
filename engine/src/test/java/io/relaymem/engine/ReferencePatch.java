package io.relaymem.engine;

import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.core.JsonToken;
import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import com.fasterxml.jackson.databind.node.ArrayNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import com.fasterxml.jackson.databind.util.RawValue;
import io.relaymem.api.Operation;
import java.io.IOException;
import java.io.UncheckedIOException;

/** The algorithm of RFC 7396 on a JSON tree whose numbers keep their text. */
final class ReferencePatch {
    private static final ObjectMapper JSON = new ObjectMapper();

    private ReferencePatch() {}

    static String computeMetadata(String stored, Operation.Update update) {
        if (update.metadata() == null) {
            return stored;
        }
        String given = Requests.toText(update.metadata());
        return update.isMetadataPatch()
                ? mergeNodes(stored.isEmpty() ? null : parseTree(stored), parseTree(given))
                        .toString()
                : given;
    }

    private static JsonNode mergeNodes(JsonNode target, JsonNode patch) {
        if (!patch.isObject()) {
            return patch;
        }
        ObjectNode result = target instanceof ObjectNode object ? object : JSON.createObjectNode();
        patch.forEachEntry((key, value) -> {
            if (value.isNull()) {
                result.remove(key);
            } else {
                result.set(key, mergeNodes(result.get(key), value));
            }
        });
        return result;
    }

    private static JsonNode parseTree(String json) {
        try (JsonParser parser = JSON.createParser(json)) {
            parser.nextToken();
            return readNode(parser);
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    private static JsonNode readNode(JsonParser parser) throws IOException {
        if (parser.isExpectedStartObjectToken()) {
            ObjectNode object = JSON.createObjectNode();
            for (String key; (key = parser.nextFieldName()) != null; ) {
                parser.nextToken();
                object.set(key, readNode(parser));
            }
            return object;
        }
        if (parser.isExpectedStartArrayToken()) {
            ArrayNode array = JSON.createArrayNode();
            while (parser.nextToken() != JsonToken.END_ARRAY) {
                array.add(readNode(parser));
            }
            return array;
        }
        return switch (parser.currentToken()) {
            case VALUE_NULL -> JSON.nullNode();
            case VALUE_STRING -> JSON.getNodeFactory().textNode(parser.getText());
            default -> JSON.getNodeFactory().rawValueNode(new RawValue(parser.getText()));
        };
    }
}
