package io.relaymem.bench.spi;

import io.relaymem.api.ErrorCode;
import io.relaymem.client.core.RecallReply;

/** Receives the outcome of one request: exactly one call, on the driver's event loop, within about 10 s. */
public interface Completion {
    /** The index or version reported by a system that has no log index. */
    long NO_INDEX = -1;

    /** {@code count} is the number of memories changed, and is ignored if {@code index} is {@link #NO_INDEX}. */
    void onWritten(long index, int count);

    /** {@code reply} is read only during the call. */
    void onRecalled(RecallReply reply);

    /** If the client has a zone, precedes {@link #onRecalled} and tells where its result was produced. */
    default void setInClientZone(boolean inClientZone) {}

    /** A write that may have been applied must fail with {@code OUTCOME_UNKNOWN}; it is submitted again later. */
    void onFailed(ErrorCode code, String message);
}
