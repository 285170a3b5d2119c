package io.relaymem.server.warmup;

import io.relaymem.consensus.request.ReadSubmission;
import io.relaymem.consensus.request.WriteSubmission;
import io.relaymem.engine.MemoryEngine;

/** The temporary state that warm-up requests use instead of the node's replica. Only the warm-up's loop calls it. */
interface WarmupBackend extends AutoCloseable {
    MemoryEngine getEngine();

    void submitWrite(WriteSubmission write);

    void submitRead(ReadSubmission read);

    /** Processes the submissions. Returns the nanoseconds until the next call is due. */
    long poll();

    @Override
    void close();
}
