package io.relaymem.server.clock;

import io.netty.util.concurrent.Ticker;
import java.util.Objects;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.LongSupplier;

/**
 * {@link System#nanoTime} without backward steps. A library that fakes the time, such as libfaketime, also steps the monotonic
 * clock, after which every timer and deadline would be late by the step. Any thread may use it.
 */
public final class MonotonicClock implements Ticker {
    public static final MonotonicClock SYSTEM = new MonotonicClock(System::nanoTime);

    /** How often the shared state is written. A larger backward step advances this clock by at most as much. */
    private static final long WINDOW_NANOS = 20_000_000;

    /** Source values from {@code startNanos}, for {@link #WINDOW_NANOS}, are converted by adding {@code offsetNanos}. */
    private record Window(long startNanos, long offsetNanos) {}

    private final LongSupplier source;
    private final long initialNanos;
    private final AtomicReference<Window> window;

    MonotonicClock(LongSupplier source) {
        this.source = source;
        this.initialNanos = source.getAsLong();
        this.window = new AtomicReference<>(new Window(initialNanos, 0));
    }

    /** Equals {@link System#nanoTime} until that decreases. */
    public static long getNanos() {
        return SYSTEM.readNanos();
    }

    @Override
    public long initialNanoTime() {
        return initialNanos;
    }

    @Override
    public long nanoTime() {
        return readNanos() - initialNanos;
    }

    @Override
    public void sleep(long delay, TimeUnit unit) throws InterruptedException {
        unit.sleep(delay);
    }

    long readNanos() {
        while (true) {
            Window current = Objects.requireNonNull(window.get());
            long sourceNanos = source.getAsLong();
            long elapsedNanos = sourceNanos - current.startNanos;
            if (elapsedNanos >= 0 && elapsedNanos < WINDOW_NANOS) {
                return sourceNanos + current.offsetNanos;
            }
            long offsetNanos = current.offsetNanos + (elapsedNanos < 0 ? WINDOW_NANOS - elapsedNanos : 0);
            if (window.compareAndSet(current, new Window(sourceNanos, offsetNanos))) {
                return sourceNanos + offsetNanos;
            }
        }
    }
}
