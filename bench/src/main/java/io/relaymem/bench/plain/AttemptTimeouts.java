package io.relaymem.bench.plain;

import io.netty.channel.EventLoop;
import java.util.ArrayDeque;
import java.util.Queue;
import java.util.concurrent.TimeUnit;
import java.util.function.LongSupplier;

/** Times out the attempts of one event loop. They all have the same timeout, so a queue and one timer suffice. */
final class AttemptTimeouts {
    private static final long TIMEOUT_MS = 200;

    private final EventLoop loop;
    private final LongSupplier clock;
    private final Queue<Attempt> attempts = new ArrayDeque<>();
    private boolean timerScheduled;

    AttemptTimeouts(EventLoop loop, LongSupplier clock) {
        this.clock = clock;
        this.loop = loop;
    }

    Attempt startAttempt(PlainCall call) {
        // Removing them early, while they are in the CPU cache, also keeps their requests from surviving a collection.
        while (!attempts.isEmpty() && attempts.element().isFinished()) {
            attempts.remove();
        }
        Attempt attempt = new Attempt(call, clock.getAsLong());
        attempts.add(attempt);
        if (!timerScheduled) {
            scheduleTimer();
        }
        return attempt;
    }

    /** Lets the loop read first. A reply that waits behind other clients' work would otherwise cause a retry. */
    private void scheduleExpiry() {
        long cutoffNanos = clock.getAsLong();
        var _ = loop.schedule(() -> expireAttempts(cutoffNanos), 1, TimeUnit.NANOSECONDS);
    }

    private void expireAttempts(long cutoffNanos) {
        while (!attempts.isEmpty() && getFirstDeadlineNanos() - cutoffNanos <= 0) {
            Attempt attempt = attempts.remove();
            if (attempt.tryFinish()) {
                attempt.call.failUnanswered("no reply within " + TIMEOUT_MS + " ms");
            }
        }
        scheduleTimer();
    }

    private void scheduleTimer() {
        timerScheduled = !attempts.isEmpty();
        if (timerScheduled) {
            var _ = loop.schedule(
                    this::scheduleExpiry, getFirstDeadlineNanos() - clock.getAsLong(), TimeUnit.NANOSECONDS);
        }
    }

    private long getFirstDeadlineNanos() {
        return attempts.element().startNanos + TimeUnit.MILLISECONDS.toNanos(TIMEOUT_MS);
    }
}
