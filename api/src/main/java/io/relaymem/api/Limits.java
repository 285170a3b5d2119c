package io.relaymem.api;

/** The size limits of requests, equal for both protocols. */
public final class Limits {
    /** The limit for a namespace, id, tag or request id. */
    public static final int MAX_NAME_BYTES = 256;

    public static final int MAX_TAG_COUNT = 64;
    public static final int MAX_TEXT_BYTES = 64 << 10;
    public static final int MAX_METADATA_BYTES = 16 << 10;
    public static final int MAX_METADATA_DEPTH = 128;
    public static final int MAX_METADATA_CONDITIONS = 16;

    /** The limit on the nesting of {@code and}, {@code or} and {@code not}. */
    public static final int MAX_FILTER_DEPTH = 8;

    /** The limit on a whole filter's nested filters, lists of tags, time ranges and other comparisons together. */
    public static final int MAX_FILTER_TERMS = 256;

    /** The limit on a whole filter's tags and operands, other than the bounds of time ranges. */
    public static final int MAX_FILTER_VALUES = 1_024;

    /** The limit for {@code k} and {@code limit}. */
    public static final int MAX_RESULT_COUNT = 1_000;

    public static final int DEFAULT_RESULT_COUNT = 10;
    public static final int MAX_BATCH_OPERATIONS = 1_000;
    public static final int MAX_REQUEST_BYTES = 4 << 20;

    /** 1,000 years, which keeps every expiry time exact in a JSON parser that uses doubles. */
    public static final long MAX_TTL_MS = 1_000 * 365 * 86_400_000L;

    /** The highest time that a write can give. A record stores 48 bits, which reach the year 10889. */
    public static final long MAX_TIME_MS = (1L << 48) - 1;

    /** September 2001. A lower expiry time is in seconds or is a duration, and would delete its memory at once. */
    public static final long MIN_EXPIRY_TIME_MS = 1_000_000_000_000L;

    public static final int DEFAULT_DIMENSION = 64;
    public static final int MAX_DIMENSION = 4_096;

    private Limits() {}
}
