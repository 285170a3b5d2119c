package io.relaymem.api.parse;

import io.relaymem.api.Limits;
import io.relaymem.api.MemoryTimes;
import io.relaymem.api.Operation;
import io.relaymem.api.RecallRequest;
import io.relaymem.api.Request;
import io.relaymem.api.RequestException;
import io.relaymem.api.WriteRequest;
import io.relaymem.api.filter.Filter;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * Validates the fields of one request or batch operation. Both protocols build their requests here, so they accept the
 * same values and produce equal requests. Every method throws {@link RequestException} on bad input.
 */
public final class RequestBuilder {
    private static final int BATCH_LEVEL_MASK = Field.combineMasks(Field.NAMESPACE, Field.REQUEST_ID);
    private static final byte[] UNSET = new byte[0];

    private final int dimension;
    private int givenMask;
    private byte[] namespace = UNSET;
    private byte[] prefix = UNSET;
    private byte[] id = UNSET;
    private byte[] requestId = UNSET;
    private byte @Nullable [] text;
    private byte @Nullable [] query;
    private @Nullable List<byte[]> tags;
    private float @Nullable [] vector;
    private byte @Nullable [] metadata;
    private byte @Nullable [] cursor;
    private @Nullable Filter filter;
    private @Nullable String emptyConditionName;
    private MemoryTimes times = MemoryTimes.NONE;
    private List<Operation> operations = List.of();
    private long ttlMs = Operation.NO_TTL;
    private long ifVersion = Operation.ANY_VERSION;
    private long minIndex = RecallRequest.LINEARIZABLE;
    private int resultCount = Limits.DEFAULT_RESULT_COUNT;
    private boolean isExact = true;
    private double minScore = Double.NEGATIVE_INFINITY;
    private boolean withVector;
    private boolean isOrderedByTime;

    public RequestBuilder(int dimension) {
        this.dimension = dimension;
    }

    public int getDimension() {
        return dimension;
    }

    /** Sets a field whose value is a string. */
    public void setString(Field field, byte[] value) {
        markGiven(field);
        String name = field.getJsonName();
        switch (field) {
            case NAMESPACE -> namespace = checkName(name, value);
            case PREFIX -> prefix = checkString(name, value, Limits.MAX_NAME_BYTES);
            case ID -> id = checkName(name, value);
            case REQUEST_ID -> requestId = checkName(name, value);
            case TEXT -> text = checkString(name, value, Limits.MAX_TEXT_BYTES);
            case QUERY -> query = checkString(name, requireNonEmpty(name, value), Limits.MAX_TEXT_BYTES);
            case ORDER -> setOrder(new String(checkName(name, value), StandardCharsets.UTF_8));
            case CURSOR -> cursor = value; // The engine owns the cursor format.
            default -> throw new IllegalArgumentException(field + " is not a string field");
        }
    }

    private void setOrder(String order) {
        isOrderedByTime = order.equalsIgnoreCase(RecallRequest.ListByTime.ORDER);
        if (!isOrderedByTime && !order.equalsIgnoreCase("version")) {
            throw RequestErrors.createMismatch("order", "version or updated_at_ms", RequestErrors.quoteValue(order));
        }
    }

    /** Sets a field whose value is an integer. */
    public void setInteger(Field field, long value) {
        markGiven(field);
        switch (field) {
            case TTL_MS -> ttlMs = TimeChecks.checkTtl(value);
            case IF_VERSION -> ifVersion = checkRange(field, value, 0, Long.MAX_VALUE);
            case CREATED_AT_MS ->
                times = times.withCreatedAtMs(TimeChecks.checkStoredTime(field.getJsonName(), value, 0));
            case UPDATED_AT_MS ->
                times = times.withUpdatedAtMs(TimeChecks.checkStoredTime(field.getJsonName(), value, 0));
            case EXPIRES_AT_MS ->
                times = times.withExpiresAtMs(
                        TimeChecks.checkStoredTime(field.getJsonName(), value, Limits.MIN_EXPIRY_TIME_MS));
            case MIN_INDEX -> minIndex = checkRange(field, value, 0, Long.MAX_VALUE);
            case LIMIT, K -> resultCount = (int) checkRange(field, value, 1, Limits.MAX_RESULT_COUNT);
            default -> throw new IllegalArgumentException(field + " is not an integer field");
        }
    }

    /** Adds a tag. Tags are a set, which is kept sorted so that their order does not distinguish two requests. */
    public void addTag(byte[] tag) {
        List<byte[]> sortedTags = initializeTags();
        int index = Collections.binarySearch(sortedTags, checkName("a tag in tags", tag), Arrays::compareUnsigned);
        if (index >= 0) {
            return;
        }
        if (sortedTags.size() == Limits.MAX_TAG_COUNT) {
            throw RequestErrors.createTooLarge("tags", Limits.MAX_TAG_COUNT, "tags");
        }
        sortedTags.add(-index - 1, tag);
    }

    /** Marks the tags as given. An update with an empty set removes all tags. */
    List<byte[]> initializeTags() {
        if (tags == null) {
            markGiven(Field.TAGS);
            tags = new ArrayList<>(4);
        }
        return tags;
    }

    public void checkVectorLength(long length) {
        if (length != dimension) {
            throw RequestErrors.createInvalid("vector must have " + dimension + " dimensions, got " + length);
        }
    }

    /** Checks the length of a vector of little-endian float32 components. */
    public void checkVectorByteCount(int byteCount) {
        if (byteCount != dimension * Float.BYTES) {
            throw RequestErrors.createInvalid("vector must have %d dimensions (%d bytes of float32), got %d bytes"
                    .formatted(dimension, dimension * Float.BYTES, byteCount));
        }
    }

    public void setVector(float[] components) {
        markGiven(Field.VECTOR);
        checkVectorLength(components.length);
        boolean allZero = true;
        for (int index = 0; index < components.length; index++) {
            if (!Float.isFinite(components[index])) {
                throw RequestErrors.createMismatch("vector[" + index + "]", "a finite float32", components[index]);
            }
            allZero &= components[index] == 0;
        }
        if (allZero) {
            throw RequestErrors.createInvalid("vector must not be all zero");
        }
        vector = components;
    }

    public void setMinScore(double value) {
        markGiven(Field.MIN_SCORE);
        if (!Double.isFinite(value)) {
            throw RequestErrors.createMismatch("min_score", "a finite number", value);
        }
        minScore = value;
    }

    public void setExact(boolean value) {
        markGiven(Field.EXACT);
        isExact = value;
    }

    public void setWithVector(boolean value) {
        markGiven(Field.WITH_VECTOR);
        withVector = value;
    }

    /** {@code field} is the metadata or its patch. */
    void setMetadata(Field field, byte[] compactJson) {
        markGiven(field);
        if (metadata != null) {
            throw RequestErrors.createInvalid("metadata and metadata_patch must not both be given");
        }
        metadata = checkString(field.getJsonName(), compactJson, Limits.MAX_METADATA_BYTES);
    }

    void setFilter(Filter value) {
        markGiven(Field.FILTER);
        filter = value;
        // The indexes serve the request's own tags.
        value.allTags().forEach(this::addTag);
    }

    /** Records that the condition {@code name} is null or empty. A recall ignores it, and a forget-all is refused. */
    void recordEmptyCondition(String name) {
        emptyConditionName = name;
    }

    static RequestException createEmptyConditionError(String name) {
        return RequestErrors.createInvalid(name
                + " must not be null or empty in a forget-all; to delete all memories, give neither filter nor tags");
    }

    void setOperations(List<Operation> value) {
        markGiven(Field.OPERATIONS);
        if (value.isEmpty()) {
            throw RequestErrors.createInvalid("operations must not be empty");
        }
        operations = value;
    }

    public Request buildRequest(RequestKind kind) {
        checkFields(kind, kind.getRequiredMask());
        List<byte[]> requiredTags = Objects.requireNonNullElse(tags, List.of());
        return switch (kind) {
            case REMEMBER, UPDATE, REFRESH, FORGET, FORGET_ALL ->
                new WriteRequest(namespace, requestId, List.of(createOperation(kind)));
            case BATCH -> new WriteRequest(namespace, requestId, operations);
            case GET -> new RecallRequest.Get(namespace, id, minIndex, withVector);
            case LIST -> createList(requiredTags);
            case SEARCH -> createSearch(requiredTags);
            case COUNT -> new RecallRequest.Count(namespace, requiredTags, filter, minIndex);
            case NAMESPACES ->
                new RecallRequest.ListNamespaces(
                        prefix, resultCount, cursor == null ? null : checkName("cursor", cursor), minIndex);
            case LIST_PREFIX, SEARCH_PREFIX ->
                new RecallRequest.AcrossNamespaces(
                        prefix, vector, resultCount, requiredTags, filter, minScore, minIndex, withVector);
        };
    }

    Operation buildBatchOperation(RequestKind kind) {
        checkFields(kind, kind.getRequiredMask() & ~BATCH_LEVEL_MASK);
        return createOperation(kind);
    }

    private Request createList(List<byte[]> requiredTags) {
        if (!isOrderedByTime) {
            return new RecallRequest.ListByTags(
                    namespace, requiredTags, filter, resultCount, cursor, minIndex, withVector);
        }
        if (cursor != null) {
            throw RequestErrors.createInvalid("cursor is not allowed with the order updated_at_ms");
        }
        return new RecallRequest.ListByTime(namespace, requiredTags, filter, resultCount, minIndex, withVector);
    }

    private Request createSearch(List<byte[]> requiredTags) {
        if (query == null && vector == null) {
            throw RequestErrors.createInvalid("query or vector is required");
        }
        return new RecallRequest.Search(
                namespace,
                query,
                vector == null ? new float[0] : vector,
                resultCount,
                requiredTags,
                filter,
                minScore,
                minIndex,
                withVector,
                isExact);
    }

    private Operation createOperation(RequestKind kind) {
        if (ttlMs != Operation.NO_TTL && times.expiresAtMs() != MemoryTimes.NOT_GIVEN) {
            throw RequestErrors.createInvalid("ttl_ms and expires_at_ms must not both be given");
        }
        return switch (kind) {
            case REMEMBER ->
                new Operation.Remember(
                        id,
                        Objects.requireNonNull(text),
                        Objects.requireNonNullElse(tags, List.of()),
                        vector,
                        metadata,
                        ttlMs,
                        ifVersion,
                        times);
            case UPDATE ->
                new Operation.Update(
                        id,
                        text,
                        tags,
                        vector,
                        metadata,
                        ttlMs,
                        ifVersion,
                        times,
                        (givenMask & Field.METADATA_PATCH.getMask()) != 0);
            case REFRESH -> new Operation.Refresh(id, ttlMs, ifVersion);
            case FORGET -> new Operation.Forget(id, ifVersion);
            case FORGET_ALL -> createForgetAll();
            default -> throw new IllegalArgumentException(kind + " is not a single write operation");
        };
    }

    private Operation createForgetAll() {
        if (emptyConditionName != null) {
            throw createEmptyConditionError(emptyConditionName);
        }
        if (tags != null) {
            return new Operation.ForgetMatching(
                    Objects.requireNonNullElse(filter, Filter.ALL).withAllTags(tags));
        }
        return filter == null ? new Operation.ForgetAll() : new Operation.ForgetMatching(filter);
    }

    private void markGiven(Field field) {
        if ((givenMask & field.getMask()) != 0) {
            throw RequestErrors.createInvalid(field.getJsonName() + " is given more than once");
        }
        givenMask |= field.getMask();
    }

    private void checkFields(RequestKind kind, int requiredMask) {
        int unexpectedMask = givenMask & ~(requiredMask | kind.getOptionalMask());
        if (unexpectedMask != 0) {
            throw RequestErrors.createInvalid(
                    getFirstName(unexpectedMask) + " is not allowed in this " + kind.getLabel() + " operation");
        }
        int missingMask = requiredMask & ~givenMask;
        if (missingMask != 0) {
            throw RequestErrors.createInvalid(getFirstName(missingMask) + " is required");
        }
    }

    private static String getFirstName(int mask) {
        return Field.values()[Integer.numberOfTrailingZeros(mask)].getJsonName();
    }

    static byte[] checkName(String field, byte[] value) {
        return checkString(field, requireNonEmpty(field, value), Limits.MAX_NAME_BYTES);
    }

    private static byte[] requireNonEmpty(String field, byte[] value) {
        if (value.length == 0) {
            throw RequestErrors.createInvalid(field + " must not be empty");
        }
        return value;
    }

    static byte[] checkString(String field, byte[] value, int maxBytes) {
        if (value.length > maxBytes) {
            throw RequestErrors.createTooLarge(field, maxBytes, "bytes, got " + value.length);
        }
        Utf8.validateBytes(field, value);
        return value;
    }

    private static long checkRange(Field field, long value, long minimum, long maximum) {
        if (value < minimum || value > maximum) {
            throw RequestErrors.createMismatch(field.getJsonName(), "from " + minimum + " to " + maximum, value);
        }
        return value;
    }
}
