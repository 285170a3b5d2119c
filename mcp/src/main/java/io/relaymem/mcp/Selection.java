package io.relaymem.mcp;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ArrayNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import io.relaymem.api.Limits;
import io.relaymem.client.Query;
import java.util.List;
import java.util.stream.Stream;

/** The memories that a call of {@code recall} may return: those that have all {@code tags} and satisfy {@code filter}. */
record Selection(List<String> tags, ObjectNode filter) {
    Query restrictQuery(Query query) {
        Query tagged = query.withTags(tags.toArray(String[]::new));
        return filter.isEmpty() ? tagged : tagged.withFilter(filter.toString());
    }

    Selection requireTag(String tag) {
        return new Selection(Stream.concat(tags.stream(), Stream.of(tag)).toList(), filter);
    }

    /** A selected memory must have been updated at {@code timeMs}, so that this narrows any bound of the filter. */
    Selection requireUpdateSince(long timeMs) {
        ObjectNode copy = filter.deepCopy();
        copy.withObjectProperty("updated_at_ms").put("gte", timeMs);
        return new Selection(tags, copy);
    }

    /** It has no effect if the filter excludes the maximum number of tags already, or is one that the cluster refuses. */
    Selection excludeTag(String tag) {
        JsonNode condition = filter.path("tags");
        if ((filter.hasNonNull("tags") && !condition.isObject())
                || (condition.hasNonNull("none") && !condition.path("none").isArray())) {
            return this;
        }
        ObjectNode copy = filter.deepCopy();
        ArrayNode excludedTags = copy.withArray("/tags/none");
        if (excludedTags.size() < Limits.MAX_TAG_COUNT) {
            excludedTags.add(tag);
        }
        return new Selection(tags, copy);
    }
}
