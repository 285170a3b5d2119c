package io.relaymem.client;

import com.google.errorprone.annotations.CheckReturnValue;
import io.relaymem.api.Limits;
import io.relaymem.api.RecallRequest;
import io.relaymem.api.filter.Filter;
import io.relaymem.api.parse.JsonRequestParser;
import io.relaymem.api.parse.Utf8;
import java.nio.charset.StandardCharsets;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** One recall. It is immutable: each method that sets an option returns a copy. */
@CheckReturnValue
public final class Query {
    /** The recall to build. */
    private enum Kind {
        GET,
        LIST,
        LIST_BY_TIME,
        SEARCH
    }

    private final Kind kind;
    private final byte[] id;
    private final float[] vector;
    private byte @Nullable [] text;
    private List<byte[]> tags = List.of();
    private @Nullable Filter filter;
    private int limit = Limits.DEFAULT_RESULT_COUNT;
    private byte @Nullable [] cursor;
    private boolean exact = true;
    private double minScore = Double.NEGATIVE_INFINITY;
    private long minIndex = RecallRequest.LINEARIZABLE;
    private boolean allFields;
    private boolean duplicatesAllowed;

    private Query(Kind kind, String id, float... vector) {
        this.kind = kind;
        this.id = Utf8.encodeText("id", id);
        this.vector = vector.clone();
    }

    private Query(Query source) {
        kind = source.kind;
        id = source.id;
        vector = source.vector;
        text = source.text;
        tags = source.tags;
        filter = source.filter;
        limit = source.limit;
        cursor = source.cursor;
        minScore = source.minScore;
        exact = source.exact;
        minIndex = source.minIndex;
        allFields = source.allFields;
        duplicatesAllowed = source.duplicatesAllowed;
    }

    public static Query get(String id) {
        return new Query(Kind.GET, id);
    }

    /** Recalls memories in descending order of version. */
    public static Query list() {
        return new Query(Kind.LIST, "");
    }

    /** Recalls one page of memories in descending order of {@link Memory#updatedAt}, ties by id. */
    public static Query listByTime() {
        return new Query(Kind.LIST_BY_TIME, "");
    }

    /** Recalls the memories with the highest cosine similarity to {@code vector}. */
    public static Query search(float... vector) {
        return new Query(Kind.SEARCH, "", vector);
    }

    /** Recalls the memories with the highest BM25 scores for {@code text}. With a {@code vector}, it fuses both rankings. */
    public static Query search(String text, float... vector) {
        Query query = new Query(Kind.SEARCH, "", vector);
        query.text = Utf8.encodeText("query", text);
        return query;
    }

    /** Restricts a list or search to the memories that have all {@code tags}. */
    public Query withTags(String... tags) {
        requireApplicable("tags", kind != Kind.GET);
        Query copy = new Query(this);
        copy.tags = Arguments.encodeTags(tags);
        return copy;
    }

    /** Restricts a list or search to the memories that satisfy {@code filter}. */
    public Query withFilter(MemoryFilter filter) {
        return withFilter(filter.toJson());
    }

    /** Sets the filter from its JSON form. */
    public Query withFilter(String json) {
        requireApplicable("filter", kind != Kind.GET);
        Query copy = new Query(this);
        copy.filter = JsonRequestParser.parseFilter(Utf8.encodeText("filter", json));
        return copy;
    }

    public Query withLimit(int limit) {
        requireApplicable("limit", kind != Kind.GET);
        Query copy = new Query(this);
        copy.limit = limit;
        return copy;
    }

    /** Continues a list after the page that returned {@code cursor}; null selects the first page. */
    public Query withCursor(@Nullable String cursor) {
        requireApplicable("cursor", kind == Kind.LIST);
        Query copy = new Query(this);
        copy.cursor = cursor == null ? null : Utf8.encodeText("cursor", cursor);
        return copy;
    }

    /** Lets a list repeat a frequently rewritten memory where a page would otherwise fail with {@code VERSION_MISMATCH}. */
    public Query withDuplicatesAllowed() {
        requireApplicable("duplicatesAllowed", kind == Kind.LIST);
        Query copy = new Query(this);
        copy.duplicatesAllowed = true;
        return copy;
    }

    public Query withMinScore(double minScore) {
        requireApplicable("minScore", kind == Kind.SEARCH);
        Query copy = new Query(this);
        copy.minScore = minScore;
        return copy;
    }

    /** With false, a search by vector in a large namespace is much faster, and may miss some of the nearest memories. */
    public Query withExact(boolean exact) {
        requireApplicable("exact", kind == Kind.SEARCH);
        Query copy = new Query(this);
        copy.exact = exact;
        return copy;
    }

    /** Accepts any state at least as new as the log index {@code minIndex}, instead of a linearizable answer. */
    public Query withMinIndex(long minIndex) {
        Query copy = new Query(this);
        copy.minIndex = minIndex;
        return copy;
    }

    /** Also returns each memory's vector and timestamps. */
    public Query withAllFields() {
        Query copy = new Query(this);
        copy.allFields = true;
        return copy;
    }

    private void requireApplicable(String option, boolean applicable) {
        Arguments.requireApplicable(applicable, option, kind);
    }

    /** Returns the query to send after {@code VERSION_MISMATCH}, or null. Earlier releases refuse its cursor as malformed. */
    @Nullable
    Query createFallback() {
        return duplicatesAllowed && cursor != null
                ? withCursor(RecallRequest.DUPLICATES_CURSOR_PREFIX + new String(cursor, StandardCharsets.UTF_8))
                : null;
    }

    RecallRequest toRequest(byte[] namespace) {
        return switch (kind) {
            case GET -> new RecallRequest.Get(namespace, id, minIndex, allFields);
            case LIST -> new RecallRequest.ListByTags(namespace, tags, filter, limit, cursor, minIndex, allFields);
            case LIST_BY_TIME -> new RecallRequest.ListByTime(namespace, tags, filter, limit, minIndex, allFields);
            case SEARCH ->
                new RecallRequest.Search(
                        namespace, text, vector, limit, tags, filter, minScore, minIndex, allFields, exact);
        };
    }

    RecallRequest.AcrossNamespaces toPrefixRequest(byte[] prefix) {
        Arguments.requireValid(
                kind != Kind.GET && text == null && cursor == null && minIndex == RecallRequest.LINEARIZABLE,
                "query must be a list or a search by vector, without a cursor or a minIndex");
        return new RecallRequest.AcrossNamespaces(
                prefix, kind == Kind.SEARCH ? vector : null, limit, tags, filter, minScore, minIndex, allFields);
    }

    RecallRequest toCountRequest(byte[] namespace) {
        Arguments.requireValid(kind == Kind.LIST && cursor == null, "query must be a list without a cursor");
        return new RecallRequest.Count(namespace, tags, filter, minIndex);
    }
}
