package io.relaymem.client;

import com.fasterxml.jackson.core.JsonProcessingException;
import com.fasterxml.jackson.databind.DeserializationFeature;
import com.fasterxml.jackson.databind.ObjectMapper;
import com.google.errorprone.annotations.CheckReturnValue;
import io.relaymem.api.ErrorCode;
import io.relaymem.api.Limits;
import io.relaymem.api.MemoryTimes;
import io.relaymem.api.Operation;
import io.relaymem.api.RequestException;
import io.relaymem.api.filter.Filter;
import io.relaymem.api.parse.JsonRequestParser;
import io.relaymem.api.parse.Utf8;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** One operation of a write. It is immutable: each method that sets a field returns a copy. */
@CheckReturnValue
public final class Change {
    private static final ObjectMapper JSON = new ObjectMapper().enable(DeserializationFeature.FAIL_ON_TRAILING_TOKENS);

    /** The operation to build. */
    private enum Kind {
        REMEMBER,
        UPDATE,
        REFRESH,
        FORGET,
        FORGET_ALL
    }

    private final Kind kind;
    private final byte[] id;
    private byte @Nullable [] text;
    private @Nullable List<byte[]> tags;
    private float @Nullable [] vector;
    private byte @Nullable [] metadata;
    private boolean isMetadataPatch;
    private @Nullable Filter filter;
    private MemoryTimes times = MemoryTimes.NONE;
    private long ttlMs = Operation.NO_TTL;
    private long expectedVersion = Operation.ANY_VERSION;

    private Change(Kind kind, String id) {
        this.kind = kind;
        this.id = Utf8.encodeText("id", id);
    }

    private Change(Change source) {
        kind = source.kind;
        id = source.id;
        text = source.text;
        tags = source.tags;
        vector = source.vector;
        metadata = source.metadata;
        isMetadataPatch = source.isMetadataPatch;
        filter = source.filter;
        times = source.times;
        ttlMs = source.ttlMs;
        expectedVersion = source.expectedVersion;
    }

    /** Inserts a memory, or replaces all fields of the memory with this id. */
    public static Change remember(String id, String text) {
        return new Change(Kind.REMEMBER, id).withText(text);
    }

    /** Returns a remember with the fields of {@code parsed}, which must stem from one of the api module's parsers. */
    public static Change copyOf(Operation.Remember parsed) {
        Change change = new Change(Kind.REMEMBER, new String(parsed.id(), StandardCharsets.UTF_8));
        change.text = parsed.text().clone();
        change.tags = parsed.tags().stream().map(byte[]::clone).toList();
        change.vector = parsed.vector() == null ? null : parsed.vector().clone();
        change.metadata = parsed.metadata() == null ? null : parsed.metadata().clone();
        change.times = parsed.times();
        change.ttlMs = parsed.ttlMs();
        change.expectedVersion = parsed.ifVersion();
        return change;
    }

    /** Replaces only the fields that are then set, and fails with {@code NOT_FOUND} if the memory is absent. */
    public static Change update(String id) {
        return new Change(Kind.UPDATE, id);
    }

    /** Sets the TTL and keeps the version and the update time. It fails with {@code NOT_FOUND} if the memory is absent. */
    public static Change refresh(String id, Duration ttl) {
        Change change = new Change(Kind.REFRESH, id);
        change.ttlMs = toTtlMs(ttl);
        return change;
    }

    public static Change forget(String id) {
        return new Change(Kind.FORGET, id);
    }

    /** Deletes all memories of the namespace. It cannot be part of a batch. */
    public static Change forgetAll() {
        return new Change(Kind.FORGET_ALL, "");
    }

    /**
     * Deletes the namespace's memories that satisfy {@code filter}, at one index. It cannot be part of a batch. A filter
     * without a condition, or with an empty one, is refused.
     */
    public static Change forgetMatching(MemoryFilter filter) {
        return forgetMatching(filter.toJson());
    }

    /** Like {@link #forgetMatching(MemoryFilter)}, with the JSON form of the filter. */
    public static Change forgetMatching(String filterJson) {
        Change change = forgetAll();
        change.filter = JsonRequestParser.parseDeletionFilter(Utf8.encodeText("filter", filterJson));
        return change;
    }

    public Change withText(String text) {
        requireContent("text");
        Change copy = new Change(this);
        copy.text = Utf8.encodeText("text", text);
        return copy;
    }

    public Change withTags(String... tags) {
        requireContent("tags");
        Change copy = new Change(this);
        copy.tags = Arguments.encodeTags(tags);
        return copy;
    }

    public Change withVector(float... vector) {
        requireContent("vector");
        Change copy = new Change(this);
        copy.vector = vector.clone();
        return copy;
    }

    /** Sets the metadata to the JSON object {@code json}. */
    public Change withMetadata(String json) {
        requireContent("metadata");
        // A batch embeds this text in its own JSON, so anything but one value could add operations to the batch.
        try {
            Arguments.requireValid(JSON.readTree(json).isObject(), "metadata must be a JSON object");
        } catch (JsonProcessingException e) {
            throw new RequestException(
                    ErrorCode.INVALID_ARGUMENT, "metadata is not valid JSON: " + e.getOriginalMessage());
        }
        Change copy = new Change(this);
        copy.metadata = Utf8.encodeText("metadata", json);
        copy.isMetadataPatch = false;
        return copy;
    }

    /** Merges the JSON object {@code json} into the stored metadata, in place of {@link #withMetadata}. Null removes a key. */
    public Change withMetadataPatch(String json) {
        Arguments.requireValid(kind == Kind.UPDATE, "metadata_patch does not apply to " + kind);
        Change copy = withMetadata(json);
        copy.isMetadataPatch = true;
        return copy;
    }

    public Change withTtl(Duration ttl) {
        requireContent("ttl");
        Change copy = new Change(this);
        copy.ttlMs = toTtlMs(ttl);
        return copy;
    }

    /** Sets the creation time of a remember. Times are stored in whole milliseconds. */
    public Change withCreatedAt(Instant time) {
        requireRemember("created_at_ms");
        return withTimes(times.withCreatedAtMs(toTimeMs("created_at_ms", time)));
    }

    /** Sets the update time of a remember or an update, which is otherwise the time of the write. */
    public Change withUpdatedAt(Instant time) {
        requireContent("updated_at_ms");
        return withTimes(times.withUpdatedAtMs(toTimeMs("updated_at_ms", time)));
    }

    /** Sets the expiry time of a remember that has no {@link #withTtl}. */
    public Change withExpiresAt(Instant time) {
        requireRemember("expires_at_ms");
        return withTimes(times.withExpiresAtMs(toTimeMs("expires_at_ms", time)));
    }

    /** Makes the write fail with {@code VERSION_MISMATCH} unless the memory has {@code version}; 0 means absent. */
    public Change ifVersion(long version) {
        Arguments.requireValid(kind != Kind.FORGET_ALL, "ifVersion does not apply to FORGET_ALL");
        Arguments.requireValid(version >= 0, "version must not be negative, got " + version);
        Change copy = new Change(this);
        copy.expectedVersion = version;
        return copy;
    }

    private Change withTimes(MemoryTimes newTimes) {
        Change copy = new Change(this);
        copy.times = newTimes;
        return copy;
    }

    private static long toTtlMs(Duration ttl) {
        Arguments.requireValid(ttl.toMillis() > 0, "ttl must be at least 1 ms, got " + ttl);
        return ttl.toMillis();
    }

    private static long toTimeMs(String field, Instant time) {
        Instant maxTime = Instant.ofEpochMilli(Limits.MAX_TIME_MS);
        Arguments.requireValid(
                !time.isBefore(Instant.EPOCH) && !time.isAfter(maxTime),
                field + " must be from " + Instant.EPOCH + " to " + maxTime + ", got " + time);
        return time.toEpochMilli();
    }

    private void requireRemember(String field) {
        Arguments.requireApplicable(kind == Kind.REMEMBER, field, kind);
    }

    private void requireContent(String field) {
        Arguments.requireApplicable(kind == Kind.REMEMBER || kind == Kind.UPDATE, field, kind);
    }

    Operation toOperation() {
        return switch (kind) {
            case REMEMBER ->
                new Operation.Remember(
                        id,
                        Objects.requireNonNull(text),
                        Objects.requireNonNullElse(tags, List.of()),
                        vector,
                        metadata,
                        ttlMs,
                        expectedVersion,
                        times);
            case UPDATE ->
                new Operation.Update(id, text, tags, vector, metadata, ttlMs, expectedVersion, times, isMetadataPatch);
            case REFRESH -> new Operation.Refresh(id, ttlMs, expectedVersion);
            case FORGET -> new Operation.Forget(id, expectedVersion);
            case FORGET_ALL -> filter == null ? new Operation.ForgetAll() : new Operation.ForgetMatching(filter);
        };
    }
}
