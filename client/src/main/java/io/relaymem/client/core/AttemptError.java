package io.relaymem.client.core;

import io.relaymem.api.ErrorCode;

/** The error of one attempt; {@code retryAfterMs} is 0 if the node gave no hint. */
public record AttemptError(ErrorCode code, String message, long retryAfterMs) {}
