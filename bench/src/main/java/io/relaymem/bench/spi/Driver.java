package io.relaymem.bench.spi;

import io.relaymem.api.Request;

/** Sends the requests of one generator thread. Every method is called on that thread's event loop and must not block. */
public interface Driver {
    /**
     * Starts a write with one remember or forget operation, a get, a list with one tag, or a search with at most one. The
     * driver follows redirects and retries by itself.
     */
    void submit(Request request, Completion completion);

    /** Called after each batch of submissions. */
    default void flush() {}

    /** Returns the part of this driver that loads and reads back the data, which is fastest in large batches. */
    default Driver selectBulkDriver() {
        return this;
    }

    void close();
}
