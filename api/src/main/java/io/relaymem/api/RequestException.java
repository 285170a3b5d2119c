package io.relaymem.api;

import java.util.Objects;

/** A request failed with a client-visible error. It has no stack trace, so a refusal is cheap. */
public final class RequestException extends RuntimeException {
    private final ErrorCode code;

    public RequestException(ErrorCode code, String message) {
        super(message, null, false, false);
        this.code = code;
    }

    public ErrorCode getCode() {
        return code;
    }

    @Override
    public String getMessage() {
        return Objects.requireNonNull(super.getMessage());
    }
}
