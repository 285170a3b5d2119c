package io.relaymem.engine.store;

import java.util.concurrent.atomic.AtomicLong;
import java.util.function.LongSupplier;

/** The limit on the native memory of all partitions' {@link Postings}. Any thread may use it. */
final class PostingsBudget {
    private final AtomicLong byteCount = new AtomicLong();
    private final LongSupplier maxBytes;

    PostingsBudget(LongSupplier maxBytes) {
        this.maxBytes = maxBytes;
    }

    void addBytes(long addedBytes) {
        if (addedBytes != 0) {
            byteCount.addAndGet(addedBytes);
        }
    }

    boolean isExceeded() {
        return byteCount.get() > maxBytes.getAsLong();
    }
}
