package io.relaymem.verification.history;

import com.fasterxml.jackson.annotation.JsonSubTypes;
import com.fasterxml.jackson.annotation.JsonTypeInfo;
import org.jspecify.annotations.Nullable;

/** What a recall selects. */
@JsonTypeInfo(use = JsonTypeInfo.Id.NAME, property = "type")
@JsonSubTypes({
    @JsonSubTypes.Type(value = Query.ById.class, name = "get"),
    @JsonSubTypes.Type(value = Query.ByTags.class, name = "list"),
    @JsonSubTypes.Type(value = Query.ByVector.class, name = "search")
})
public sealed interface Query {
    /** Returns the maximum number of memories in the result. */
    int limit();

    /** A get. */
    record ById(String id) implements Query {
        @Override
        public int limit() {
            return 1;
        }
    }

    /** One page of a list. */
    record ByTags(int tagMask, int limit, @Nullable PageEnd after) implements Query {}

    /** A search. */
    record ByVector(
            int vectorSeed,
            int tagMask,
            int limit,
            @Nullable Double minScore) implements Query {}

    /** The opaque cursor of the previous page, and the version and id of that page's last memory. */
    record PageEnd(String cursor, long version, String id) {}
}
