package io.relaymem.client;

import com.fasterxml.jackson.core.JsonProcessingException;
import com.fasterxml.jackson.databind.DeserializationFeature;
import com.fasterxml.jackson.databind.ObjectMapper;
import com.google.errorprone.annotations.CheckReturnValue;
import io.relaymem.api.ErrorCode;
import io.relaymem.api.Operation;
import io.relaymem.api.RequestException;
import io.relaymem.api.parse.Utf8;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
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
        FORGET,
        FORGET_ALL
    }

    private final Kind kind;
    private final byte[] id;
    private byte @Nullable [] text;
    private @Nullable List<byte[]> tags;
    private float @Nullable [] vector;
    private byte @Nullable [] metadata;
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
        change.ttlMs = parsed.ttlMs();
        change.expectedVersion = parsed.ifVersion();
        return change;
    }

    /** Replaces only the fields that are then set, and fails with {@code NOT_FOUND} if the memory is absent. */
    public static Change update(String id) {
        return new Change(Kind.UPDATE, id);
    }

    public static Change forget(String id) {
        return new Change(Kind.FORGET, id);
    }

    /** Deletes all memories of the namespace. It cannot be part of a batch. */
    public static Change forgetAll() {
        return new Change(Kind.FORGET_ALL, "");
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
        return copy;
    }

    public Change withTtl(Duration ttl) {
        requireContent("ttl");
        Arguments.requireValid(ttl.toMillis() > 0, "ttl must be at least 1 ms, got " + ttl);
        Change copy = new Change(this);
        copy.ttlMs = ttl.toMillis();
        return copy;
    }

    /** Makes the write fail with {@code VERSION_MISMATCH} unless the memory has {@code version}; 0 means absent. */
    public Change ifVersion(long version) {
        Arguments.requireValid(kind != Kind.FORGET_ALL, "ifVersion does not apply to FORGET_ALL");
        Arguments.requireValid(version >= 0, "version must not be negative, got " + version);
        Change copy = new Change(this);
        copy.expectedVersion = version;
        return copy;
    }

    private void requireContent(String field) {
        Arguments.requireValid(kind == Kind.REMEMBER || kind == Kind.UPDATE, field + " does not apply to " + kind);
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
                        expectedVersion);
            case UPDATE -> new Operation.Update(id, text, tags, vector, metadata, ttlMs, expectedVersion);
            case FORGET -> new Operation.Forget(id, expectedVersion);
            case FORGET_ALL -> new Operation.ForgetAll();
        };
    }
}
