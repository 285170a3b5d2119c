package io.relaymem.api.parse;

import static io.relaymem.api.parse.Field.CREATED_AT_MS;
import static io.relaymem.api.parse.Field.CURSOR;
import static io.relaymem.api.parse.Field.EXACT;
import static io.relaymem.api.parse.Field.EXPIRES_AT_MS;
import static io.relaymem.api.parse.Field.FILTER;
import static io.relaymem.api.parse.Field.ID;
import static io.relaymem.api.parse.Field.IF_VERSION;
import static io.relaymem.api.parse.Field.K;
import static io.relaymem.api.parse.Field.LIMIT;
import static io.relaymem.api.parse.Field.METADATA;
import static io.relaymem.api.parse.Field.METADATA_PATCH;
import static io.relaymem.api.parse.Field.MIN_INDEX;
import static io.relaymem.api.parse.Field.MIN_SCORE;
import static io.relaymem.api.parse.Field.NAMESPACE;
import static io.relaymem.api.parse.Field.OPERATIONS;
import static io.relaymem.api.parse.Field.ORDER;
import static io.relaymem.api.parse.Field.PREFIX;
import static io.relaymem.api.parse.Field.QUERY;
import static io.relaymem.api.parse.Field.REQUEST_ID;
import static io.relaymem.api.parse.Field.TAGS;
import static io.relaymem.api.parse.Field.TEXT;
import static io.relaymem.api.parse.Field.TTL_MS;
import static io.relaymem.api.parse.Field.UPDATED_AT_MS;
import static io.relaymem.api.parse.Field.VECTOR;
import static io.relaymem.api.parse.Field.WITH_VECTOR;
import static io.relaymem.api.parse.Field.combineMasks;

import java.util.Locale;

/** The data requests, each with its required and its optional fields. */
public enum RequestKind {
    REMEMBER(
            combineMasks(NAMESPACE, REQUEST_ID, ID, TEXT),
            combineMasks(TAGS, VECTOR, METADATA, TTL_MS, IF_VERSION, CREATED_AT_MS, UPDATED_AT_MS, EXPIRES_AT_MS)),
    UPDATE(
            combineMasks(NAMESPACE, REQUEST_ID, ID),
            combineMasks(TEXT, TAGS, VECTOR, METADATA, METADATA_PATCH, TTL_MS, IF_VERSION, UPDATED_AT_MS)),
    REFRESH(combineMasks(NAMESPACE, REQUEST_ID, ID, TTL_MS), combineMasks(IF_VERSION)),
    FORGET(combineMasks(NAMESPACE, REQUEST_ID, ID), combineMasks(IF_VERSION)),
    FORGET_ALL(combineMasks(NAMESPACE, REQUEST_ID), combineMasks(TAGS, FILTER)),
    BATCH(combineMasks(NAMESPACE, REQUEST_ID, OPERATIONS), combineMasks()),
    GET(combineMasks(NAMESPACE, ID), combineMasks(MIN_INDEX, WITH_VECTOR)),
    LIST(combineMasks(NAMESPACE), combineMasks(TAGS, FILTER, ORDER, LIMIT, CURSOR, MIN_INDEX, WITH_VECTOR)),
    SEARCH(
            combineMasks(NAMESPACE),
            combineMasks(QUERY, VECTOR, TAGS, FILTER, K, MIN_SCORE, EXACT, MIN_INDEX, WITH_VECTOR)),
    COUNT(combineMasks(NAMESPACE), combineMasks(TAGS, FILTER, MIN_INDEX)),
    NAMESPACES(combineMasks(), combineMasks(PREFIX, LIMIT, CURSOR, MIN_INDEX)),
    LIST_PREFIX(combineMasks(PREFIX), combineMasks(TAGS, FILTER, LIMIT, MIN_INDEX, WITH_VECTOR)),
    SEARCH_PREFIX(combineMasks(PREFIX, VECTOR), combineMasks(TAGS, FILTER, K, MIN_SCORE, MIN_INDEX, WITH_VECTOR));

    private final String label = name().toLowerCase(Locale.ROOT).replace('_', '-');
    private final int requiredMask;
    private final int optionalMask;

    RequestKind(int requiredMask, int optionalMask) {
        this.requiredMask = requiredMask;
        this.optionalMask = optionalMask;
    }

    /** Returns the name in URLs, messages and metrics, such as {@code forget-all}. */
    public String getLabel() {
        return label;
    }

    public boolean isWrite() {
        return requiresField(REQUEST_ID);
    }

    /** Returns whether the request reads the namespaces with a prefix, instead of one namespace. */
    public boolean hasPrefix() {
        return acceptsField(PREFIX);
    }

    public boolean requiresField(Field field) {
        return (requiredMask & field.getMask()) != 0;
    }

    public boolean acceptsField(Field field) {
        return ((requiredMask | optionalMask) & field.getMask()) != 0;
    }

    int getRequiredMask() {
        return requiredMask;
    }

    int getOptionalMask() {
        return optionalMask;
    }
}
