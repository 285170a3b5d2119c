package io.relaymem.api;

/** The error codes of both client protocols. */
public enum ErrorCode {
    INVALID_ARGUMENT(400, false),
    TOO_LARGE(413, false),
    UNAUTHENTICATED(401, false),
    FORBIDDEN(403, false),
    NOT_FOUND(404, false),
    VERSION_MISMATCH(409, false),
    REQUEST_ID_CONFLICT(409, false),
    REQUEST_ID_EXPIRED(409, false),
    INDEX_LOST(409, false),
    MIGRATION_BLOCKED(409, false),
    UPGRADE_REQUIRED(409, false),
    WRONG_CLUSTER(421, false),
    OVERLOADED(429, true),
    NO_LEADER(503, true),
    NO_QUORUM(503, true),
    RECOVERING(503, true),
    REPLICA_BEHIND(503, true),
    OUTCOME_UNKNOWN(504, true),
    MEMORY_FULL(507, false),
    QUOTA_EXCEEDED(507, false);

    private final int httpStatus;
    private final boolean retryable;

    ErrorCode(int httpStatus, boolean retryable) {
        this.httpStatus = httpStatus;
        this.retryable = retryable;
    }

    public int getHttpStatus() {
        return httpStatus;
    }

    public boolean isRetryable() {
        return retryable;
    }

    /** Returns whether the write was refused for its size, and stored nothing, not even its request id. */
    public boolean isStorageLimit() {
        return this == MEMORY_FULL || this == QUOTA_EXCEEDED;
    }
}
