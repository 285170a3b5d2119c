package io.relaymem.api.parse;

import java.util.Arrays;
import java.util.Locale;

/** The fields of data requests. Messages of both protocols use the JSON name. */
public enum Field {
    NAMESPACE,
    ID,
    REQUEST_ID,
    TEXT,
    TAGS,
    VECTOR,
    METADATA,
    TTL_MS,
    IF_VERSION,
    OPERATIONS,
    LIMIT,
    CURSOR,
    K,
    MIN_SCORE,
    MIN_INDEX,
    WITH_VECTOR,
    FILTER,
    PREFIX,
    CREATED_AT_MS,
    UPDATED_AT_MS,
    EXPIRES_AT_MS,
    QUERY,
    ORDER,
    EXACT,
    METADATA_PATCH;

    private final String jsonName = name().toLowerCase(Locale.ROOT);

    public String getJsonName() {
        return jsonName;
    }

    int getMask() {
        return 1 << ordinal();
    }

    static int combineMasks(Field... fields) {
        return Arrays.stream(fields).mapToInt(Field::getMask).sum();
    }
}
