package io.relaymem.verification.history;

import java.time.Instant;
import java.time.temporal.ChronoUnit;

/** Unix time that is monotonic within one process, so that it orders attempts and compares with expiry times. */
public final class HistoryClock {
    @SuppressWarnings("TimeInStaticInitializer") // Any instant serves as the origin.
    private static final long ORIGIN_MICROS = ChronoUnit.MICROS.between(Instant.EPOCH, Instant.now());

    private static final long ORIGIN_NANOS = System.nanoTime();

    private HistoryClock() {}

    public static long getMicros() {
        return ORIGIN_MICROS + (System.nanoTime() - ORIGIN_NANOS) / 1000;
    }
}
