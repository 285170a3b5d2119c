package io.relaymem.verification.history;

import com.fasterxml.jackson.annotation.JsonSubTypes;
import com.fasterxml.jackson.annotation.JsonTypeInfo;
import org.jspecify.annotations.Nullable;

/** What a recall selects. */
@JsonTypeInfo(use = JsonTypeInfo.Id.NAME, property = "type")
@JsonSubTypes({
    @JsonSubTypes.Type(value = Query.ById.class, name = "get"),
    @JsonSubTypes.Type(value = Query.ByTags.class, name = "list"),
    @JsonSubTypes.Type(value = Query.ByVector.class, name = "search"),
    @JsonSubTypes.Type(value = Query.ByText.class, name = "keywords"),
    @JsonSubTypes.Type(value = Query.Count.class, name = "count"),
    @JsonSubTypes.Type(value = Query.Namespaces.class, name = "namespaces")
})
public sealed interface Query {
    /** Returns the maximum number of memories or names in the result. */
    int limit();

    default @Nullable Filter filter() {
        return null;
    }

    /** A get. */
    record ById(String id) implements Query {
        @Override
        public int limit() {
            return 1;
        }
    }

    /** One page of a list. */
    record ByTags(
            int tagMask,
            int limit,
            @Nullable PageEnd after,
            @Nullable Filter filter) implements Query {
        public ByTags(int tagMask, int limit, @Nullable PageEnd after) {
            this(tagMask, limit, after, null);
        }
    }

    /** A search. */
    record ByVector(
            int vectorSeed,
            int tagMask,
            int limit,
            @Nullable Double minScore,
            @Nullable Filter filter) implements Query {}

    /** A keyword search for distinct words, which single spaces separate. */
    record ByText(
            String text, int tagMask, int limit, @Nullable Filter filter) implements Query {}

    /** A count. */
    record Count(int tagMask, @Nullable Filter filter) implements Query {
        @Override
        public int limit() {
            return 0;
        }
    }

    /** One page of the namespaces whose names start with the call's {@code namespace}. */
    record Namespaces(int limit, @Nullable String cursor) implements Query {}

    /** The previous page's opaque cursor, the indexes of the first and the previous page, and the last id returned. */
    record PageEnd(String cursor, long startIndex, long pageIndex, String id) {}
}
