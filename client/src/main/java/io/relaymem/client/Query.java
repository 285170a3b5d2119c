package io.relaymem.client;

import io.relaymem.api.Limits;
import io.relaymem.api.RecallRequest;
import io.relaymem.api.filter.Filter;
import io.relaymem.api.parse.JsonRequestParser;
import io.relaymem.api.parse.Utf8;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** A builder for one recall. The client copies its state when the recall is submitted. */
public final class Query {
    /** The recall to build. */
    private enum Kind {
        GET,
        LIST,
        SEARCH
    }

    private final Kind kind;
    private final byte[] id;
    private final float[] vector;
    private List<byte[]> tags = List.of();
    private @Nullable Filter filter;
    private int limit = Limits.DEFAULT_RESULT_COUNT;
    private byte @Nullable [] cursor;
    private double minScore = Double.NEGATIVE_INFINITY;
    private long minIndex = RecallRequest.LINEARIZABLE;
    private boolean allFields;

    private Query(Kind kind, String id, float... vector) {
        this.kind = kind;
        this.id = Utf8.encodeText("id", id);
        this.vector = vector.clone();
    }

    public static Query get(String id) {
        return new Query(Kind.GET, id);
    }

    /** Recalls memories in descending order of version. */
    public static Query list() {
        return new Query(Kind.LIST, "");
    }

    /** Recalls the memories with the highest cosine similarity to {@code vector}. */
    public static Query search(float... vector) {
        return new Query(Kind.SEARCH, "", vector);
    }

    /** Restricts a list or search to the memories that have all {@code tags}. */
    public Query withTags(String... tags) {
        requireApplicable("tags", kind != Kind.GET);
        this.tags = Arguments.encodeTags(tags);
        return this;
    }

    /** Restricts a list or search to the memories that satisfy {@code filter} as it is now. */
    public Query withFilter(MemoryFilter filter) {
        return withFilter(filter.toJson());
    }

    /** Sets the filter from its JSON form. */
    public Query withFilter(String json) {
        requireApplicable("filter", kind != Kind.GET);
        filter = JsonRequestParser.parseFilter(Utf8.encodeText("filter", json));
        return this;
    }

    public Query withLimit(int limit) {
        requireApplicable("limit", kind != Kind.GET);
        this.limit = limit;
        return this;
    }

    /** Continues a list after the page that returned {@code cursor}; null selects the first page. */
    public Query withCursor(@Nullable String cursor) {
        requireApplicable("cursor", kind == Kind.LIST);
        this.cursor = cursor == null ? null : Utf8.encodeText("cursor", cursor);
        return this;
    }

    public Query withMinScore(double minScore) {
        requireApplicable("minScore", kind == Kind.SEARCH);
        this.minScore = minScore;
        return this;
    }

    /** Accepts any state at least as new as the log index {@code minIndex}, instead of a linearizable answer. */
    public Query withMinIndex(long minIndex) {
        this.minIndex = minIndex;
        return this;
    }

    /** Also returns each memory's vector and timestamps. */
    public Query withAllFields() {
        allFields = true;
        return this;
    }

    private void requireApplicable(String option, boolean applicable) {
        Arguments.requireValid(applicable, option + " does not apply to " + kind);
    }

    RecallRequest toRequest(byte[] namespace) {
        return switch (kind) {
            case GET -> new RecallRequest.Get(namespace, id, minIndex, allFields);
            case LIST -> new RecallRequest.ListByTags(namespace, tags, filter, limit, cursor, minIndex, allFields);
            case SEARCH ->
                new RecallRequest.Search(namespace, vector, limit, tags, filter, minScore, minIndex, allFields);
        };
    }

    RecallRequest toCountRequest(byte[] namespace) {
        Arguments.requireValid(kind == Kind.LIST && cursor == null, "query must be a list without a cursor");
        return new RecallRequest.Count(namespace, tags, filter, minIndex);
    }
}
