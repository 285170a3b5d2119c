package io.relaymem.verification.history;

/**
 * The errors that a valid data request can get. The table repeats the API reference on purpose: importing the
 * server's own table would hide a mistake in it.
 */
public enum FailureCode {
    NOT_FOUND(404, false),
    VERSION_MISMATCH(409, false),
    REQUEST_ID_CONFLICT(409, false),
    REQUEST_ID_EXPIRED(409, false),
    OVERLOADED(429, true),
    NO_LEADER(503, true),
    NO_QUORUM(503, true),
    RECOVERING(503, true),
    REPLICA_BEHIND(503, true),
    OUTCOME_UNKNOWN(504, true),
    MEMORY_FULL(507, false);

    private final int httpStatus;
    private final boolean retryable;

    FailureCode(int httpStatus, boolean retryable) {
        this.httpStatus = httpStatus;
        this.retryable = retryable;
    }

    public int getHttpStatus() {
        return httpStatus;
    }

    public boolean isRetryable() {
        return retryable;
    }

    boolean isRefusal() {
        return this == MEMORY_FULL || (retryable && this != OUTCOME_UNKNOWN);
    }
}
