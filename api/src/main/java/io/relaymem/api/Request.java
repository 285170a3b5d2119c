package io.relaymem.api;

/** A data request. All of its byte arrays hold UTF-8. */
public sealed interface Request permits WriteRequest, RecallRequest {
    byte[] namespace();
}
