package io.relaymem.client;

import java.time.Duration;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.LongSupplier;

/** A client's clock on which a thread's pause of a second is too short to make a node silent. Tests can advance it. */
final class SlowClock implements LongSupplier {
    private static final int DIVISOR = 20;

    private final long startNanos = System.nanoTime();
    private final AtomicLong advancedNanos = new AtomicLong();

    @Override
    public long getAsLong() {
        return (System.nanoTime() - startNanos) / DIVISOR + advancedNanos.get();
    }

    void advanceTime(Duration duration) {
        advancedNanos.addAndGet(duration.toNanos());
    }

    RelaymemClient connectClient(ClientOptions options, String address) {
        return RelaymemClient.connect(options, _ -> true, this, address);
    }
}
