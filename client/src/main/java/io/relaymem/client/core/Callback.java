package io.relaymem.client.core;

import io.relaymem.api.ErrorCode;
import io.relaymem.api.WriteResult;

/** Receives the outcome of one request: exactly one call, on the event loop. Implementations must not block. */
public interface Callback {
    void onWritten(WriteResult result);

    /** {@code reply} is valid only during the call. */
    void onRecalled(RecallReply reply);

    /** For a write, {@code code} is {@code OUTCOME_UNKNOWN} if any attempt may have committed or may still commit. */
    void onFailed(ErrorCode code, String message);

    /** The reply to a recall does not fit in the heap. */
    default void onOutOfMemory(OutOfMemoryError error) {
        onFailed(ErrorCode.TOO_LARGE, "the reply does not fit in the client's heap: " + error);
    }
}
