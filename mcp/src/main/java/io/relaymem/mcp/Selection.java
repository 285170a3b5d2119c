package io.relaymem.mcp;

import com.fasterxml.jackson.databind.node.ObjectNode;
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
}
